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

  private static final double STALL_GAIN = 0.05;
  private static final long MAX_STALL_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  // One long stall adds more to the tail than the same time spread over many queries.
  private static final double STALL_WEIGHT = 4;
  // The share of a running query's work that is assumed to be left for its later stages.
  private static final double LATE_WORK_FRACTION = 0.25;
  // The work that a node completes per unit of time. Messages and writes take the rest.
  private static final double DRAIN_RATE = 0.5;

  private long foregroundNanos;
  private long queuedNanos;
  private long enqueueNanos;
  private double stallNanos;
  private long stallSampleNanos;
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
    // A node usually finishes its part long before the query ends on the slowest node.
    long remainingNanos =
        Math.max(getQueuedNanos(now), (long) (LATE_WORK_FRACTION * (double) foregroundNanos));
    // Background tasks delay a foreground query only by their share and by their messages.
    long delayNanos =
        remainingNanos
            + (work.isBackground()
                ? backgroundNanos
                : Math.min(backgroundNanos, (remainingNanos + work.coreNanos()) / 3));
    return (double) (delayNanos + work.coreNanos()) * Math.exp(getLogSlowness(now))
        + STALL_WEIGHT * getStallNanos(now);
  }

  /** Records that the node starts on {@code work} when it has finished earlier foreground work. */
  void enqueueWork(ReplicaLoads.Work work, long now) {
    if (!work.isBackground()) {
      queuedNanos = getQueuedNanos(now) + work.coreNanos();
      enqueueNanos = now;
    }
    addWork(work, 1);
  }

  /** Takes the time that a query lost on this node beyond what data skew explains; often 0. */
  void recordStall(long nanos, long now) {
    double previous = getStallNanos(now);
    stallNanos =
        previous + STALL_GAIN * ((double) Math.clamp(nanos, 0, MAX_STALL_SAMPLE_NANOS) - previous);
    stallSampleNanos = now;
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

  private long getQueuedNanos(long now) {
    long drainedNanos = (long) (DRAIN_RATE * (double) Math.max(0, now - enqueueNanos));
    return Math.min(Math.max(0, queuedNanos - drainedNanos), foregroundNanos);
  }

  private double getStallNanos(long now) {
    return applyDecay(stallNanos, now - stallSampleNanos);
  }

  private double getLogSlowness(long now) {
    return applyDecay(logSlowness, now - sampleNanos);
  }

  private static double applyDecay(double value, long ageNanos) {
    return value == 0 ? 0 : value * Math.exp((double) -ageNanos / SLOWNESS_DECAY_NANOS);
  }
}
