package dev.convoy.distributed.coordinator;

import dev.convoy.plan.node.OperatorProfile;
import java.util.List;

/**
 * What a query used. Except for {@code attemptCount}, the figures describe the last attempt. The
 * traffic, the bound and the CPU time also include the attempts that were stopped for a better
 * plan.
 *
 * @param roundTripBound computed from the plan and the workers before the attempt starts
 * @param peakMemoryBytes on the busiest node
 * @param profiles by pre-order index of the plan; empty unless the query was profiled
 */
public record QueryStatistics(
    long roundTripCount,
    long roundTripBound,
    int attemptCount,
    int replanCount,
    int cachedSubplanCount,
    long frameCount,
    long networkBytes,
    long cpuNanos,
    long maxNodeCpuNanos,
    long peakMemoryBytes,
    long spilledBytes,
    List<OperatorProfile> profiles) {
  public static final QueryStatistics EMPTY =
      new QueryStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());
}
