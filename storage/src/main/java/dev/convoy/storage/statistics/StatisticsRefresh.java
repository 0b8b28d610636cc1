package dev.convoy.storage.statistics;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.ColumnStatistics.FrequentValue;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.TableStatistics.Analysis;
import dev.convoy.plan.catalog.TableStatistics.NewRows;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds the statistics of a table's {@link NewRows} to those of its last analysis.
 *
 * @param published has an analysis, and the same columns as {@code newRows}
 * @param changedRowCount the rows inserted or deleted since that analysis
 */
public record StatisticsRefresh(TableStatistics published, NewRows newRows, long changedRowCount) {
  /** The changes must grow by this factor between refreshes, so these are logarithmically few. */
  private static final int CHANGE_GROWTH_FACTOR = 4;

  /** A value with fewer rows makes no plan slow. */
  private static final double MIN_VALUE_ROW_COUNT = 2048;

  /** Frequencies below this one vary too much between samples to justify a refresh. */
  private static final double MIN_SIGNIFICANT_FRACTION = 0.005;

  private static final double MIN_SIGNIFICANT_ERROR = 4;
  private static final double MIN_CORRECTED_ERROR = 2;

  /** Returns whether the refresh is worth sending to all nodes, which then discard their plans. */
  public boolean isSignificant() {
    Analysis analysis = requireNonNull(published.analysis());
    if (changedRowCount >= CHANGE_GROWTH_FACTOR * analysis.changedRowCount()) {
      return true;
    }
    // It is empty if the limit on the size of statistics has removed it.
    List<ColumnStatistics> known = analysis.newRows().columns();
    return IntStream.range(0, known.size())
        .anyMatch(
            ordinal ->
                hasNewFrequentValue(known.get(ordinal), newRows.columns().get(ordinal))
                    || hasNewRange(known.get(ordinal), newRows.columns().get(ordinal)));
  }

  private boolean hasNewFrequentValue(ColumnStatistics known, ColumnStatistics column) {
    return column.frequentValues().stream()
        .anyMatch(
            frequent ->
                frequent.fraction() >= MIN_SIGNIFICANT_FRACTION
                    && frequent.fraction() * newRows.rowCount() >= MIN_VALUE_ROW_COUNT
                    && frequent.fraction()
                        > MIN_SIGNIFICANT_ERROR * estimateMaxFraction(known, frequent.value()));
  }

  /** A value may have just missed a list of frequent values that is full. */
  private static double estimateMaxFraction(ColumnStatistics column, Object value) {
    List<FrequentValue> listed = column.frequentValues();
    return Math.max(
        column.estimateFraction(value),
        listed.size() < TableSummary.MAX_FREQUENT_VALUE_COUNT ? 0 : listed.getLast().fraction());
  }

  /** Returns whether most values of {@code column} lie outside the range of {@code known}. */
  private static boolean hasNewRange(ColumnStatistics known, ColumnStatistics column) {
    List<Object> bounds = column.histogramBounds();
    List<Object> knownBounds = known.histogramBounds();
    return !knownBounds.isEmpty()
        && !bounds.isEmpty()
        && bounds.get(bounds.size() / 2) instanceof Number median
        && knownBounds.getFirst() instanceof Number minimum
        && knownBounds.getLast() instanceof Number maximum
        && (median.doubleValue() < minimum.doubleValue()
            || median.doubleValue() > maximum.doubleValue());
  }

  /** Returns the refreshed statistics of the table, which now has {@code rowCount} rows. */
  public TableStatistics createStatistics(double rowCount) {
    Analysis analysis = requireNonNull(published.analysis());
    return new TableStatistics(
        rowCount,
        IntStream.range(0, published.columns().size())
            .mapToObj(
                ordinal ->
                    raiseEstimates(
                        published.columns().get(ordinal), newRows.columns().get(ordinal), rowCount))
            .toList(),
        new Analysis(analysis.rowCount(), analysis.nextSegmentIds(), changedRowCount, newRows));
  }

  /** The table has at least the values of its new rows, and each at least as often. */
  private ColumnStatistics raiseEstimates(
      ColumnStatistics analyzed, ColumnStatistics column, double rowCount) {
    ColumnStatistics raised =
        analyzed.withDistinctCount(Math.max(analyzed.distinctCount(), column.distinctCount()));
    for (FrequentValue frequent : column.frequentValues()) {
      double valueRowCount = frequent.fraction() * newRows.rowCount();
      double fraction = Math.min(1, valueRowCount / rowCount);
      if (valueRowCount >= MIN_VALUE_ROW_COUNT
          && fraction > MIN_CORRECTED_ERROR * analyzed.estimateFraction(frequent.value())) {
        raised = raised.withFrequentValue(new FrequentValue(frequent.value(), fraction));
      }
    }
    return raised;
  }
}
