package dev.convoy.server.system;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The statement that creates a table, a view or a role. */
record Definition(int creationOrder, String kind, String name, String sql) {
  /**
   * Returns the definitions in an order in which they can be run. Only a superuser gets the roles
   * and privileges.
   */
  static List<Definition> listAll(SystemContext context) {
    List<Definition> definitions = new ArrayList<>();
    Catalog catalog = context.snapshot().getCatalog();
    Multiset<String> relationNames =
        CatalogRelation.listAll(context).stream()
            .filter(relation -> relation.schema() == CatalogSchema.PUBLIC)
            .map(CatalogRelation::name)
            .collect(ImmutableMultiset.toImmutableMultiset());
    for (TableDescriptor table : catalog.getTables()) {
      if (TemporarySchema.isTemporary(table.schema())) {
        continue;
      }
      // CREATE TABLE would refuse a key's name that a later relation has taken too.
      TableDescriptor creatable =
          relationNames.count(table.getPrimaryKeyName()) > 1
              ? table.withPrimaryKeyName(table.name() + TableDescriptor.PRIMARY_KEY_SUFFIX)
              : table;
      definitions.add(
          new Definition(
              definitions.size(),
              "table",
              table.name(),
              SchemaFormatter.formatCreateTable(creatable)));
      for (IndexDescriptor index : catalog.getIndexes(table.tableId())) {
        definitions.add(
            new Definition(
                definitions.size(),
                "index",
                index.storage().name(),
                SchemaFormatter.formatCreateIndex(table, index, SchemaFormatter::quoteName)));
      }
    }
    StoredViews views = context.getStoredViews();
    for (ViewDescriptor view : views.listInCreationOrder()) {
      definitions.add(
          new Definition(
              definitions.size(),
              "view",
              view.name(),
              SchemaFormatter.formatCreateView(
                  views
                      .findSelectedNames(view)
                      .map(names -> addSelectList(view, names))
                      .orElse(view))));
    }
    if (context.authorizer().isSuperuser()) {
      new AccessFormatter(context.getAccessCatalog())
          .formatAll(
              catalog,
              (kind, name, sql) ->
                  definitions.add(new Definition(definitions.size(), kind, name, sql)));
    }
    return definitions;
  }

  /** CREATE VIEW would add the columns beyond the view's list of names. */
  private static ViewDescriptor addSelectList(ViewDescriptor view, List<String> names) {
    String columns =
        names.stream().map(SchemaFormatter::quoteName).collect(Collectors.joining(", "));
    return new ViewDescriptor(
        view.schema(),
        view.name(),
        view.columnNames(),
        "SELECT " + columns + " FROM (" + view.querySql() + ") AS query");
  }
}
