package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.List;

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

  /** A value and the fraction of all rows that hold it. */
  @Tag("FrequentValue")
  public record FrequentValue(Object value, double fraction) {}
}
