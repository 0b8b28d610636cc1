package dev.convoy.cluster.node;

import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;

/** What the last heartbeat reply has said about the cluster. */
record ClusterHealth(
    ClusterVersion clusterVersion,
    List<Integer> suspectNodeIds,
    List<Integer> unavailableNodeIds,
    boolean hasIncompleteShard,
    HorizonStatus horizon) {
  static final ClusterHealth UNKNOWN =
      new ClusterHealth(
          ClusterVersion.UNVERSIONED, List.of(), List.of(), false, HorizonStatus.UNKNOWN);

  static ClusterHealth readFrom(Heartbeat.Reply reply) {
    return new ClusterHealth(
        reply.clusterVersion().requireSupported(),
        reply.suspectNodeIds(),
        reply.unavailableNodeIds(),
        reply.hasIncompleteShard(),
        reply.horizon());
  }
}
