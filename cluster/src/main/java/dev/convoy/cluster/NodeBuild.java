package dev.convoy.cluster;

import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;

/** The program that a node runs, and the highest cluster version whose formats it has. */
@Tag("NodeBuild")
public record NodeBuild(String version, ClusterVersion maxClusterVersion) {
  public static final String LOCAL_VERSION = "0.4.0";
  public static final NodeBuild LOCAL = new NodeBuild(LOCAL_VERSION, ClusterVersion.LATEST);
}
