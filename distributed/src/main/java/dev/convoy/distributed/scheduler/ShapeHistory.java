package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.admission.CostClass;
import dev.convoy.distributed.admission.ExpectedCost;
import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.runtime.QueryPriority;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What recent queries of each shape took, and the class and priority that follow from it. The
 * planner's cost is too poor a guide for these (journal/decisions/execution/replica_choice.md). Not
 * thread-safe.
 */
final class ShapeHistory {
  // The data and its statistics change, so a plan is tried again after this time.
  static final long MISESTIMATE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int MAX_SHAPE_COUNT = 4096;
  // About the time of one check of the inputs.
  private static final double CACHED_ANSWER_NANOS = 200e3;
  private static final double SHAPE_GAIN = 0.25;
  private static final double MEAN_GAIN = 0.02;
  // Queries with at most this fraction of the mean CPU time are at most that fraction of the load,
  // so they delay the others little by overtaking them.
  private static final double MAX_LIGHT_RATIO = 0.4;
  // The boost falls to nothing at this fraction.
  private static final double MAX_BOOSTED_RATIO = 0.65;
  // Other queries lose at most this time multiplied by the load of the light ones.
  // A light query waits for those older than this, so it should cover their tail latency.
  private static final long MAX_BOOST_NANOS = TimeUnit.SECONDS.toNanos(1);
  // A query is overtaken for this many times its CPU time above the lower of the next two limits.
  private static final int HEAVY_DELAY_FACTOR = 12;
  private static final int MIN_HEAVY_RATIO = 8;
  private static final double MIN_HEAVY_NANOS = 250e6;
  private static final double MIN_COSTLY_NANOS = 100e6;
  // The planner's cost can be this many times too high.
  private static final int MAX_COST_ERROR = 20;
  // One node may need this many times the CPU time of the median node.
  private static final int MAX_CPU_ERROR = 4;
  // Further concurrent queries of an unmeasured shape start in the background.
  private static final int MAX_UNMEASURED_FOREGROUND_COUNT = 2;

  private final long longQueryNanos;
  private final long maxBacklogNanos;
  private final Map<QueryShape, Integer> outstandingCounts = new HashMap<>();
  private final LinkedHashMap<QueryShape, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  // Of the queries that are not long.
  private double meanCoreNanos;
  private long sampleCount;

  private static final class Entry {
    double coreNanos;
    double latencyNanos;
    @Nullable ExchangeObservation misestimate;
    long misestimateNanos;
  }

  /**
   * A costly shape counts as long while its outstanding queries need over {@code maxBacklogNanos}.
   */
  ShapeHistory(int coreCount, long maxBacklogNanos) {
    this.maxBacklogNanos = maxBacklogNanos;
    longQueryNanos = SchedulingConfig.getLongQueryNanos(coreCount);
  }

  /** {@code sign} is 1 for a query that arrives, and -1 for one that ends. */
  void addOutstanding(QueryShape shape, int sign) {
    outstandingCounts.merge(shape, sign, (count, _) -> count + sign == 0 ? null : count + sign);
  }

  CostClass classifyShape(QueryShape shape) {
    double coreNanos = getEntry(shape).coreNanos;
    if (coreNanos == 0) {
      return shape.getMinCostMillis() * 1e6 / MAX_COST_ERROR > (double) longQueryNanos
          ? CostClass.LONG
          : CostClass.UNMEASURED;
    }
    if (coreNanos > (double) longQueryNanos
        || (coreNanos >= MIN_COSTLY_NANOS
            && coreNanos * outstandingCounts.getOrDefault(shape, 0) > (double) maxBacklogNanos)) {
      return CostClass.LONG;
    }
    return coreNanos <= MAX_LIGHT_RATIO * meanCoreNanos ? CostClass.LIGHT : CostClass.STANDARD;
  }

