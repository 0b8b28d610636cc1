package dev.convoy.server.system;

import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.cluster.schema.IndexState;
import dev.convoy.optimizer.binder.OutdatedDefinitions;
import dev.convoy.optimizer.binder.ReferenceConverter;
import dev.convoy.optimizer.migration.ChangedPredicates;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.security.Securable;
import java.util.ArrayList;
import java.util.List;

/** The view of the definitions of an earlier release that their owner should create again. */
final class OutdatedDefinitionTable {
  private OutdatedDefinitionTable() {}

  record Item(String kind, String schema, String name, String reason) {}

  static VirtualTable<Item> createTable(String schema) {
    return new VirtualTable<>(schema, "outdated_definitions", OutdatedDefinitionTable::listItems)
        .addColumn("kind", TEXT, Item::kind)
        .addColumn("schema_name", TEXT, Item::schema)
        .addColumn("name", TEXT, Item::name)
        .addColumn("reason", TEXT, Item::reason);
  }

  private static List<Item> listItems(SystemContext context) {
    Catalog catalog = context.getCatalog();
    OutdatedDefinitions definitions =
        new OutdatedDefinitions(
            catalog,
            new ReferenceConverter(
                catalog,
                path ->
                    new SystemFunctions(
                        context.session(), context.settings(), context.snapshot(), () -> path)));
    List<Item> items = new ArrayList<>();
    for (RelationDescriptor object :
        Securable.listOwnableObjects(context.snapshot().getCatalog())) {
      for (String reason : definitions.listReasons(object)) {
        items.add(
            new Item(
                object.getKind().toString(),
                object.schema(),
                object instanceof FunctionDescriptor function
                    ? function.functionName()
                    : object.name(),
                reason));
      }
      if (object instanceof RelationDescriptor.Table table) {
        context.snapshot().getContents().listIndexes(table.descriptor().tableId()).stream()
            .map(IndexState::descriptor)
            .filter(ChangedPredicates::mayHaveChanged)
            .forEach(
                index ->
                    items.add(
                        new Item(
                            "index",
                            table.schema(),
                            index.storage().name(),
                            "its predicate may select other rows than in the release that built it")));
      }
    }
    return items;
  }
}
