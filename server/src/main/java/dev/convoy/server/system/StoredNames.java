package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.types.format.Strings;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names of a catalog's tables, views, columns, keys, indexes and roles. */
public final class StoredNames {
  private StoredNames() {}

  /** Returns the names that exceed 63 bytes. */
  public static Set<String> listLongNames(Snapshot snapshot) {
    return streamStoredNames(snapshot).filter(Strings::isLongName).collect(Collectors.toSet());
  }

  private static Stream<String> streamStoredNames(Snapshot snapshot) {
    Stream.Builder<String> names = Stream.builder();
    Catalog catalog = snapshot.getCatalog();
    for (TableDescriptor table : catalog.getTables()) {
      names.add(table.name());
      if (!table.primaryKey().isEmpty()) {
        names.add(table.getPrimaryKeyName());
      }
      table.columns().forEach(column -> names.add(column.name()));
      catalog.getIndexes(table.tableId()).forEach(index -> names.add(index.storage().name()));
    }
    for (ViewDescriptor view : catalog.getViews()) {
      names.add(view.name());
      view.columnNames().forEach(names);
    }
    AccessCatalog.of(snapshot).listRoles().forEach(role -> names.add(role.name()));
    return names.build();
  }
}
