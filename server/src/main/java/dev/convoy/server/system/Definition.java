package dev.convoy.server.system;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The statement that creates a table, a view or a role. */
record Definition(int creationOrder, String kind, String name, String sql) {
  /**
   * Returns the definitions in an order in which they can be run. Only a superuser gets the roles
   * and privileges.
   */
  static List<Definition> listAll(SystemContext context) {
    List<Definition> definitions = new ArrayList<>();
    Catalog catalog = context.snapshot().getCatalog();
    for (TableDescriptor table : catalog.getTables()) {
      if (TemporarySchema.isTemporary(table.schema())) {
        continue;
      }
      definitions.add(
          new Definition(
              definitions.size(), "table", table.name(), SchemaFormatter.formatCreateTable(table)));
      for (IndexDescriptor index : catalog.getIndexes(table.tableId())) {
        definitions.add(
            new Definition(
                definitions.size(),
                "index",
                index.storage().name(),
                SchemaFormatter.formatCreateIndex(table, index)));
      }
    }
    Set<ViewDescriptor> views = new LinkedHashSet<>();
    catalog.getViews().forEach(view -> addAfterDependencies(view, catalog, views));
    for (ViewDescriptor view : views) {
      definitions.add(
          new Definition(
              definitions.size(), "view", view.name(), SchemaFormatter.formatCreateView(view)));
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

  private static void addAfterDependencies(
      ViewDescriptor view, Catalog catalog, Set<ViewDescriptor> views) {
    if (!views.contains(view)) {
      view.dependencies()
          .forEach(
              name ->
                  catalog
                      .findView(view.schema(), name)
                      .ifPresent(dependency -> addAfterDependencies(dependency, catalog, views)));
      views.add(view);
    }
  }
}
