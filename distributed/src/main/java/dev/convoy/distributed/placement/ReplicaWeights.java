package dev.convoy.distributed.placement;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Steers queries away from nodes that are busier than the rest, whether they are slow, compact, or
 * stand in for a lost peer. A wide query takes as long as its slowest node, so one such node would
 * otherwise limit the whole cluster.
 *
 * <p>Each load report lowers the weight of a node in proportion to its excess over the median, and
 * all weights drift back to 1. Every coordinator gets the same reports, and so has nearly the same
 * weights.
 */
final class ReplicaWeights {
  private static final double GAIN = 0.5;
  private static final double RETENTION = 0.96;
  // Smaller differences are noise, and acting on them would scatter the shards of a query over
  // positions.
  private static final double TOLERANCE = 0.5;
  // A node keeps some queries, so that its code stays compiled and its recovery is noticed.
  private static final double MIN_LOG_WEIGHT = -4;
  private static final double MAX_LOG_WEIGHT = 0.3;
  private static final double OVERLOADED_LOG_WEIGHT = -3;

  private final Map<Integer, Double> logWeights = new ConcurrentHashMap<>();

  /** {@code loadPercents} is keyed by node; 100 is a node that is always busy. */
  void recordLoads(Map<Integer, Integer> loadPercents) {
    int median =
        loadPercents.values().stream().sorted().skip(loadPercents.size() / 2).findFirst().orElse(0);
    loadPercents.forEach(
        (nodeId, load) ->
            logWeights.put(
                nodeId,
                Math.clamp(
                    RETENTION * logWeights.getOrDefault(nodeId, 0.0) - GAIN * (load - median) / 100,
                    MIN_LOG_WEIGHT,
                    MAX_LOG_WEIGHT)));
  }

  boolean hasFullWeight(int nodeId) {
    return logWeights.getOrDefault(nodeId, 0.0) >= -TOLERANCE;
  }

  /** Returns whether a node has been much busier than the rest for several reports. */
  boolean isOverloaded(int nodeId) {
    return logWeights.getOrDefault(nodeId, 0.0) < OVERLOADED_LOG_WEIGHT;
  }

  /**
   * Returns the position in {@code replicas} that {@code draw}, from 0 to 1, selects in proportion
   * to the weights.
   */
  int selectPosition(List<Integer> replicas, double draw) {
    double[] weights =
        replicas.stream()
            .mapToDouble(
                nodeId -> Math.exp(Math.min(0, logWeights.getOrDefault(nodeId, 0.0) + TOLERANCE)))
            .toArray();
    double remaining = draw * Arrays.stream(weights).sum();
    int position = 0;
    while (position < weights.length - 1 && remaining >= weights[position]) {
      remaining -= weights[position++];
    }
    return position;
  }
}
