package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.Optional;

/**
 * A catalog in which a draft replaces the table or view of its name, for binding the views that
 * read it.
 */
record DraftCatalog(Catalog catalog, Record draft) implements ForwardingCatalog {
  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return draft instanceof ViewDescriptor view
            && view.schema().equals(schema)
            && view.name().equals(name)
        ? Optional.of(view)
        : catalog.findView(schema, name);
  }

  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    return catalog
        .findTable(schema, name)
        .map(
            found ->
                draft instanceof TableDescriptor table && table.tableId() == found.tableId()
                    ? table
                    : found);
  }
}
