package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.shard.DiskUsage;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;

/**
 * What a node reports about its replicas.
 *
 * @param resolvedVersions the version that each of its running replicas has resolved, by shard id
 * @param incompleteGroupIds its groups whose committed entries are on no node that it reaches
 * @param reconciledVersion the last topology that left it no replica to open or delete
 * @param voterIds the voters of each group that it leads without a change in progress, by group id
 */
@Tag("NodeHealth")
public record NodeHealth(
    NodeState state,
    List<Integer> ledGroupIds,
    DiskUsage disk,
    int loadPercent,
    Map<Integer, Long> resolvedVersions,
    List<Integer> incompleteGroupIds,
    long reconciledVersion,
    Map<Integer, List<Integer>> voterIds) {
  static final NodeHealth STARTING =
      new NodeHealth(
          NodeState.RECOVERING, List.of(), DiskUsage.UNKNOWN, 0, Map.of(), List.of(), 0, Map.of());

  long getHighestResolvedVersion() {
    return resolvedVersions.values().stream().reduce(0L, Math::max);
  }
}
