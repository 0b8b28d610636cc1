package dev.convoy.distributed.placement;

import dev.convoy.distributed.cache.CachePlan;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a replica for each shard and groups the shards into workers.
 *
 * <p>In a large cluster the {@link ReplicaArbiter} chooses. Otherwise, among equally loaded
 * replicas, all shards of a query take the same position in their replica lists. Queries then
 * overlap on all of their nodes or on none, whereas with independent choices nearly every wide
 * query waits for some node.
 */
public final class ReplicaSelector {
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_ARBITRATED_SHARD_COUNT = 16;

  private final ReplicaArbiter arbiter;
  private final ReplicaWeights weights = new ReplicaWeights();
  private final Transport transport;
  private final NodeResources resources;
  private final Map<Integer, Integer> coreCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> failureNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> activeShardCounts = new ConcurrentHashMap<>();

  public ReplicaSelector(Transport transport, NodeResources resources) {
    this.transport = transport;
    this.arbiter = new ReplicaArbiter(transport);
    this.resources = resources;
  }

  /** Workers that count as load until {@link #releaseWorkers}, and the arbiter that was asked. */
  public record Assignment(long attemptId, WorkerLayout layout, OptionalInt arbiterId) {}

  /** {@code suspicions} counts this query's failures by node. */
  public Assignment assignWorkers(
      long attemptId,
      QueryRequest request,
      List<Integer> shardIds,
      Map<Integer, Integer> suspicions) {
    OptionalInt arbiterId = findArbiterId(request, shardIds);
    List<int[]> candidates =
        shardIds.stream()
            .map(shardId -> listCandidates(request.replicaNodeIds().apply(shardId), suspicions))
            .map(nodeIds -> request.prefersFixedReplicas() ? new int[] {nodeIds[0]} : nodeIds)
            .toList();
    int[] grantedNodeIds =
        arbiterId.isEmpty()
            ? null
            : arbiter.claimReplicas(
                arbiterId.getAsInt(), attemptId, request.plan().root(), candidates);
    if (request.prefersFixedReplicas()) {
      grantedNodeIds = candidates.stream().mapToInt(nodeIds -> nodeIds[0]).toArray();
    }
    return new Assignment(
        attemptId, createLayout(request, shardIds, suspicions, grantedNodeIds), arbiterId);
  }

  /**
   * Tells the arbiter, if any, that {@code plan} runs instead of the plan that the workers were
   * assigned for.
   */
  public void replacePlan(Assignment assignment, CachePlan plan) {
    assignment
        .arbiterId()
        .ifPresent(
            arbiterId ->
                arbiter.moveReplicas(
                    arbiterId,
                    assignment.attemptId(),
                    plan.root(),
                    plan.layout().workers().stream()
                        .flatMap(
                            worker ->
                                worker.shardIds().stream().map(_ -> new int[] {worker.nodeId()}))
                        .toList()));
  }

  /**
   * {@code shardCpuNanos} completes with the CPU time per shard by node, or with nothing after a
   * failure.
   */
  public void releaseWorkers(
      Assignment assignment, CompletableFuture<Map<Integer, Long>> shardCpuNanos) {
    assignment
        .layout()
        .workers()
        .forEach(
            worker ->
                activeShardCounts.merge(worker.nodeId(), -worker.shardIds().size(), Integer::sum));
    assignment
        .arbiterId()
        .ifPresent(
            arbiterId -> {
              var _ =
                  shardCpuNanos.thenAccept(
                      nanos -> arbiter.releaseReplicas(arbiterId, assignment.attemptId(), nanos));
            });
  }

