package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.TableStatistics;

/**
 * For tests and the warm-up: statistics that claim {@code rowFactor} times the rows of each table
 * that is not tiny.
 */
record ScaledCatalog(Catalog catalog, long rowFactor) implements ForwardingCatalog {
  private static final int MIN_SCALED_ROW_COUNT = 10_000;
  // A column with a smaller share of distinct values is taken to have a fixed domain.
  private static final double MIN_SCALED_DISTINCT_FRACTION = 0.1;

  @Override
  public TableStatistics getStatistics(long tableId) {
    TableStatistics table = catalog.getStatistics(tableId);
    return table.rowCount() < MIN_SCALED_ROW_COUNT
        ? table
        : new TableStatistics(
            table.rowCount() * rowFactor,
            table.columns().stream()
                .map(
                    column ->
                        column.distinctCount() < MIN_SCALED_DISTINCT_FRACTION * table.rowCount()
                            ? column
                            : scaleColumn(column))
                .toList());
  }

  private ColumnStatistics scaleColumn(ColumnStatistics column) {
    return new ColumnStatistics(
        column.distinctCount() * rowFactor,
        column.nullFraction(),
        column.averageByteCount(),
        column.histogramBounds(),
        column.frequentValues(),
        column.isClustered(),
        column.sample());
  }
}
