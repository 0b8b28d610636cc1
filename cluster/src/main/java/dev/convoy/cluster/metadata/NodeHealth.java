package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeState;
import java.util.List;

/**
 * What a node reports about its replicas.
 *
 * @param spareBytes the free disk space beyond the reserve; inserts stop when it is negative
 */
public record NodeHealth(
    NodeState state,
    List<Integer> ledGroupIds,
    long spareBytes,
    long largestReplicaBytes,
    int loadPercent) {
  static final NodeHealth STARTING = new NodeHealth(NodeState.RECOVERING, List.of(), 0, 0, 0);
}
