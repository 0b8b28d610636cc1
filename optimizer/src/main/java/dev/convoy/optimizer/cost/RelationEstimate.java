package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The estimated size of a relation. {@code columns} has exactly its output columns. {@code isTable}
 * says that it is a whole table, so that the samples of its columns describe it.
 *
 * @param newRows of a whole table, the part that was written after its analysis, if that is known
 */
public record RelationEstimate(
    double rowCount,
    Map<Column, ColumnEstimate> columns,
    boolean isTable,
    @Nullable RelationEstimate newRows) {
  /** Keeps products of many estimates finite. */
  private static final double MAX_ROW_COUNT = 1e24;

  private static final double INDEPENDENT_VALUE_COUNT = 10;

  /** An exchange packs a run of equal values into a few bits. */
  private static final double CONSTANT_BYTE_COUNT = 0.25;

  public RelationEstimate {
    rowCount = Double.isNaN(rowCount) ? 1 : Math.clamp(rowCount, 1, MAX_ROW_COUNT);
  }

  public RelationEstimate(double rowCount, Map<Column, ColumnEstimate> columns) {
    this(rowCount, columns, false, null);
  }

  public boolean containsColumn(Column column) {
    return columns.containsKey(column);
  }

  public RelationEstimate selectColumns(Predicate<Column> isSelected) {
    if (columns.keySet().stream().allMatch(isSelected)) {
      return this;
    }
    Map<Column, ColumnEstimate> selected = new LinkedHashMap<>(columns);
    selected.keySet().removeIf(isSelected.negate());
    return new RelationEstimate(rowCount, selected);
  }

  public ColumnEstimate getColumn(Column column) {
    ColumnEstimate estimate = columns.get(column);
    return estimate == null ? ColumnEstimate.createUniform(column.type(), rowCount) : estimate;
  }

  /** Returns the estimate for the values of {@code expression} over this relation. */
  public ColumnEstimate estimateExpression(Expression expression) {
    if (expression instanceof Column column) {
      return getColumn(column);
    }
    if (expression instanceof Constant || expression instanceof Parameter) {
      return ColumnEstimate.createUniform(expression.type(), 1).withByteCount(CONSTANT_BYTE_COUNT);
    }
    if (Expressions.isVolatile(expression)) {
      return ColumnEstimate.createUniform(expression.type(), rowCount);
    }
    Set<Column> inputs = Expressions.getColumns(expression);
    ColumnEstimate result =
        ColumnEstimate.createUniform(
            expression.type(),
            Math.min(getDistinctCount(inputs), ValueCounts.estimateMaxCount(expression, this)));
    return result.withMaxFrequency(Math.max(result.maxFrequency(), getMaxFrequency(inputs)));
  }

  /**
   * Returns the rows with one of {@code keyCount} values of {@code key}. The values come from other
   * rows, so frequent ones are more likely.
   */
  public RelationEstimate selectKeys(Column key, double keyCount) {
    ColumnEstimate column = getColumn(key);
    double keyFraction = 1 / column.distinctCount();
    for (ColumnStatistics.FrequentValue frequent :
        column.getFrequentValues(1 / column.distinctCount())) {
      keyFraction += frequent.fraction() * frequent.fraction();
    }
    RelationEstimate sample = withRowCount(rowCount * Math.min(1, keyCount * keyFraction));
    Map<Column, ColumnEstimate> selected = new LinkedHashMap<>(sample.columns());
    selected.computeIfPresent(
        key,
        (_, sampled) -> sampled.withDistinctCount(Math.min(keyCount, sampled.distinctCount())));
    return new RelationEstimate(sample.rowCount(), selected);
  }

  public double getRowByteCount() {
    double byteCount = 0;
    for (ColumnEstimate column : columns.values()) {
      byteCount += column.byteCount();
    }
    return byteCount;
  }

  /** Returns the number of distinct combinations of {@code keys}. */
  public double getDistinctCount(Collection<Column> keys) {
    double product = 1;
    for (Column key : keys) {
      product = Math.min(product * getColumn(key).distinctCount(), rowCount);
    }
    return product;
  }

  /**
   * Returns the number of groups that GROUP BY {@code keys} forms, summed over {@code
   * partitionCount} random partitions.
   */
  public double getGroupCount(Collection<Column> keys, int partitionCount) {

    double maximum =
        keys.stream().mapToDouble(key -> getColumn(key).distinctCount()).max().orElse(1);
    double combinationCount = countCombinations(countCombinationsPerTable(keys));
    boolean isSkewed = keys.stream().anyMatch(key -> getColumn(key).isSkewed());
    double groupCount =
        Math.min(
            rowCount, Math.max(maximum, countDistinctDraws(combinationCount, rowCount, isSkewed)));
    return partitionCount * countSampledValues(groupCount, 1.0 / partitionCount, isSkewed);
  }

  /**
   * Returns the fraction of rows that hold the most frequent combination of {@code keys}, NULL
   * included.
   */
  public double getMaxFrequency(Collection<Column> keys) {
    double frequency = 1;
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      frequency *= Math.max(column.maxFrequency(), column.nullFraction());
    }
    return Math.max(frequency, 1 / rowCount);
  }

  /**
   * Returns the values of {@code key}, NULL included, that hold at least {@code minFraction} of the
   * rows, the most frequent one first.
   */
  public List<Constant> getFrequentKeys(Column key, double minFraction) {
    ColumnEstimate column = getColumn(key);
    return Stream.concat(
            column.getFrequentValues(minFraction).stream()
                .map(value -> new Constant(key.type(), value.value())),
            Stream.of(new Constant(key.type(), null))
                .filter(_ -> column.nullFraction() >= minFraction))
        .toList();
  }

  /**
   * Returns {@code newRowCount} of these rows, among which no value of {@code keys} is far more
   * frequent than the mean.
   */
  public RelationEstimate removeFrequentKeys(List<Column> keys, double newRowCount) {
    Map<Column, ColumnEstimate> remaining =
        new LinkedHashMap<>(withRowCount(newRowCount).columns());
    for (Column key : keys) {
      remaining.computeIfPresent(
          key,
          (_, column) ->
              (column.isSkewed() ? column.withMaxFrequency(1 / column.distinctCount()) : column)
                  .withNullFraction(0));
    }
    return new RelationEstimate(newRowCount, remaining);
  }

  /**
   * Returns the estimate for a random sample, or a repetition, of this relation with {@code
   * newRowCount} rows.
   */
  public RelationEstimate withRowCount(double newRowCount) {
    if (newRowCount >= rowCount) {
      return newRowCount == rowCount ? this : new RelationEstimate(newRowCount, columns);
    }
    Map<Column, ColumnEstimate> sampled = new LinkedHashMap<>();
    columns.forEach(
        (column, estimate) ->
            sampled.put(
                column,
                estimate.withDistinctCount(
                    countSampledValues(
                        estimate.distinctCount(), newRowCount / rowCount, estimate.isSkewed()))));
    return new RelationEstimate(newRowCount, sampled);
  }

  /**
   * Returns how many of this relation's {@code valueCount} values occur in a random {@code
   * fraction} of its rows.
   */
  private double countSampledValues(double valueCount, double fraction, boolean isSkewed) {
    if (valueCount == 0 || fraction == 0) {
      return 0;
    }
    double survivorCount =
        isSkewed
            ? valueCount
                * countDistinctDraws(valueCount, rowCount * fraction, true)
                / countDistinctDraws(valueCount, rowCount, true)
            : valueCount * (1 - Math.pow(1 - fraction, rowCount / valueCount));
    return Math.min(survivorCount, rowCount * fraction);
  }

  /**
   * Returns the expected number of distinct values in {@code drawCount} draws from {@code
   * valueCount}: uniform ones, or with frequencies that follow Zipf's law.
   */
  private static double countDistinctDraws(double valueCount, double drawCount, boolean isSkewed) {
    if (!isSkewed) {
      return valueCount * -Math.expm1(-drawCount / valueCount);
    }
    double topCount = drawCount / Math.log(Math.E + valueCount);
    return topCount * Math.log1p(valueCount / topCount);
  }

  /**
   * Returns the combinations of the {@code keys} from each table. A table is recognized by its
   * size.
   */
  private List<Double> countCombinationsPerTable(Collection<Column> keys) {
    Map<Double, List<Double>> countsByTable = new HashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      countsByTable
          .computeIfAbsent(
              column.tableRowCount() > 0 ? column.tableRowCount() : MAX_ROW_COUNT,
              _ -> new ArrayList<>())
          .add(column.distinctCount());
    }
    List<Double> counts = new ArrayList<>();
    countsByTable.forEach(
        (tableRowCount, tableCounts) ->
            counts.add(Math.min(tableRowCount, countCombinations(tableCounts))));
    return counts;
  }

  /** Keys that are grouped together are usually correlated, unless they have few values. */
  private static double countCombinations(List<Double> counts) {
    counts.sort(Comparator.reverseOrder());
    double product = counts.isEmpty() ? 1 : counts.getFirst();
    for (int index = 1; index < counts.size(); index++) {
      double count = counts.get(index);
      product =
          Math.min(
              MAX_ROW_COUNT,
              product * Math.max(Math.min(count, INDEPENDENT_VALUE_COUNT), Math.sqrt(count)));
    }
    return product;
  }
}
