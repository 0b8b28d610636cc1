package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The estimated values of one column of a relation.
 *
 * @param maxFrequency the fraction of rows that hold the most frequent non-NULL value
 * @param minimum the inclusive lower bound that filters have established, as a {@link Histogram}
 *     position
 * @param maximum the exclusive upper bound
 * @param statistics those of the table column that supplies the values
 * @param tableRowCount the size of that table, or 0. Columns of one table have no more combinations
 *     than it has rows
 * @param blockFraction for a clustered column, the fraction of the table's blocks that filters on
 *     clustered columns have left
 * @param isAscending whether new rows are expected to exceed the maximum of {@code statistics}, as
 *     times and serial keys do
 */
public record ColumnEstimate(
    double distinctCount,
    double nullFraction,
    double byteCount,
    double maxFrequency,
    double minimum,
    double maximum,
    @Nullable ColumnStatistics statistics,
    double tableRowCount,
    double blockFraction,
    boolean isAscending) {
  /** How many times the mean frequency the most frequent value of a skewed column has. */
  private static final double MIN_SKEW = 50;

  private static final double MIN_ROWS_PER_RECURRING_VALUE = 100;
  private static final double MAX_DICTIONARY_SIZE = 64;
  private static final int GROUP_SIZE_BUCKET_COUNT = 20;

  /** Two standard errors of the sketch that counts distinct values. */
  private static final double DISTINCT_COUNT_TOLERANCE = 0.065;

  static ColumnEstimate createUniform(SqlType type, double distinctCount) {
    double count =
        Math.max(1, type.kind() == TypeKind.BOOLEAN ? Math.min(2, distinctCount) : distinctCount);
    return new ColumnEstimate(
        count,
        0,
        getDefaultByteCount(type),
        1 / count,
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY,
        null,
        0,
        1,
        false);
  }

  static ColumnEstimate createBoolean(double trueFraction) {
    return createFromStatistics(
        SqlType.BOOLEAN,
        new ColumnStatistics(
            2,
            0,
            1,
            List.of(),
            List.of(new ColumnStatistics.FrequentValue(true, trueFraction)),
            false),
        0);
  }

  /**
   * Returns the row counts of groups. They follow Zipf's law if the keys are skewed, and else a
   * geometric distribution.
   */
  static ColumnEstimate createGroupSizes(double meanSize, double groupCount, boolean isSkewed) {
    List<Object> bounds =
        IntStream.rangeClosed(0, GROUP_SIZE_BUCKET_COUNT)
            .mapToDouble(
                bucket ->
                    Math.max(1 - (double) bucket / GROUP_SIZE_BUCKET_COUNT, 1 / (1 + groupCount)))
            .map(
                largerFraction ->
                    isSkewed
                        ? meanSize / Math.log(Math.E + groupCount) / largerFraction
                        : 1 - (meanSize - 1) * Math.log(largerFraction))
            .<Object>mapToObj(size -> Math.max(1, Math.round(size)))
            .toList();
    // A size that a query asks for is usually among the frequent ones, up to the ninth decile.
    double frequentSizeCount = (double) (Long) bounds.get(GROUP_SIZE_BUCKET_COUNT * 9 / 10);
    return createFromStatistics(
            SqlType.BIGINT,
            new ColumnStatistics(
                Math.min(groupCount, 1 + frequentSizeCount),
                0,
                Long.BYTES,
                bounds,
                List.of(),
                false),
            0)
        .withByteCount(getDefaultByteCount(SqlType.BIGINT));
  }

  static ColumnEstimate createFromStatistics(
      SqlType type, ColumnStatistics statistics, double tableRowCount) {
    double count = Math.max(1, statistics.distinctCount());
    double maxFrequency = 1 / count;
    for (ColumnStatistics.FrequentValue value : statistics.frequentValues()) {
      maxFrequency = Math.max(maxFrequency, value.fraction());
    }
    double byteCount = estimateByteCount(type, statistics);
    return new ColumnEstimate(
        count,
        statistics.nullFraction(),
        byteCount,
        maxFrequency,
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY,
        statistics,
        tableRowCount,
        1,
        statistics.isClustered()
            || type.kind() == TypeKind.DATE
            || type.kind() == TypeKind.TIMESTAMP
            || type.kind() == TypeKind.TIMESTAMPTZ
            || (type.isInteger() && tableRowCount > 0 && count > tableRowCount / 2));
  }

  /**
   * Returns the bytes of one value in an exchange, which bit-packs integers and keeps small
   * dictionaries.
   */
  private static double estimateByteCount(SqlType type, ColumnStatistics statistics) {
    if (type.getPhysicalType() == PhysicalType.TEXT
        || type.getPhysicalType() == PhysicalType.BINARY) {
      return statistics.distinctCount() <= MAX_DICTIONARY_SIZE
          ? 2
          : statistics.averageByteCount() + 1;
    }
    List<Object> bounds = statistics.histogramBounds();
    if (!bounds.isEmpty()
        && bounds.getFirst() instanceof Long minimum
        && bounds.getLast() instanceof Long maximum) {
      return Math.max(1, (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum)) / 8.0);
    }
    return getDefaultByteCount(type);
  }

  private static double getDefaultByteCount(SqlType type) {
    return switch (type.getPhysicalType()) {
      case LONG -> type.kind() == TypeKind.BOOLEAN ? 1 : 3;
      case NUMERIC -> 4;
      case DOUBLE -> 8;
      case TEXT, INTERVAL, OBJECT, BINARY -> 20;
    };
  }

  /**
   * Returns the values that hold at least {@code minFraction} of the rows, as far as the table's
   * statistics tell.
   */
  public List<ColumnStatistics.FrequentValue> getFrequentValues(double minFraction) {
    return statistics == null || maxFrequency < minFraction
        ? List.of()
        : statistics.frequentValues().stream()
            .filter(value -> value.fraction() >= minFraction)
            .toList();
  }

  /**
   * Returns the distance between the least and the greatest position; not finite if it is unknown.
   */
  public double getSpan() {
    List<Object> bounds = statistics == null ? List.of() : statistics.histogramBounds();
    return bounds.isEmpty()
        ? maximum - minimum
        : Histogram.estimateGreatestPosition(this) - getLeastPosition();
  }

  double getLeastPosition() {
    return statistics == null || statistics.histogramBounds().isEmpty()
        ? minimum
        : Math.max(minimum, Histogram.getPosition(statistics.histogramBounds().getFirst()));
  }

  /** Returns whether one value is far more frequent than the mean. */
  boolean isSkewed() {
    return maxFrequency * distinctCount > MIN_SKEW;
  }

  /**
   * Returns whether the values come from a table column that is skewed, so that a subset has the
   * frequent ones.
   */
  boolean hasSkewedSource() {
    return statistics != null
        && !statistics.frequentValues().isEmpty()
        && statistics.frequentValues().getFirst().fraction() * statistics.distinctCount()
            > MIN_SKEW;
  }

  /**
   * Returns whether the table has so many rows per value that a value is expected in every period.
   */
  boolean hasRecurringValues() {
    return statistics != null
        && tableRowCount >= MIN_ROWS_PER_RECURRING_VALUE * statistics.distinctCount();
  }

  /** Returns whether filters have removed most of the values that the table column has. */
  public boolean isMostlyFiltered() {
    return statistics != null && distinctCount < statistics.distinctCount() / 2;
  }

  /**
   * Returns the fraction of the table's rows that repeat a value of another row, as far as the
   * statistics prove it.
   */
  public double getRepeatedFraction() {
    return statistics == null || tableRowCount == 0
        ? 0
        : Math.max(
            0,
            1
                - statistics.nullFraction()
                - statistics.distinctCount() / tableRowCount
                - DISTINCT_COUNT_TOLERANCE);
  }

  public boolean isClustered() {
    return statistics != null && statistics.isClustered();
  }

  ColumnEstimate withDistinctCount(double newCount) {
    double count = Math.max(1, newCount);
    return count == distinctCount
        ? this
        : new ColumnEstimate(
            count,
            nullFraction,
            byteCount,
            Math.max(maxFrequency, 1 / count),
            minimum,
            maximum,
            statistics,
            tableRowCount,
            blockFraction,
            isAscending);
  }

  ColumnEstimate withByteCount(double newCount) {
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        newCount,
        maxFrequency,
        minimum,
        maximum,
        statistics,
        tableRowCount,
        blockFraction,
        isAscending);
  }

  ColumnEstimate withNullFraction(double newFraction) {
    return new ColumnEstimate(
        distinctCount,
        newFraction,
        byteCount,
        maxFrequency,
        minimum,
        maximum,
        statistics,
        tableRowCount,
        blockFraction,
        isAscending);
  }

  ColumnEstimate withMaxFrequency(double newFrequency) {
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        byteCount,
        newFrequency,
        minimum,
        maximum,
        statistics,
        tableRowCount,
        blockFraction,
        isAscending);
  }

  /** The column must have statistics. */
  ColumnEstimate withFrequentValue(ColumnStatistics.FrequentValue value) {
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        byteCount,
        Math.max(maxFrequency, value.fraction()),
        minimum,
        maximum,
        Objects.requireNonNull(statistics).withFrequentValue(value),
        tableRowCount,
        blockFraction,
        isAscending);
  }

  ColumnEstimate withBounds(double newMinimum, double newMaximum) {
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        byteCount,
        maxFrequency,
        newMinimum,
        newMaximum,
        statistics,
        tableRowCount,
        blockFraction,
        isAscending);
  }

  ColumnEstimate withBlockFraction(double newFraction) {
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        byteCount,
        maxFrequency,
        minimum,
        maximum,
        statistics,
        tableRowCount,
        newFraction,
        isAscending);
  }
}
