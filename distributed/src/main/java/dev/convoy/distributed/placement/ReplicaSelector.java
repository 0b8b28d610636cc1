package dev.convoy.distributed.placement;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.QueryTopology;
import dev.convoy.distributed.schedule.ScheduleBuilder;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a replica for each shard and groups the shards into workers.
 *
 * <p>In a large cluster the shared scheduler chooses, by {@link ReplicaLoads}. Otherwise, among
 * equally loaded replicas, all shards of a query take the same position in their replica lists.
 * Queries then overlap on all of their nodes or on none, whereas with independent choices nearly
 * every wide query waits for some node.
 */
public final class ReplicaSelector {
  private final ReplicaWeights weights = new ReplicaWeights();
  private final ZoneSelector zones;
  private final Transport transport;
  private final NodeResources resources;
  private final LongSupplier clock;
  private final Map<Integer, Integer> coreCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> failureNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> activeShardCounts = new ConcurrentHashMap<>();

  /** {@code transport} only tells which nodes are reachable. {@code clock} returns nanoseconds. */
  public ReplicaSelector(Transport transport, NodeResources resources, LongSupplier clock) {
    this.transport = transport;
    this.resources = resources;
    this.clock = clock;
    zones = new ZoneSelector(transport.getLocalNodeId());
    recordCoreCount(transport.getLocalNodeId(), resources.getCoreCount());
  }

  /** Returns the replicas that the shared scheduler may choose. */
  public ReplicaCandidates listCandidates(
      QueryRequest request, QueryTopology topology, Map<Integer, Integer> failureCountsByNode) {
    Map<Integer, Integer> preferredIds = new HashMap<>();
    if (!request.prefersFixedReplicas() && !topology.usesCentralChoice()) {
      spreadShards(request, topology, failureCountsByNode, null)
          .forEach((nodeId, shardIds) -> shardIds.forEach(id -> preferredIds.put(id, nodeId)));
    }
    List<int[]> candidates = new ArrayList<>();
    topology
        .replicaNodeIds()
        .forEach(
            (shardId, replicas) -> {
              List<Integer> nodeIds = selectHealthyNodes(replicas, failureCountsByNode);
              Collections.swap(nodeIds, 0, Math.max(0, nodeIds.indexOf(preferredIds.get(shardId))));
              candidates.add(nodeIds.stream().mapToInt(Integer::intValue).toArray());
            });
    return new ReplicaCandidates(
        candidates, request.prefersFixedReplicas() || !topology.usesCentralChoice());
  }

  /**
   * Returns the workers of an attempt. {@code grantedNodeIds} is the scheduler's choice by shard,
   * or empty. Raises 57P03 if a shard has no reachable replica.
   */
  public WorkerLayout createLayout(
      QueryRequest request,
      QueryTopology topology,
      Map<Integer, Integer> failureCountsByNode,
      int[] grantedNodeIds) {
    int localId = transport.getLocalNodeId();
    Collection<List<Integer>> replicaLists = topology.replicaNodeIds().values();
    // A node with a free core for each worker runs the query alone, and nothing is serialized.
    boolean isLocal =
        !request.prefersFixedReplicas()
            && replicaLists.size() * request.plan().workersPerShard() <= resources.getCoreCount()
            && resources.getRunnableTaskCount() < 2 * resources.getCoreCount()
            && getPenalty(localId, failureCountsByNode) == 0
            && replicaLists.stream().allMatch(replicas -> replicas.contains(localId));
    int[] chosenIds = grantedNodeIds.length == 0 ? null : grantedNodeIds;
    if (chosenIds == null && request.prefersFixedReplicas()) {
      chosenIds =
          replicaLists.stream()
              .mapToInt(replicas -> selectHealthyNodes(replicas, failureCountsByNode).getFirst())
              .toArray();
    }
    return ScheduleBuilder.buildLayout(
        request.plan(),
        topology,
        isLocal
            ? Map.of(localId, topology.getShardIds())
            : spreadShards(request, topology, failureCountsByNode, chosenIds),
        nodeId -> coreCounts.getOrDefault(nodeId, resources.getCoreCount()),
        nodeId -> isHealthy(nodeId, failureCountsByNode),
        localId);
  }

  /**
   * Returns {@code shardIds} by node, on few healthy nodes other than this one. The local zone wins
   * a tie. A shard without such a node is omitted.
   */
  public Map<Integer, List<Integer>> selectFewestNodes(
      List<Integer> shardIds, IntFunction<List<Integer>> replicaNodeIds) {
    Map<Integer, List<Integer>> unassigned = new HashMap<>();
    shardIds.forEach(
        shardId ->
            replicaNodeIds
                .apply(shardId)
                .forEach(
                    nodeId ->
                        unassigned.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(shardId)));
    List<Map.Entry<Integer, List<Integer>>> candidates = new ArrayList<>(unassigned.entrySet());
    candidates.removeIf(
        entry ->
            entry.getKey() == transport.getLocalNodeId()
                || !isHealthy(entry.getKey())
                || weights.isOverloaded(entry.getKey()));
    Collections.shuffle(candidates, ThreadLocalRandom.current());
    candidates.sort(Comparator.comparing(entry -> !zones.isInLocalZone(entry.getKey())));
    Map<Integer, List<Integer>> shardsByNode = new HashMap<>();
    while (!candidates.isEmpty()) {
      Map.Entry<Integer, List<Integer>> best =
          Collections.max(candidates, Comparator.comparingInt(entry -> entry.getValue().size()));
      Set<Integer> assigned = Set.copyOf(best.getValue());
      shardsByNode.put(best.getKey(), List.copyOf(best.getValue()));
      candidates.forEach(entry -> entry.getValue().removeAll(assigned));
      candidates.removeIf(entry -> entry.getValue().isEmpty());
    }
    return shardsByNode;
  }

