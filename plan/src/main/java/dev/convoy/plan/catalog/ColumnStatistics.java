package dev.convoy.plan.catalog;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates for one column. Values are boxed.
 *
 * @param histogramBounds ascending bounds of buckets with equal row counts, from the minimum to the
 *     maximum; may be empty
 * @param isClustered whether block ranges of this column are narrow, so that a range filter skips
 *     most blocks
 * @param sample an encoded batch of this column in randomly chosen rows, the same rows for all
 *     columns; may be empty
 */
@Tag("ColumnStatistics")
public record ColumnStatistics(
    double distinctCount,
    double nullFraction,
    double averageByteCount,
    List<Object> histogramBounds,
    List<FrequentValue> frequentValues,
    boolean isClustered,
    byte[] sample) {
  public ColumnStatistics(
      double distinctCount,
      double nullFraction,
      double averageByteCount,
      List<Object> histogramBounds,
      List<FrequentValue> frequentValues,
      boolean isClustered) {
    this(
        distinctCount,
        nullFraction,
        averageByteCount,
        histogramBounds,
        frequentValues,
        isClustered,
        new byte[0]);
  }

  /** Returns the fraction of the rows that hold {@code value}, which is not NULL. */
  public double estimateFraction(Object value) {
    double remainingFraction = 1 - nullFraction;
    for (FrequentValue frequent : frequentValues) {
      if (frequent.hasValue(value)) {
        return frequent.fraction();
      }
      remainingFraction -= frequent.fraction();
    }
    return Math.max(0, remainingFraction) / Math.max(1, distinctCount - frequentValues.size());
  }

  public ColumnStatistics withDistinctCount(double count) {
    return new ColumnStatistics(
        count,
        nullFraction,
        averageByteCount,
        histogramBounds,
        frequentValues,
        isClustered,
        sample);
  }

  /** Adds {@code added} to the frequent values, or replaces its fraction. */
  public ColumnStatistics withFrequentValue(FrequentValue added) {
    List<FrequentValue> values =
        Stream.concat(
                frequentValues.stream().filter(listed -> !listed.hasValue(added.value())),
                Stream.of(added))
            .sorted(Comparator.comparingDouble(FrequentValue::fraction).reversed())
            .toList();
    return new ColumnStatistics(
        Math.max(distinctCount, values.size()),
        nullFraction,
        averageByteCount,
        histogramBounds,
        values,
        isClustered,
        sample);
  }

  /** A value and the fraction of all rows that hold it. */
  @Tag("FrequentValue")
  public record FrequentValue(Object value, double fraction) {
    public boolean hasValue(Object other) {
      return value.getClass() == other.getClass() && BoxedValues.compare(value, other) == 0;
    }
  }
}
