package dev.convoy.distributed.placement;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Chooses the replica of each shard that would finish a query first. A wide query takes as long as
 * its slowest node, so a fast node should take a second query before a node of half its speed takes
 * its first (journal/decisions/execution/replica_choice.md). Not thread-safe.
 */
public final class ReplicaLoads {
  public static final int NO_NODE = -1;

  // A foreground query this old has fallen into the background, or its coordinator is gone.
  static final long ASSIGNMENT_NANOS = TimeUnit.SECONDS.toNanos(4);
  // Below this, fixed costs dominate, and a query says nothing about the speed of a node.
  static final int MIN_WORK_NANOS = 4_000_000;
  static final int MAX_WORK_NANOS = 500_000_000;

  // In a longer query, a stall cannot be distinguished from data skew.
  private static final int MAX_STALL_PROBE_NANOS = 30_000_000;
  private static final double MAX_SKEW_RATIO = 2.5;
  // One message from each worker, and one to it.
  private static final long RELAY_NANOS_PER_SHARD = 500_000;
  // About what a retry costs. With a longer backlog on its peers, an avoided node is worth a try.
  private static final double AVOIDED_NODE_DELAY_NANOS = 1e9;
  // The requests of all coordinators should not wait for the tasks of a query.
  private static final double SCHEDULER_NODE_HANDICAP = 1.5;

  // About what the exchanges of a query save within one zone.
  private static final double CROSS_ZONE_DELAY_NANOS = 6e6;

  private final int schedulerNodeId;
  private final Supplier<List<Set<Integer>>> zones;
  private final Map<Integer, NodeLoad> nodes = new HashMap<>();
  private final LinkedHashMap<Long, Assignment> assignments = new LinkedHashMap<>();
  private long queryCount;

  /** The expected CPU time per core that one shard of a query takes. */
  public record Work(long coreNanos, boolean isBackground) {
    public Work {
      coreNanos = Math.clamp(coreNanos, MIN_WORK_NANOS, MAX_WORK_NANOS);
    }
  }

  private record Assignment(
      int[] nodeIds, Work work, int relayNodeId, Work relayWork, long startNanos) {}

  /** {@code zones} returns the node ids of each zone. */
  public ReplicaLoads(int schedulerNodeId, Supplier<List<Set<Integer>>> zones) {
    this.zones = zones;
    this.schedulerNodeId = schedulerNodeId;
  }

  /** Returns one of the {@code candidates} of each shard. An earlier assignment is removed. */
  public int[] selectReplicas(long queryId, ReplicaCandidates candidates, Work work, long now) {
    while (!assignments.isEmpty()
        && now - assignments.firstEntry().getValue().startNanos() >= ASSIGNMENT_NANOS) {
      removeQuery(assignments.firstEntry().getKey());
    }
    removeQuery(queryId);
    queryCount++;
    int[] nodeIds = new int[candidates.nodeIds().size()];
    for (int index = 0; index < nodeIds.length; index++) {
      nodeIds[index] =
          selectReplica(candidates.nodeIds().get(index), candidates.prefersFirst(), work, now);
      // A node may be a candidate for a later shard too.
      getNode(nodeIds[index]).addWork(work, 1);
    }
    addWork(nodeIds, work, -1);
    return candidates.prefersFirst() ? nodeIds : moveToOneZone(nodeIds, candidates, work, now);
  }

