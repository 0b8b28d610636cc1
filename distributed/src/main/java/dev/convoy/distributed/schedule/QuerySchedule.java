package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one attempt runs, and where.
 *
 * @param shardIdsByNode the nodes that run a fragment, with the shards that each must open
 */
public record QuerySchedule(
    PlanNode root,
    List<Fragment> fragments,
    WorkerLayout layout,
    Map<Integer, Set<Integer>> shardIdsByNode) {
  /** Returns the nodes that get a request. */
  public List<Integer> getRemoteNodeIds() {
    return shardIdsByNode.keySet().stream()
        .filter(nodeId -> nodeId != layout.coordinatorNodeId())
        .toList();
  }

  public Set<Integer> getShardIds(int nodeId) {
    return shardIdsByNode.getOrDefault(nodeId, Set.of());
  }

  /**
   * Returns the coordinator, and the nodes of the fragments that at most a quarter of the workers
   * run.
   */
  public Set<Integer> getNodeIdsWithExtraStages() {
    Set<Integer> nodeIds = new HashSet<>(Set.of(layout.coordinatorNodeId()));
    for (Fragment fragment : fragments) {
      if (fragment.exchange().source() instanceof Placement.SomeWorkers some
          && 4 * some.width() <= layout.workers().size()) {
        Arrays.stream(layout.getNodeIds(some)).forEach(nodeIds::add);
      }
    }
    return nodeIds;
  }
}