  private synchronized WorkerLayout createLayout(
      QueryRequest request,
      List<Integer> shardIds,
      Map<Integer, Integer> suspicions,
      int @Nullable [] grantedNodeIds) {
    int localId = transport.getLocalNodeId();
    // A node with a free core for each shard runs the query alone, and nothing is serialized.
    boolean isLocal =
        !request.prefersFixedReplicas()
            && shardIds.size() <= resources.getCoreCount()
            && resources.getRunnableTaskCount() < 2 * resources.getCoreCount()
            && getPenalty(localId, suspicions) == 0
            && shardIds.stream()
                .allMatch(shardId -> request.replicaNodeIds().apply(shardId).contains(localId));
    Map<Integer, List<Integer>> shardsByNode =
        isLocal
            ? Map.of(localId, shardIds)
            : spreadShards(request, shardIds, suspicions, grantedNodeIds);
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

  /**
   * Returns whether the nodes of {@code layout} still hold their shards and are not suspect. Their
   * load does not count, because computing a cached result again would add to it.
   */
  public boolean isUsable(QueryRequest request, WorkerLayout layout) {
    return layout.workers().stream()
        .allMatch(
            worker ->
                isHealthy(worker.nodeId(), Map.of())
                    && worker.shardIds().stream()
                        .allMatch(
                            shardId ->
                                request.replicaNodeIds().apply(shardId).contains(worker.nodeId())));
  }

  /** Returns the {@code replicas} that are not suspect, or all of them if each one is. */
  private int[] listCandidates(List<Integer> replicas, Map<Integer, Integer> suspicions) {
    List<Integer> healthy =
        replicas.stream().filter(nodeId -> isHealthy(nodeId, suspicions)).toList();
    return (healthy.isEmpty() ? replicas : healthy).stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the arbiter's node, if the query is wide and its shards share few nodes. */
  private OptionalInt findArbiterId(QueryRequest request, List<Integer> shardIds) {
    if (shardIds.size() < MIN_ARBITRATED_SHARD_COUNT
        || shardIds.stream()
                .map(request.replicaNodeIds()::apply)
                .flatMap(List::stream)
                .distinct()
                .count()
            < 2L * shardIds.size()) {
      return OptionalInt.empty();
    }
    return request.replicaNodeIds().apply(0).reversed().stream()
        .mapToInt(Integer::intValue)
        .filter(nodeId -> isHealthy(nodeId, Map.of()))
        .findFirst();
  }

  public void recordCoreCount(int nodeId, int coreCount) {
    coreCounts.put(nodeId, coreCount);
  }

  public void recordLoads(Map<Integer, Integer> loadPercents) {
    weights.recordLoads(loadPercents);
  }

  public void recordFailure(int nodeId) {
    failureNanos.put(nodeId, System.nanoTime());
  }

  private Map<Integer, List<Integer>> spreadShards(
      QueryRequest request,
      List<Integer> shardIds,
      Map<Integer, Integer> suspicions,
      int @Nullable [] grantedNodeIds) {
    List<List<Integer>> replicaLists =
        shardIds.stream().map(request.replicaNodeIds()::apply).toList();
    double draw = selectDraw(replicaLists);
    int fairShare =
        Math.ceilDiv(
            shardIds.size(),
            Math.max(1, (int) replicaLists.stream().flatMap(List::stream).distinct().count()));
    // The share of an unavailable replica goes to both of its neighbours.
    int step = ThreadLocalRandom.current().nextBoolean() ? 1 : -1;
    Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
    for (int index = 0; index < shardIds.size(); index++) {
      List<Integer> replicas = replicaLists.get(index);
      int position =
          grantedNodeIds == null
              ? weights.selectPosition(replicas, draw)
              : replicas.indexOf(grantedNodeIds[index]);
      int bestNodeId = 0;
      long bestCost = Long.MAX_VALUE;
      for (int offset = 0; offset < replicas.size(); offset++) {
        int nodeId =
            replicas.get(
                (position + step * offset + replicas.size() * replicas.size()) % replicas.size());
        int excess =
            Math.max(0, shardsByNode.getOrDefault(nodeId, List.of()).size() + 1 - fairShare);
        long cost = ((long) getPenalty(nodeId, suspicions) << Integer.SIZE) + excess;
        if (transport.isReachable(nodeId) && cost < bestCost) {
          bestNodeId = nodeId;
          bestCost = cost;
        }
      }
      if (bestCost == Long.MAX_VALUE) {
        throw new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "shard "
                + shardIds.get(index)
                + " is unavailable: none of its nodes "
                + replicas
                + " is reachable");
      }
      shardsByNode.computeIfAbsent(bestNodeId, _ -> new ArrayList<>()).add(shardIds.get(index));
    }
    if (grantedNodeIds == null) {
      ShardBalancer.balanceShards(
          shardsByNode,
          shardId ->
              request.replicaNodeIds().apply(shardId).stream()
                  .filter(nodeId -> isHealthy(nodeId, suspicions) && !weights.isOverloaded(nodeId))
                  .toList(),
          fairShare);
    }
    return shardsByNode;
  }

  /**
   * Returns a draw for {@link ReplicaWeights} that falls on the position whose nodes have the least
   * work from this coordinator; ties are broken at random.
   */
  private double selectDraw(List<List<Integer>> replicaLists) {
    int positionCount = replicaLists.stream().mapToInt(List::size).max().orElse(1);
    int start = ThreadLocalRandom.current().nextInt(positionCount);
    int best =
        IntStream.range(start, start + positionCount)
            .boxed()
            .min(
                Comparator.comparingInt(
                    position ->
                        replicaLists.stream()
                            .mapToInt(
                                replicas ->
                                    activeShardCounts.getOrDefault(
                                        replicas.get(position % replicas.size()), 0))
                            .sum()))
            .orElseThrow();
    return (best % positionCount + ThreadLocalRandom.current().nextDouble()) / positionCount;
  }

  private boolean isHealthy(int nodeId, Map<Integer, Integer> suspicions) {
    return transport.isReachable(nodeId) && getPenalty(nodeId, suspicions) == 0;
  }

  private int getPenalty(int nodeId, Map<Integer, Integer> suspicions) {
    Long failedAt = failureNanos.get(nodeId);
    return 2 * suspicions.getOrDefault(nodeId, 0)
        + (failedAt != null && System.nanoTime() - failedAt < AVOIDANCE_NANOS ? 1 : 0);
  }
}
