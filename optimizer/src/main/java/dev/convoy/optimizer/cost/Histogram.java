package dev.convoy.optimizer.cost;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.ColumnStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads equi-depth histograms. A <em>position</em> is a numeric, date or timestamp value as a
 * double.
 *
 * <p>Statistics lag behind the table, and queries ask for its newest rows. So the values of an
 * {@linkplain ColumnEstimate#isAscending ascending} column are assumed to continue above the
 * histogram's maximum, at the density of its last buckets.
 */
final class Histogram {
  /** The share of the buckets whose density is extrapolated. */
  private static final double TAIL_FRACTION = 0.1;

  private static final double MAX_EXTRAPOLATED_FRACTION = 0.25;

  /** The most that an open range is extrapolated by. */
  private static final double MAX_OPEN_FRACTION = 0.02;

  /** An upper bound this many times the histogram's span above it stands for no bound. */
  private static final double MAX_EXTRAPOLATED_SPANS = 30;

  /**
   * An open range, or one outside the histogram, has at least this fraction of the table or {@link
   * #UNSEEN_ROW_COUNT} rows, whichever is less. That excludes plans that suit only a few rows.
   */
  private static final double UNSEEN_FRACTION = 0.01;

  private static final double UNSEEN_ROW_COUNT = 10_000;

  private Histogram() {}

  /** Returns the position of a boxed value, or NaN if its type has none. */
  static double getPosition(@Nullable Object value) {
    return value instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  /**
   * Returns the position just above {@code value}, so that an inclusive bound becomes an exclusive
   * one.
   */
  static double getNextPosition(@Nullable Object value) {
    return value instanceof Long integer ? integer + 1.0 : Math.nextUp(getPosition(value));
  }

  /**
   * Returns the fraction of the non-NULL values in [{@code minimum}, {@code maximum}), or NaN if it
   * is unknown.
   */
  static double getFraction(@Nullable ColumnStatistics statistics, double minimum, double maximum) {
    if (statistics == null || statistics.histogramBounds().size() < 2) {
      return Double.NaN;
    }
    List<Object> bounds = statistics.histogramBounds();
    return Math.max(0, getFractionBelow(bounds, maximum) - getFractionBelow(bounds, minimum));
  }

  /**
   * As {@link #getFraction} for the bounds of {@code column}, plus the rows that its statistics may
   * not have seen. The result can exceed 1.
   */
  static double estimateFraction(ColumnEstimate column) {
    ColumnStatistics statistics = column.statistics();
    double seenFraction = getFraction(statistics, column.minimum(), column.maximum());
    boolean isBounded = Double.isFinite(column.minimum()) || Double.isFinite(column.maximum());
    if (statistics == null || !isBounded || !canExtrapolate(column, statistics)) {
      return seenFraction;
    }
    List<Object> bounds = statistics.histogramBounds();
    double start = Math.max(column.minimum(), getNextPosition(bounds.getLast()));
    return seenFraction
        + Math.clamp(
            (extrapolateEnd(column, bounds) - start) * getTailDensity(bounds),
            column.maximum() <= getPosition(bounds.getFirst()) ? getUnseenFraction(column) : 0,
            MAX_EXTRAPOLATED_FRACTION);
  }

  /** Returns the greatest position within the bounds of {@code column}, which has a histogram. */
  static double estimateGreatestPosition(ColumnEstimate column) {
    ColumnStatistics statistics = requireNonNull(column.statistics());
    List<Object> bounds = statistics.histogramBounds();
    return Double.isFinite(column.minimum()) && canExtrapolate(column, statistics)
        ? extrapolateEnd(column, bounds)
        : Math.min(column.maximum(), getPosition(bounds.getLast()));
  }

  /** Returns whether {@code value} is one that an ascending column has not reached yet. */
  static boolean isUnseen(ColumnEstimate column, Object value) {
    ColumnStatistics statistics = column.statistics();
    return statistics != null
        && canExtrapolate(column, statistics)
        && getPosition(value) > getPosition(statistics.histogramBounds().getLast());
  }

  private static boolean canExtrapolate(ColumnEstimate column, ColumnStatistics statistics) {
    List<Object> bounds = statistics.histogramBounds();
    return column.isAscending()
        && column.minimum() < column.maximum()
        && bounds.size() >= 2
        && Double.isFinite(getTailDensity(bounds))
        && getTailDensity(bounds) > 0;
  }

  /**
   * Returns the position at which the rows within the bounds of {@code column} are assumed to end.
   * An open range that starts above the histogram is as long as its distance from it.
   */
  private static double extrapolateEnd(ColumnEstimate column, List<Object> bounds) {
    double end = getNextPosition(bounds.getLast());
    double start = Math.max(column.minimum(), end);
    double span = end - getPosition(bounds.getFirst());
    if (column.maximum() - start <= MAX_EXTRAPOLATED_SPANS * span) {
      return column.maximum();
    }
    double density = getTailDensity(bounds);
    return start
        + Math.clamp(start - end, getUnseenFraction(column) / density, MAX_OPEN_FRACTION / density);
  }

  private static double getUnseenFraction(ColumnEstimate column) {
    return Math.min(UNSEEN_FRACTION, UNSEEN_ROW_COUNT / column.tableRowCount());
  }

  /** Returns the fraction of the values in one unit of position, in the last buckets. */
  private static double getTailDensity(List<Object> bounds) {
    int bucketCount = bounds.size() - 1;
    int tailCount = (int) Math.ceil(TAIL_FRACTION * bucketCount);
    double length =
        getNextPosition(bounds.getLast()) - getPosition(bounds.get(bucketCount - tailCount));
    return (double) tailCount / bucketCount / length;
  }

  private static double getFractionBelow(List<Object> bounds, double position) {
    int bucketCount = bounds.size() - 1;
    double start = getPosition(bounds.getFirst());
    if (Double.isNaN(start)) {
      return Double.NaN;
    }
    if (position <= start) {
      return 0;
    }
    for (int bucket = 1; bucket <= bucketCount; bucket++) {
      double end =
          bucket == bucketCount
              ? getNextPosition(bounds.get(bucket))
              : getPosition(bounds.get(bucket));
      if (position <= end) {
        return (bucket - 1 + (position - start) / (end - start)) / bucketCount;
      }
      start = end;
    }
    return 1;
  }
}
