package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.PlanNode;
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

  /** Returns the requests and streams that running this schedule takes. */
  public long getRoundTripCount() {
    return getRemoteNodeIds().size()
        + fragments.stream().mapToLong(fragment -> fragment.getStreamCount(layout)).sum();
  }
}