  /** {@code sign} is 1 when an attempt starts on {@code layout}, and -1 when it ends. */
  public void addLoad(WorkerLayout layout, int sign) {
    for (WorkerLayout.Worker worker : layout.workers()) {
      activeShardCounts.merge(worker.nodeId(), sign * worker.shardIds().size(), Integer::sum);
    }
  }

  /**
   * Returns whether the nodes of {@code layout} still hold their shards and are not suspect. Their
   * load does not count, because computing a cached result again would add to it.
   */
  public boolean isUsable(QueryTopology topology, WorkerLayout layout) {
    return IntStream.range(0, layout.workers().size())
        .allMatch(
            index ->
                isHealthy(layout.getNodeId(index))
                    && layout
                        .getReadShardIds(index)
                        .map(topology::getReplicaNodeIds)
                        .allMatch(replicas -> replicas.contains(layout.getNodeId(index))));
  }

  /** Returns whether each shard has a reachable replica that is not on {@code nodeIds}. */
  public boolean canAvoidNodes(QueryTopology topology, Set<Integer> nodeIds) {
    return topology.replicaNodeIds().values().stream()
        .allMatch(
            replicas ->
                replicas.stream()
                    .anyMatch(id -> !nodeIds.contains(id) && transport.isReachable(id)));
  }

  /** Returns the {@code replicas} that are not suspect, or all of them if each one is. */
  private List<Integer> selectHealthyNodes(
      List<Integer> replicas, Map<Integer, Integer> failureCountsByNode) {
    List<Integer> healthy = new ArrayList<>(replicas);
    healthy.removeIf(nodeId -> !isHealthy(nodeId, failureCountsByNode));
    return healthy.isEmpty() ? new ArrayList<>(replicas) : healthy;
  }

  /** Returns the fewest cores among those of {@code nodeIds} whose count is known, or else 1. */
  public int getMinCoreCount(Set<Integer> nodeIds) {
    return nodeIds.stream()
        .map(coreCounts::get)
        .filter(Objects::nonNull)
        .min(Integer::compare)
        .orElse(1);
  }

  public void recordCoreCount(int nodeId, int coreCount) {
    coreCounts.put(nodeId, coreCount);
  }

  public void recordLoads(Map<Integer, Integer> loadPercents) {
    weights.recordLoads(loadPercents);
  }

  public void recordFailure(int nodeId) {
    failureNanos.put(nodeId, clock.getAsLong());
  }

  /** Returns the node ids of each zone. */
  public List<Set<Integer>> getZones() {
    return zones.getZones();
  }

  public void recordZones(Collection<Set<Integer>> nodeIdsByZone) {
    zones.recordZones(nodeIdsByZone);
  }

  private Map<Integer, List<Integer>> spreadShards(
      QueryRequest request,
      QueryTopology topology,
      Map<Integer, Integer> failureCountsByNode,
      int @Nullable [] grantedNodeIds) {
    List<Integer> shardIds = topology.getShardIds();
    List<List<Integer>> replicaLists = List.copyOf(topology.replicaNodeIds().values());
    double draw = grantedNodeIds == null ? selectDraw(replicaLists) : 0;
    int fairShare = Math.ceilDiv(shardIds.size(), Math.max(1, topology.nodeCount()));
    if (grantedNodeIds == null) {
      // Fewer nodes do not slow a query as long as each of its workers has a core.
      IntUnaryOperator capacities =
          id ->
              isHealthy(id, failureCountsByNode) && weights.hasFullWeight(id)
                  ? Math.max(
                      fairShare,
                      coreCounts.getOrDefault(id, resources.getCoreCount())
                          / request.plan().workersPerShard())
                  : 0;
      Optional<Map<Integer, List<Integer>>> inOneZone =
          zones.findAssignment(topology, capacities, id -> activeShardCounts.getOrDefault(id, 0));
      if (inOneZone.isPresent()) {
        return inOneZone.get();
      }
    }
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
        long cost = ((long) getPenalty(nodeId, failureCountsByNode) << Integer.SIZE) + excess;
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
              topology.getReplicaNodeIds(shardId).stream()
                  .filter(
                      nodeId ->
                          isHealthy(nodeId, failureCountsByNode) && !weights.isOverloaded(nodeId))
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

  /** Returns whether {@code nodeId} is reachable, and has not failed recently. */
  public boolean isHealthy(int nodeId) {
    return isHealthy(nodeId, Map.of());
  }

  private boolean isHealthy(int nodeId, Map<Integer, Integer> failureCountsByNode) {
    return transport.isReachable(nodeId) && getPenalty(nodeId, failureCountsByNode) == 0;
  }

  private int getPenalty(int nodeId, Map<Integer, Integer> failureCountsByNode) {
    Long failedAt = failureNanos.get(nodeId);
    return 2 * failureCountsByNode.getOrDefault(nodeId, 0)
        + (failedAt != null && clock.getAsLong() - failedAt < SchedulingConfig.AVOIDANCE_NANOS
            ? 1
            : 0);
  }
}
