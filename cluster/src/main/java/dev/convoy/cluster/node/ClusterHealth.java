package dev.convoy.cluster.node;

import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;

/** What the last heartbeat reply has said about the cluster. */
record ClusterHealth(
    ClusterVersion clusterVersion,
    List<Integer> suspectNodeIds,
    List<Integer> unavailableNodeIds,
    boolean hasIncompleteShard) {
  static final ClusterHealth UNKNOWN =
      new ClusterHealth(ClusterVersion.UNVERSIONED, List.of(), List.of(), false);

  static ClusterHealth readFrom(Heartbeat.Reply reply) {
    return new ClusterHealth(
        reply.clusterVersion().requireSupported(),
        reply.suspectNodeIds(),
        reply.unavailableNodeIds(),
        reply.hasIncompleteShard());
  }
}
