package dev.convoy.types.io;

/** A log or checkpoint has a cluster version whose rules this build lacks. The node must stop. */
public final class UnsupportedClusterVersionException extends RuntimeException {
  UnsupportedClusterVersionException(ClusterVersion version) {
    super(
        "the cluster has version %d, and this build supports versions up to %d; start the node with a later build"
            .formatted(version.number(), ClusterVersion.LATEST.number()));
  }
}
