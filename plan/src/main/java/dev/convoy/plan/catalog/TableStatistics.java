package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates for one table. {@code columns} is indexed by ordinal, or empty if nothing is known.
 *
 * @param analysis null if {@code columns} do not come from an analysis of this release
 */
public record TableStatistics(
    double rowCount, List<ColumnStatistics> columns, @Nullable Analysis analysis) {
  public static final TableStatistics UNKNOWN = new TableStatistics(1000, List.of());

  /**
   * The last analysis of the whole table, and what has been written since.
   *
   * @param rowCount the rows that it saw
   * @param nextSegmentIds by shard index, the first segment that it did not see
   * @param changedRowCount the rows inserted or deleted between it and {@code newRows}
   */
  @Tag("Analysis")
  public record Analysis(
      double rowCount, List<Long> nextSegmentIds, long changedRowCount, NewRows newRows) {
    public Analysis withNewRows(NewRows rows) {
      return new Analysis(rowCount, nextSegmentIds, changedRowCount, rows);
    }
  }

  /**
   * The statistics of the segments that were written after an analysis, and of the rows that are in
   * no segment yet. Compaction mixes older rows into them, so they are a subset of the table that
   * holds all new rows, and give lower bounds.
   */
  @Tag("NewRows")
  public record NewRows(double rowCount, List<ColumnStatistics> columns) {
    public static final NewRows NONE = new NewRows(0, List.of());
  }

  public TableStatistics(double rowCount, List<ColumnStatistics> columns) {
    this(rowCount, columns, null);
  }

  /**
   * Returns these statistics by stored ordinal, so that they outlast a change of the columns. A
   * dropped column repeats the first.
   */
  public TableStatistics expandToStoredColumns(ColumnHistory history) {
    return mapColumns(
        current ->
            IntStream.range(0, current.isEmpty() ? 0 : history.types().size())
                .mapToObj(
                    stored -> current.get(Math.max(0, history.storedOrdinals().indexOf(stored))))
                .toList());
  }

  /** The inverse of {@link #expandToStoredColumns}. It omits the columns that were added since. */
  public TableStatistics selectCurrentColumns(ColumnHistory history) {
    return mapColumns(
        expanded ->
            history.storedOrdinals().stream()
                .filter(stored -> stored < expanded.size())
                .map(expanded::get)
                .toList());
  }

  private TableStatistics mapColumns(UnaryOperator<List<ColumnStatistics>> mapping) {
    return new TableStatistics(
        rowCount,
        mapping.apply(columns),
        analysis == null
            ? null
            : analysis.withNewRows(
                new NewRows(
                    analysis.newRows().rowCount(), mapping.apply(analysis.newRows().columns()))));
  }
}
