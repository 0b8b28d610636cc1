package dev.convoy.execution.query;

import dev.convoy.execution.exchange.WorkerLayout;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses a replica for each shard and groups the shards into workers.
 *
 * <p>Among equally loaded replicas, all shards of a query take the same position in their replica
 * lists. Queries then overlap on all of their nodes or on none, whereas with independent choices
 * nearly every wide query waits for some node.
 */
final class ReplicaSelector {
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Transport transport;
  private final NodeResources resources;
  private final Map<Integer, Integer> coreCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> failureNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> activeShardCounts = new ConcurrentHashMap<>();

  ReplicaSelector(Transport transport, NodeResources resources) {
    this.transport = transport;
    this.resources = resources;
  }

  /**
   * Returns the workers, which count as load until {@link #releaseWorkers}. {@code suspicions}
   * counts this query's failures by node.
   */
  synchronized WorkerLayout assignWorkers(
      QueryRequest request, List<Integer> shardIds, Map<Integer, Integer> suspicions) {
    int localId = transport.getLocalNodeId();
    // A node with a free core for each shard runs the query alone, and nothing is serialized.
    boolean isLocal =
        shardIds.size() <= resources.getCoreCount()
            && resources.getRunnableTaskCount() < 2 * resources.getCoreCount()
            && getPenalty(localId, suspicions) == 0
            && shardIds.stream()
                .allMatch(shardId -> request.replicaNodeIds().apply(shardId).contains(localId));
    int preferredPosition = ThreadLocalRandom.current().nextInt(1 << 20);
    Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
    for (int shardId : shardIds) {
      int nodeId =
          isLocal
              ? localId
              : selectReplica(
                  shardId,
                  request.replicaNodeIds().apply(shardId),
                  preferredPosition,
                  shardsByNode,
                  suspicions);
      shardsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(shardId);
    }
    List<WorkerLayout.Worker> workers = new ArrayList<>();
    shardsByNode.forEach(
        (nodeId, shards) -> {
          activeShardCounts.merge(nodeId, shards.size(), Integer::sum);
          int workerCount =
              Math.min(shards.size(), coreCounts.getOrDefault(nodeId, resources.getCoreCount()));
          for (int i = 0; i < workerCount; i++) {
            workers.add(
                new WorkerLayout.Worker(
                    nodeId,
                    List.copyOf(
                        shards.subList(
                            i * shards.size() / workerCount,
                            (i + 1) * shards.size() / workerCount))));
          }
        });
    return new WorkerLayout(
        workers,
        localId,
        request.shardCount(),
        ThreadLocalRandom.current().nextInt(Math.max(1, workers.size())));
  }

  void releaseWorkers(WorkerLayout layout) {
    layout
        .workers()
        .forEach(
            worker ->
                activeShardCounts.merge(worker.nodeId(), -worker.shardIds().size(), Integer::sum));
  }

  void recordCoreCount(int nodeId, int coreCount) {
    coreCounts.put(nodeId, coreCount);
  }

  void recordFailure(int nodeId) {
    failureNanos.put(nodeId, System.nanoTime());
  }

  private int selectReplica(
      int shardId,
      List<Integer> replicas,
      int preferredPosition,
      Map<Integer, List<Integer>> shardsByNode,
      Map<Integer, Integer> suspicions) {
    int bestNodeId = 0;
    long bestCost = Long.MAX_VALUE;
    for (int i = 0; i < replicas.size(); i++) {
      int nodeId = replicas.get((preferredPosition + i) % replicas.size());
      // In order of weight: failures, shards of this query, shards of this coordinator's other
      // queries.
      long cost =
          ((long) getPenalty(nodeId, suspicions) << 40)
              + ((long) shardsByNode.getOrDefault(nodeId, List.of()).size() << 20)
              + activeShardCounts.getOrDefault(nodeId, 0);
      if (transport.isReachable(nodeId) && cost < bestCost) {
        bestNodeId = nodeId;
        bestCost = cost;
      }
    }
    if (bestCost == Long.MAX_VALUE) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "shard " + shardId + " is unavailable: none of its nodes " + replicas + " is reachable");
    }
    return bestNodeId;
  }

  private int getPenalty(int nodeId, Map<Integer, Integer> suspicions) {
    Long failedAt = failureNanos.get(nodeId);
    return 2 * suspicions.getOrDefault(nodeId, 0)
        + (failedAt != null && System.nanoTime() - failedAt < AVOIDANCE_NANOS ? 1 : 0);
  }
}
