package dev.convoy.runtime;

import dev.convoy.types.Tag;

/**
 * Orders the tasks of a query against those of others. All nodes of a query get the same values, so
 * they run concurrent queries in the same order.
 *
 * @param arrivalNanos the {@link NodeClock} time at which the query was admitted
 * @param boostNanos the query overtakes those that arrived up to this much earlier; if negative, it
 *     is overtaken
 * @param foregroundCpuNanos the CPU time per core after which the query runs in the background
 * @param maxExpectedCpuNanos past this CPU time per core, the query loses its boost and falls
 *     behind later ones
 */
@Tag("QueryPriority")
public record QueryPriority(
    long arrivalNanos, long boostNanos, long foregroundCpuNanos, long maxExpectedCpuNanos) {
  private static final long DEFAULT_FOREGROUND_CPU_NANOS = 100_000_000;

  /** Returns the priority of work that arrives now, and whose cost is unknown. */
  public static QueryPriority createDefault() {
    return new QueryPriority(
        NodeClock.getNanos(), 0, DEFAULT_FOREGROUND_CPU_NANOS, DEFAULT_FOREGROUND_CPU_NANOS);
  }

  /** Returns the priority of maintenance work that arrives now. */
  public static QueryPriority createBackground() {
    return new QueryPriority(NodeClock.getNanos(), 0, 0, 0);
  }

  public boolean startsInBackground() {
    return foregroundCpuNanos == 0;
  }
}
