package dev.convoy.distributed.coordinator;

import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.types.Tag;
import java.util.List;

/**
 * What a query used. The traffic and the CPU time cover all attempts; memory, stages and profiles
 * describe the last one.
 *
 * @param roundTripBound the limit for one attempt, from the plan and the topology alone; after
 *     replanning, the sum over the plans
 * @param queueNanos the wait for the scheduler's first grant
 * @param retryNanos the time from that grant to the start of the last attempt
 * @param peakMemoryBytes on the busiest node
 * @param profiles by pre-order index of the plan; empty unless the query was profiled
 */
@Tag("QueryStatistics")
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
    long queueNanos,
    long retryNanos,
    List<Stage> stages,
    List<OperatorProfile> profiles) {
  /** One fragment, by the tables that it scans, and its times over all nodes. */
  @Tag("Stage")
  public record Stage(String description, long cpuNanos, long elapsedNanos) {}

  public static final QueryStatistics EMPTY =
      new QueryStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), List.of());

  /** Returns these statistics with the requests that preceded the execution. */
  public QueryStatistics addRoundTrips(long count, long bound) {
    return new QueryStatistics(
        roundTripCount + count,
        roundTripBound + bound,
        attemptCount,
        replanCount,
        cachedSubplanCount,
        frameCount,
        networkBytes,
        cpuNanos,
        maxNodeCpuNanos,
        peakMemoryBytes,
        spilledBytes,
        queueNanos,
        retryNanos,
        stages,
        profiles);
  }
}
