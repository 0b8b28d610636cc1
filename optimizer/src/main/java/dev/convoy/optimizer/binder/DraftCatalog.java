package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.Optional;

/** A catalog in which a draft replaces the view of its name, for binding the views that read it. */
record DraftCatalog(Catalog catalog, ViewDescriptor draft) implements ForwardingCatalog {
  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return draft.schema().equals(schema) && draft.name().equals(name)
        ? Optional.of(draft)
        : catalog.findView(schema, name);
  }
}
