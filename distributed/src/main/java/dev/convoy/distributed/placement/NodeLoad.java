package dev.convoy.distributed.placement;

import dev.convoy.distributed.schedule.SchedulingConfig;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding work and the relative speed of one node.
 *
 * <p>A node that returns after an absence may run uncompiled code on cold files, many times slower
 * than the others. During its <em>slow start</em> it takes one query at a time, and only queries
 * below a work limit, which grows with time and with each query that it runs at a normal speed.
 */
final class NodeLoad {
  // A node that gets no queries drifts back to the median speed, so its recovery is noticed.
  static final long SLOWNESS_DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  // A node that was no candidate for this many queries may have restarted.
  static final int ABSENCE_QUERY_COUNT = 100;
  static final long SLOW_START_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final double SLOW_START_GROWTH = 1.1;
  private static final double MAX_NORMAL_RATIO = 2.5;
  private static final double SLOWNESS_GAIN = 0.08;
  private static final double MAX_LOG_SAMPLE = 1.5;

  private long foregroundNanos;
  private long backgroundNanos;
  private double logSlowness;
  private long sampleNanos;
  private long candidacyQueryCount;
  private @Nullable Long failureNanos;
  private double workLimitNanos = Double.POSITIVE_INFINITY;
  private long returnNanos;

  void recordCandidacy(long queryCount, long now) {
    if (queryCount - candidacyQueryCount > ABSENCE_QUERY_COUNT) {
      workLimitNanos = 2 * ReplicaLoads.MIN_WORK_NANOS;
      returnNanos = now;
    }
    candidacyQueryCount = queryCount;
  }

  void recordFailure(long now) {
    failureNanos = now;
  }

  /** Returns whether the node has not failed recently, and any slow start allows {@code work}. */
  boolean acceptsWork(ReplicaLoads.Work work, long now) {
    if (failureNanos != null && now - failureNanos < SchedulingConfig.AVOIDANCE_NANOS) {
      return false;
    }
    if (Double.isInfinite(workLimitNanos)) {
      return true;
    }
    double limit =
        workLimitNanos * Math.pow(2, (double) (now - returnNanos) / SLOW_START_DOUBLING_NANOS);
    return limit > ReplicaLoads.MAX_WORK_NANOS
        || (foregroundNanos + backgroundNanos == 0 && (double) work.coreNanos() <= limit);
  }

  /** Returns the time after which the node would finish {@code work}. */
  double estimateFinishNanos(ReplicaLoads.Work work, long now) {
    // Background tasks delay a foreground query only by their share and by their messages.
    long delayNanos =
        foregroundNanos
            + (work.isBackground()
                ? backgroundNanos
                : Math.min(backgroundNanos, (foregroundNanos + work.coreNanos()) / 3));
    return (double) (delayNanos + work.coreNanos()) * Math.exp(getLogSlowness(now));
  }

  /** {@code sign} is 1 for a query that starts, and -1 for one that ends. */
  void addWork(ReplicaLoads.Work work, int sign) {
    if (work.isBackground()) {
      backgroundNanos += sign * work.coreNanos();
    } else {
      foregroundNanos += sign * work.coreNanos();
    }
  }

  void recordSlowness(double ratioToMedian, long now) {
    boolean isAbnormal = ratioToMedian > MAX_NORMAL_RATIO;
    double sample = Math.clamp(Math.log(ratioToMedian), -MAX_LOG_SAMPLE, MAX_LOG_SAMPLE);
    double previous = getLogSlowness(now);
    logSlowness = previous + SLOWNESS_GAIN * (sample - previous);
    sampleNanos = now;
    workLimitNanos *= isAbnormal ? 1 : SLOW_START_GROWTH;
  }

  private double getLogSlowness(long now) {
    return logSlowness == 0
        ? 0
        : logSlowness * Math.exp((double) (sampleNanos - now) / SLOWNESS_DECAY_NANOS);
  }
}
