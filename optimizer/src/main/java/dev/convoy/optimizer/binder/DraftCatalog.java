package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A catalog in which a draft replaces the table or view of its name, for binding views. */
record DraftCatalog(
    Catalog catalog, @Nullable TableDescriptor draftTable, @Nullable ViewDescriptor draftView)
    implements Catalog {
  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    return catalog.findTable(schema, name).map(this::replaceTable);
  }

  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return catalog.findView(schema, name).map(this::replaceView);
  }

  @Override
  public List<TableDescriptor> getTables() {
    return catalog.getTables().stream().map(this::replaceTable).toList();
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return catalog.getViews().stream().map(this::replaceView).toList();
  }

  @Override
  public TableStatistics getStatistics(long tableId) {
    return TableStatistics.UNKNOWN;
  }

  private TableDescriptor replaceTable(TableDescriptor table) {
    return draftTable != null && draftTable.tableId() == table.tableId() ? draftTable : table;
  }

  private ViewDescriptor replaceView(ViewDescriptor view) {
    return draftView != null
            && draftView.schema().equals(view.schema())
            && draftView.name().equals(view.name())
        ? draftView
        : view;
  }
}
