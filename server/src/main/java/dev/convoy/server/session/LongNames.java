package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Cuts the identifiers of a client's SQL to 63 bytes. It changes the text, so that stored
 * definitions and other nodes see the same names. An identifier that is exactly the name of an
 * existing object stays whole: the catalog can have longer names, with equal prefixes too.
 */
final class LongNames {
  private LongNames() {}

  /** {@code names} are the long identifiers of {@code sql}. */
  static String truncateNames(
      String sql, Set<String> names, Cluster cluster, ClientChannel client) {
    Set<String> newNames = new HashSet<>(names);
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      streamStoredNames(snapshot).forEach(newNames::remove);
    }
    return SqlParser.truncateNames(
        sql,
        newNames,
        name ->
            client.sendNotice(
                SqlState.NAME_TOO_LONG,
                "identifier \"%s\" will be truncated to \"%s\""
                    .formatted(name, Strings.truncateName(name))));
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