  QueryPriority computePriority(QueryShape shape, long arrivalNanos) {
    long expectedNanos = (long) getEntry(shape).coreNanos;
    long maxExpectedNanos = MAX_CPU_ERROR * expectedNanos;
    return switch (classifyShape(shape)) {
      // Equally long queries run one after another, which frees their memory soonest.
      case LONG -> new QueryPriority(arrivalNanos, -maxExpectedNanos, 0, maxExpectedNanos);
      case UNMEASURED -> {
        long foregroundNanos =
            outstandingCounts.getOrDefault(shape, 0) > MAX_UNMEASURED_FOREGROUND_COUNT
                ? 0
                : longQueryNanos / 5;
        yield new QueryPriority(arrivalNanos, 0, foregroundNanos, (long) meanCoreNanos);
      }
      case LIGHT, STANDARD -> {
        double ratio = (double) expectedNanos / Math.max(1, meanCoreNanos);
        double fraction = (MAX_BOOSTED_RATIO - ratio) / (MAX_BOOSTED_RATIO - MAX_LIGHT_RATIO);
        double boostNanos = Math.pow(Math.clamp(fraction, 0, 1), 4) * (double) MAX_BOOST_NANOS;
        double excessNanos =
            Math.max(
                0,
                (double) expectedNanos
                    - Math.min(MIN_HEAVY_RATIO * meanCoreNanos, MIN_HEAVY_NANOS));
        // The margins are wide, because a query that falls behind on one slow node stalls all
        // others.
        yield new QueryPriority(
            arrivalNanos,
            (long) (boostNanos - HEAVY_DELAY_FACTOR * excessNanos),
            2 * longQueryNanos,
            Math.max(maxExpectedNanos, longQueryNanos));
      }
    };
  }

  ExpectedCost estimateCost(QueryShape shape) {
    double coreNanos = getEntry(shape).coreNanos;
    return new ExpectedCost(
        classifyShape(shape), (long) (coreNanos == 0 ? meanCoreNanos : coreNanos));
  }

  /** Returns 0 if no query of {@code shape} has completed. */
  long getTypicalLatencyNanos(QueryShape shape) {
    return (long) getEntry(shape).latencyNanos;
  }

  void recordUsage(QueryShape shape, QueryUsage usage) {
    Entry entry = getEntry(shape);
    double sample = (double) Math.max(1, usage.coreNanos());
    boolean isLong = usage.coreNanos() > longQueryNanos;
    if (usage.isComplete() || (isLong && sample > entry.coreNanos)) {
      entry.coreNanos = updateAverage(entry.coreNanos, sample);
    }
    if (usage.isComplete()) {
      entry.latencyNanos =
          updateAverage(entry.latencyNanos, (double) Math.max(1, usage.latencyNanos()));
      if (!isLong) {
        sampleCount++;
        meanCoreNanos += Math.max(MEAN_GAIN, 1.0 / (double) sampleCount) * (sample - meanCoreNanos);
      }
    }
  }

  void recordMisestimate(QueryShape shape, ExchangeObservation observation, long now) {
    Entry entry = getEntry(shape);
    entry.misestimate = observation;
    entry.misestimateNanos = now;
  }

  @Nullable ExchangeObservation findMisestimate(QueryShape shape, long now) {
    Entry entry = getEntry(shape);
    return now - entry.misestimateNanos < MISESTIMATE_NANOS ? entry.misestimate : null;
  }

  /** The average is geometric, so that one cold execution moves it little. */
  private static double updateAverage(double average, double sample) {
    return average == 0 ? sample : average * Math.pow(sample / average, SHAPE_GAIN);
  }

  private Entry getEntry(QueryShape shape) {
    if (entries.size() > MAX_SHAPE_COUNT) {
      entries.pollFirstEntry();
    }
    return entries.computeIfAbsent(
        shape,
        _ -> {
          Entry entry = new Entry();
          entry.coreNanos = shape.equals(QueryShape.CACHED_ANSWER) ? CACHED_ANSWER_NANOS : 0;
          return entry;
        });
  }
}
