package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one running query has revealed about its data. It overrides the statistics for that query
 * only.
 */
public final class EstimateCorrections {
  /** A column of a table. */
  public record TableColumn(long tableId, int ordinal) {}

  /**
   * A lower bound on the rows of the relation that consists of some scans, each of which is named
   * by one of its columns.
   */
  private record MinRowCount(Set<Column> scanColumns, double rowCount) {}

  private final Map<TableColumn, Double> distinctCounts = new HashMap<>();
  private final Map<TableColumn, Map<Optional<Object>, Double>> frequencies = new HashMap<>();
  private final List<MinRowCount> rowCounts = new ArrayList<>();

  public void raiseDistinctCount(TableColumn column, double distinctCount) {
    distinctCounts.merge(column, distinctCount, Math::max);
  }

  /** {@code value} is null for NULL. */
  public void raiseFrequency(TableColumn column, @Nullable Object value, double fraction) {
    frequencies
        .computeIfAbsent(column, _ -> new LinkedHashMap<>())
        .merge(Optional.ofNullable(value), fraction, Math::max);
  }

  public void raiseRowCount(Set<Column> scanColumns, double rowCount) {
    rowCounts.add(new MinRowCount(scanColumns, rowCount));
  }

  public boolean hasRowCounts() {
    return !rowCounts.isEmpty();
  }

  /** Returns the estimate for a filtered scan or a join over exactly {@code scans}. */
  public RelationEstimate correctRelation(RelationEstimate estimate, Set<Scan> scans) {
    double rowCount =
        rowCounts.stream()
            .filter(
                bound ->
                    scans.stream()
                            .allMatch(
                                scan -> !Collections.disjoint(scan.columns(), bound.scanColumns()))
                        && bound.scanColumns().stream()
                            .allMatch(
                                column ->
                                    scans.stream()
                                        .anyMatch(scan -> scan.columns().contains(column))))
            .mapToDouble(MinRowCount::rowCount)
            .max()
            .orElse(0);
    if (rowCount <= estimate.rowCount()) {
      return estimate;
    }
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    estimate
        .columns()
        .forEach(
            (column, values) ->
                columns.put(column, scaleValues(values, estimate.rowCount(), rowCount)));
    return new RelationEstimate(rowCount, columns);
  }

  /**
   * More rows have more values, up to those of the table column, unless the table itself has
   * outgrown its statistics.
   */
  private static ColumnEstimate scaleValues(
      ColumnEstimate values, double rowCount, double newRowCount) {
    ColumnStatistics statistics = values.statistics();
    double limit =
        statistics == null || statistics.distinctCount() > values.tableRowCount() / 2
            ? newRowCount
            : statistics.distinctCount();
    double distinctCount =
        Math.max(
            values.distinctCount(),
            Math.min(limit, values.distinctCount() * newRowCount / rowCount));
    return (values.isSkewed() ? values : values.withMaxFrequency(1 / distinctCount))
        .withDistinctCount(distinctCount);
  }

  /**
   * Returns the estimate for {@code column} over its whole table, which has {@code rowCount} rows.
   */
  ColumnEstimate correctColumn(TableColumn column, ColumnEstimate estimate, double rowCount) {
    if (!distinctCounts.containsKey(column) && !frequencies.containsKey(column)) {
      return estimate;
    }
    ColumnStatistics known =
        Objects.requireNonNullElse(
            estimate.statistics(),
            new ColumnStatistics(0, 0, estimate.byteCount(), List.of(), List.of(), false));
    double distinctCount =
        Math.max(
            estimate.distinctCount(), Math.min(rowCount, distinctCounts.getOrDefault(column, 0.0)));
    Map<Optional<Object>, Double> fractions = new LinkedHashMap<>();
    // Statistics that are wrong about the number of values are wrong about their frequencies too.
    if (distinctCount == estimate.distinctCount()) {
      known
          .frequentValues()
          .forEach(value -> fractions.put(Optional.of(value.value()), value.fraction()));
    }
    frequencies
        .getOrDefault(column, Map.of())
        .forEach((value, fraction) -> fractions.merge(value, fraction, Math::max));
    double nullFraction =
        Math.max(estimate.nullFraction(), fractions.getOrDefault(Optional.empty(), 0.0));
    List<ColumnStatistics.FrequentValue> values =
        fractions.entrySet().stream()
            .flatMap(
                entry ->
                    entry.getKey().stream()
                        .map(value -> new ColumnStatistics.FrequentValue(value, entry.getValue())))
            .sorted(Comparator.comparingDouble(ColumnStatistics.FrequentValue::fraction).reversed())
            .toList();
    return new ColumnEstimate(
        distinctCount,
        nullFraction,
        estimate.byteCount(),
        Math.max(1 / distinctCount, values.isEmpty() ? 0 : values.getFirst().fraction()),
        estimate.minimum(),
        estimate.maximum(),
        new ColumnStatistics(
            distinctCount,
            nullFraction,
            known.averageByteCount(),
            known.histogramBounds(),
            values,
            known.isClustered(),
            known.sample()),
        rowCount,
        estimate.blockFraction(),
        estimate.isAscending());
  }
}
