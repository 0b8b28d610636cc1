package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import java.util.Optional;

/**
 * For tests of replanning: statistics that claim uniform columns without NULLs, with at most {@code
 * maxDistinctCount} values.
 */
record FalsifiedCatalog(Catalog catalog, long maxDistinctCount) implements Catalog {
  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    return catalog.findTable(schema, name);
  }

  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return catalog.findView(schema, name);
  }

  @Override
  public List<TableDescriptor> getTables() {
    return catalog.getTables();
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return catalog.getViews();
  }

  @Override
  public List<IndexDescriptor> getIndexes(long tableId) {
    return catalog.getIndexes(tableId);
  }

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
