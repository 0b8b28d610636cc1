package dev.convoy.plan.catalog;

import java.util.List;
import java.util.stream.IntStream;

/** Estimates for one table. {@code columns} is indexed by ordinal, or empty if nothing is known. */
public record TableStatistics(double rowCount, List<ColumnStatistics> columns) {
  public static final TableStatistics UNKNOWN = new TableStatistics(1000, List.of());

  /**
   * Returns these statistics by stored ordinal, so that they outlast a change of the columns. A
   * dropped column repeats the first.
   */
  public TableStatistics expandToStoredColumns(ColumnHistory history) {
    return new TableStatistics(
        rowCount,
        IntStream.range(0, columns.isEmpty() ? 0 : history.types().size())
            .mapToObj(stored -> columns.get(Math.max(0, history.storedOrdinals().indexOf(stored))))
            .toList());
  }

  /** The inverse of {@link #expandToStoredColumns}. It omits the columns that were added since. */
  public TableStatistics selectCurrentColumns(ColumnHistory history) {
    return new TableStatistics(
        rowCount,
        history.storedOrdinals().stream()
            .filter(stored -> stored < columns.size())
            .map(columns::get)
            .toList());
  }
}
