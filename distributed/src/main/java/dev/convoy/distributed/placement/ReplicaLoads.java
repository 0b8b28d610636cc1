package dev.convoy.distributed.placement;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The outstanding work and the relative speed of each node, from which it chooses the replica of
 * each shard that would finish a query first. A wide query takes as long as its slowest node, so a
 * fast node should take a second query before a node of half its speed takes its first.
 */
final class ReplicaLoads {
  // A query this old has fallen behind the others, or its coordinator is gone.
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(4);
  // A node that gets no queries drifts back to the median speed, so its recovery is noticed.
  static final long SLOWNESS_DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  // A node that was no candidate for this many queries may have restarted, and run uncompiled code.
  static final int ABSENCE_QUERY_COUNT = 100;

  private static final double DEFAULT_WORK_NANOS = 20e6;
  // Below this, fixed costs dominate, and a query says nothing about the speed of a node.
  private static final double MIN_WORK_NANOS = 4e6;
  // The CPU scheduler lets later queries overtake one that needs more.
  private static final double MAX_WORK_NANOS = 500e6;
  private static final double SLOWNESS_GAIN = 0.08;
  private static final double MAX_LOG_SAMPLE = 1.5;
  private static final double WORK_GAIN = 0.2;
  private static final int MAX_SHAPE_COUNT = 4096;

  private final Map<Integer, NodeLoad> nodes = new HashMap<>();
  private final Map<Long, Lease> leases = new LinkedHashMap<>();
  private final Map<Integer, Double> workByShape = new HashMap<>();
  private long queryCount;

  private record Lease(int shapeHash, int[] nodeIds, long workNanos, long startNanos) {}

  /**
   * Returns one of the {@code candidates} of each shard. The query counts as load until {@link
   * #completeQuery}, with the work that recent plans of the same {@code shapeHash} took. A second
   * call replaces the first.
   */
  int[] assignReplicas(long attemptId, int shapeHash, List<int[]> candidates, long now) {
    expireLeases(now);
    queryCount++;

    completeQuery(attemptId, Map.of(), now);
    long workNanos = workByShape.getOrDefault(shapeHash, DEFAULT_WORK_NANOS).longValue();
    int[] nodeIds = new int[candidates.size()];
    for (int index = 0; index < nodeIds.length; index++) {
      int[] replicas = candidates.get(index);
      double bestFinish = Double.POSITIVE_INFINITY;
      for (int offset = 0; offset < replicas.length; offset++) {
        int nodeId = replicas[Math.floorMod(attemptId + offset, replicas.length)];
        NodeLoad node = getNode(nodeId);
        node.recordCandidacy(queryCount, now);

        double finish = (node.workNanos + workNanos) * Math.exp(node.getLogSlowness(now));
        if (finish < bestFinish) {
          bestFinish = finish;
          nodeIds[index] = nodeId;
        }
      }
      getNode(nodeIds[index]).workNanos += workNanos;
    }
    leases.put(attemptId, new Lease(shapeHash, nodeIds, workNanos, now));
    return nodeIds;
  }

  /** {@code shardCpuNanos} is the CPU time per shard by node, and empty if the query failed. */
  void completeQuery(long attemptId, Map<Integer, Long> shardCpuNanos, long now) {
    Lease lease = leases.remove(attemptId);
    if (lease == null) {
      return;
    }
    removeWork(lease);
    if (shardCpuNanos.isEmpty()) {
      return;
    }
    long[] sorted = shardCpuNanos.values().stream().mapToLong(Long::longValue).sorted().toArray();
    double median = sorted[sorted.length / 2];
    if (workByShape.size() >= MAX_SHAPE_COUNT) {
      workByShape.clear();
    }
    workByShape.merge(
        lease.shapeHash(),
        Math.clamp(median, MIN_WORK_NANOS, MAX_WORK_NANOS),
        (old, sample) -> old + WORK_GAIN * (sample - old));
    if (median >= MIN_WORK_NANOS) {
      shardCpuNanos.forEach((nodeId, nanos) -> getNode(nodeId).recordSlowness(nanos / median, now));
    }
  }

  private void expireLeases(long now) {
    for (Iterator<Lease> oldestFirst = leases.values().iterator(); oldestFirst.hasNext(); ) {
      Lease lease = oldestFirst.next();
      if (now - lease.startNanos() < LEASE_NANOS) {
        return;
      }
      removeWork(lease);
      oldestFirst.remove();
    }
  }

  private void removeWork(Lease lease) {
    for (int nodeId : lease.nodeIds()) {
      getNode(nodeId).workNanos -= lease.workNanos();
    }
  }

  private NodeLoad getNode(int nodeId) {
    return nodes.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }

  private static final class NodeLoad {
    long workNanos;
    private double logSlowness;
    private long sampleNanos;
    private long candidacyQueryCount;

    void recordCandidacy(long queryCount, long now) {
      if (queryCount - candidacyQueryCount > ABSENCE_QUERY_COUNT) {
        logSlowness = MAX_LOG_SAMPLE;
        sampleNanos = now;
      }
      candidacyQueryCount = queryCount;
    }

    double getLogSlowness(long now) {
      return logSlowness == 0
          ? 0
          : logSlowness * Math.exp((double) (sampleNanos - now) / SLOWNESS_DECAY_NANOS);
    }

    void recordSlowness(double ratioToMedian, long now) {
      double sample = Math.clamp(Math.log(ratioToMedian), -MAX_LOG_SAMPLE, MAX_LOG_SAMPLE);
      double previous = getLogSlowness(now);
      logSlowness = previous + SLOWNESS_GAIN * (sample - previous);
      sampleNanos = now;
    }
  }
}
