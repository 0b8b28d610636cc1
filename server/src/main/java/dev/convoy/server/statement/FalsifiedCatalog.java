package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.TableStatistics;
import java.util.List;

/**
 * For tests of replanning: statistics that claim uniform columns without NULLs, with at most {@code
 * maxDistinctCount} values.
 */
record FalsifiedCatalog(Catalog catalog, long maxDistinctCount) implements ForwardingCatalog {
  @Override
  public TableStatistics getStatistics(long tableId) {
    TableStatistics statistics = catalog.getStatistics(tableId);
    return new TableStatistics(
        statistics.rowCount(), statistics.columns().stream().map(this::falsifyColumn).toList());
  }

  private ColumnStatistics falsifyColumn(ColumnStatistics column) {
    return new ColumnStatistics(
        Math.min(column.distinctCount(), (double) maxDistinctCount),
        0,
        column.averageByteCount(),
        column.histogramBounds(),
        List.of(),
        column.isClustered(),
        column.sample());
  }
}
