package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one call of a {@link ReadListener}. */
record RelationRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
  /** Returns the definitions and indexes that the relations of {@code reads} have. */
  static List<Object> listDefinitions(Collection<RelationRead> reads, Catalog catalog) {
    List<Object> definitions = new ArrayList<>();
    for (RelationRead read : reads) {
      catalog
          .findRelation(read.schema(), read.name())
          .filter(RelationDescriptor.TypeOrFunction.class::isInstance)
          .ifPresent(definitions::add);
      catalog.findView(read.schema(), read.name()).ifPresent(definitions::add);
      catalog
          .findTable(read.schema(), read.name())
          .ifPresent(
              table -> {
                definitions.add(table);
                definitions.addAll(catalog.getIndexes(table.tableId()));
              });
    }
    return definitions;
  }

  void reportTo(ReadListener listener) {
    listener.handleRead(schema, name, enclosingView);
  }
}
