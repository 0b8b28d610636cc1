package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads equi-depth histograms. A <em>position</em> is a numeric, date or timestamp value as a
 * double.
 */
final class Histogram {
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