  /**
   * Moves as many shards as possible to one zone, while that delays the query by less than it
   * saves.
   */
  private int[] moveToOneZone(int[] fastestIds, ReplicaCandidates candidates, Work work, long now) {
    double maxFinishNanos = estimateLastFinishNanos(fastestIds, work, now) + CROSS_ZONE_DELAY_NANOS;
    List<Set<Integer>> nodeIdsByZone = zones.get();
    int[] bestIds = fastestIds;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int offset = 0; offset < nodeIdsByZone.size(); offset++) {
      Set<Integer> zone =
          nodeIdsByZone.get(Math.floorMod(queryCount + offset, nodeIdsByZone.size()));
      int[] nodeIds = fastestIds.clone();
      double cost = 0;
      for (int index = 0; index < nodeIds.length; index++) {
        for (int nodeId : candidates.nodeIds().get(index)) {
          if (!zone.contains(nodeIds[index])
              && zone.contains(nodeId)
              && !Ints.contains(nodeIds, nodeId)
              && getNode(nodeId).acceptsWork(work, now)
              && estimateFinishNanos(nodeId, work, now) <= maxFinishNanos) {
            nodeIds[index] = nodeId;
          }
        }
        cost +=
            zone.contains(nodeIds[index])
                ? estimateFinishNanos(nodeIds[index], work, now)
                : nodeIds.length * maxFinishNanos;
      }
      if (cost < bestCost) {
        bestCost = cost;
        bestIds = nodeIds;
      }
    }
    return bestIds;
  }

  /**
   * Counts {@code work} on each of {@code nodeIds} until {@link #removeQuery}. Returns the one that
   * would be fastest at the query's single-worker stages, which all others wait for.
   */
  public int addQuery(long queryId, int[] nodeIds, Work work, long now) {
    Work relayWork = new Work(nodeIds.length * RELAY_NANOS_PER_SHARD, work.isBackground());
    int relayNodeId = NO_NODE;
    double bestFinish = Double.POSITIVE_INFINITY;
    for (int offset = 0; offset < nodeIds.length; offset++) {
      int nodeId = nodeIds[Math.floorMod(queryCount + offset, nodeIds.length)];
      double finish = estimateFinishNanos(nodeId, relayWork, now);
      if (finish < bestFinish && getNode(nodeId).acceptsWork(relayWork, now)) {
        bestFinish = finish;
        relayNodeId = nodeId;
      }
    }
    Assignment assignment = new Assignment(nodeIds, work, relayNodeId, relayWork, now);
    assignments.put(queryId, assignment);
    for (int nodeId : nodeIds) {
      getNode(nodeId).enqueueWork(work, now);
    }
    getNode(relayNodeId).enqueueWork(relayWork, now);
    return relayNodeId;
  }

  /** Returns the time after which the slowest of {@code nodeIds} would finish {@code work}. */
  public double estimateLastFinishNanos(int[] nodeIds, Work work, long now) {
    return Arrays.stream(nodeIds)
        .mapToDouble(nodeId -> estimateFinishNanos(nodeId, work, now))
        .max()
        .orElse(0);
  }

  public void removeQuery(long queryId) {
    Assignment assignment = assignments.remove(queryId);
    if (assignment != null) {
      addWork(assignment.nodeIds(), assignment.work(), -1);
      getNode(assignment.relayNodeId()).addWork(assignment.relayWork(), -1);
    }
  }

  /** Takes the CPU time that each node needed for one shard of the same query. */
  public void recordSpeeds(Map<Integer, Long> shardNanosByNode, long now) {
    long[] sorted =
        shardNanosByNode.values().stream().mapToLong(Long::longValue).sorted().toArray();
    double median = sorted.length == 0 ? 0 : (double) sorted[sorted.length / 2];
    if (median <= MAX_STALL_PROBE_NANOS) {
      shardNanosByNode.forEach(
          (nodeId, nanos) ->
              getNode(nodeId).recordStall(nanos - (long) (MAX_SKEW_RATIO * median), now));
    }
    if (median >= MIN_WORK_NANOS) {
      shardNanosByNode.forEach(
          (nodeId, nanos) -> getNode(nodeId).recordSlowness(nanos / median, now));
    }
  }

  /** Prefers other replicas to those on {@code nodeId} for a short time. */
  public void avoidNode(int nodeId, long now) {
    getNode(nodeId).recordFailure(now);
  }

  private int selectReplica(int[] replicas, boolean prefersFirst, Work work, long now) {
    int bestNodeId = replicas[0];
    double bestFinish = Double.POSITIVE_INFINITY;
    for (int offset = 0; offset < replicas.length; offset++) {
      int nodeId =
          replicas[Math.floorMod((prefersFirst ? 0 : queryCount) + offset, replicas.length)];
      NodeLoad node = getNode(nodeId);
      node.recordCandidacy(queryCount, now);
      double finish = prefersFirst ? offset : estimateFinishNanos(nodeId, work, now);
      finish += node.acceptsWork(work, now) ? 0 : AVOIDED_NODE_DELAY_NANOS;
      if (finish < bestFinish) {
        bestFinish = finish;
        bestNodeId = nodeId;
      }
    }
    return bestNodeId;
  }

  private double estimateFinishNanos(int nodeId, Work work, long now) {
    return getNode(nodeId).estimateFinishNanos(work, now)
        * (nodeId == schedulerNodeId ? SCHEDULER_NODE_HANDICAP : 1);
  }

  private void addWork(int[] nodeIds, Work work, int sign) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).addWork(work, sign);
    }
  }

  private NodeLoad getNode(int nodeId) {
    return nodes.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }
}
