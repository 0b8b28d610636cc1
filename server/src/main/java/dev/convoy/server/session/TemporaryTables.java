package dev.convoy.server.session;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a session knows of its temporary tables, which are stored as other tables are, in a schema
 * of their own.
 */
final class TemporaryTables {
  private final String schema;
  private Set<String> namesDroppedAtCommit = Set.of();
  private boolean hasCreatedTable;

  TemporaryTables(String schema) {
    this.schema = schema;
  }

  boolean hasCreatedTable() {
    return hasCreatedTable;
  }

  /** Returns the tables with ON COMMIT DROP, as an immutable set. */
  Set<String> getNamesDroppedAtCommit() {
    return namesDroppedAtCommit;
  }

  void setNamesDroppedAtCommit(Set<String> names) {
    namesDroppedAtCommit = Set.copyOf(names);
  }

  /** Call after {@code statement} has run on {@code catalog}. */
  void recordChange(Statement statement, BoundStatement bound, Catalog catalog) {
    if (bound instanceof BoundStatement.CreateTable create
        && create.table().schema().equals(schema)
        && catalog.findTable(schema, create.table().name()).isEmpty()) {
      hasCreatedTable = true;
      List<Option> options =
          statement instanceof Statement.CreateTableAs createAs
              ? createAs.options()
              : ((Statement.CreateTable) statement).options();
      setDroppedAtCommit(create.table().name(), options.contains(Option.ON_COMMIT_DROP));
    } else if (bound instanceof BoundStatement.AlterTable alter
        && alter.oldTable().schema().equals(schema)) {
      setDroppedAtCommit(
          alter.newTable().name(), namesDroppedAtCommit.contains(alter.oldTable().name()));
    }
  }

  void prepareCommit(Transaction transaction) {
    if (!namesDroppedAtCommit.isEmpty()) {
      dropTables(transaction, namesDroppedAtCommit::contains);
    }
  }

  void dropTables(Transaction transaction, Predicate<String> nameFilter) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      snapshot.getCatalog().getTables().stream()
          .filter(table -> table.schema().equals(schema) && nameFilter.test(table.name()))
          .forEach(transaction::dropTable);
    }
  }

  private void setDroppedAtCommit(String name, boolean isDropped) {
    Set<String> names = new HashSet<>(namesDroppedAtCommit);
    if (isDropped) {
      names.add(name);
    } else {
      names.remove(name);
    }
    setNamesDroppedAtCommit(names);
  }
}
