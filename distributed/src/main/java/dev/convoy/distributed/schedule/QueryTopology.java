package dev.convoy.distributed.schedule;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The shards that a plan reads, and the nodes that hold them when an attempt starts.
 *
 * @param replicaNodeIds by shard, in placement order
 * @param nodeCount the number of distinct nodes in {@code replicaNodeIds}
 */
public record QueryTopology(
    NavigableMap<Integer, List<Integer>> replicaNodeIds, int shardCount, int nodeCount) {
  public static QueryTopology of(QueryRequest request) {
    NavigableMap<Integer, List<Integer>> replicaNodeIds = new TreeMap<>();
    Set<Integer> nodeIds = new HashSet<>();
    for (int shardId : listShardIds(request)) {
      List<Integer> replicas = request.replicaNodeIds().apply(shardId);
      replicaNodeIds.put(shardId, replicas);
      nodeIds.addAll(replicas);
    }
    return new QueryTopology(replicaNodeIds, request.shardCount(), nodeIds.size());
  }

  public List<Integer> getShardIds() {
    return List.copyOf(replicaNodeIds.keySet());
  }

  /** Returns no node for a shard that the plan does not read. */
  public List<Integer> getReplicaNodeIds(int shardId) {
    return replicaNodeIds.getOrDefault(shardId, List.of());
  }

  /** In a large cluster, a coordinator sees too few of the wide queries to know the load. */
  public boolean usesSharedScheduler() {
    return replicaNodeIds.size() == shardCount
        && nodeCount >= SchedulingConfig.MIN_SHARED_SCHEDULER_NODE_COUNT;
  }

  /** Returns whether the query is wide, and few of its shards share a node. */
  public boolean usesCentralChoice() {
    return usesSharedScheduler()
        && shardCount >= SchedulingConfig.MIN_CENTRAL_CHOICE_SHARD_COUNT
        && nodeCount >= 2 * shardCount;
  }

  private static List<Integer> listShardIds(QueryRequest request) {
    if (Fragment.collectFragments(request.plan().root()).isEmpty()) {
      return List.of();
    }
    List<Integer> shardIds = request.plan().shardIds();
    if (shardIds == null) {
      return IntStream.range(0, request.shardCount()).boxed().toList();
    }
    // Any shard has the replicated tables.
    return shardIds.isEmpty()
        ? List.of(ThreadLocalRandom.current().nextInt(request.shardCount()))
        : shardIds;
  }
}
