package dev.convoy.distributed.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.types.Tag;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Suspends the cache of subplans for the queries whose rows keep changing. A <em>shape</em> stands
 * for the tables and columns that a query reads, so it also covers constants that the directory has
 * never seen. Thread-safe.
 */
final class CacheBackoff {
  static final int MAX_MISS_COUNT = 8;
  static final int MAX_SHAPE_COUNT = 4096;
  // Unchanged subplans that read less than this part of a query's rows do not pay for a check.
  private static final int MAX_ROWS_PER_UNCHANGED_ROW = 8;
  private static final int SUSPENDED_NANOS_PER_CPU_NANO = 500;
  private static final long MIN_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final LongSupplier clock;
  private final Cache<Long, State> states =
      CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).build();

  /**
   * What one execution has found.
   *
   * @param hasChange whether the rows of a subplan differ from those of its previous check
   * @param rowCount the stored rows of the checked scans
   * @param unchangedRowCount those of the subplans whose rows are as in their previous check
   */
  @Tag("Check")
  record Check(boolean hasChange, long rowCount, long unchangedRowCount, long cpuNanos) {}

  private static final class State {
    int missCount;
    long maxRowCount;
    long resumptionNanos;
  }

  CacheBackoff(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns the remaining time of the suspension of {@code shape}, or 0. */
  synchronized long getSuspensionNanos(long shape) {
    State state = states.getIfPresent(shape);
    return state == null || state.missCount < MAX_MISS_COUNT
        ? 0
        : Math.max(0, state.resumptionNanos - clock.getAsLong());
  }

  synchronized void recordCheck(long shape, Check check) {
    State state =
        check.hasChange()
            ? states.asMap().computeIfAbsent(shape, _ -> new State())
            : states.getIfPresent(shape);
    if (state == null) {
      return;
    }
    state.maxRowCount = Math.max(state.maxRowCount, check.rowCount());
    if (check.unchangedRowCount() * MAX_ROWS_PER_UNCHANGED_ROW > state.maxRowCount) {
      states.invalidate(shape);
      return;
    }
    state.missCount = Math.min(MAX_MISS_COUNT, state.missCount + (check.hasChange() ? 1 : 0));
    state.resumptionNanos =
        clock.getAsLong()
            + Math.clamp(
                check.cpuNanos() * SUSPENDED_NANOS_PER_CPU_NANO,
                MIN_SUSPENSION_NANOS,
                MAX_SUSPENSION_NANOS);
  }
}
