package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.shard.DiskUsage;
import java.util.List;

/**
 * What a node reports about its replicas.
 *
 * @param resolvedVersion the highest version that any of its shard replicas has resolved
 * @param incompleteGroupIds its groups whose committed entries are on no node that it reaches
 */
public record NodeHealth(
    NodeState state,
    List<Integer> ledGroupIds,
    DiskUsage disk,
    int loadPercent,
    long resolvedVersion,
    List<Integer> incompleteGroupIds) {
  static final NodeHealth STARTING =
      new NodeHealth(NodeState.RECOVERING, List.of(), DiskUsage.UNKNOWN, 0, 0, List.of());
}
