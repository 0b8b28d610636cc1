package dev.convoy.server.session;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.server.local.ResidentRows;
import dev.convoy.server.local.ResidentTables;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What a session knows of its temporary tables. They are defined in a schema of their own, and
 * stored as other tables are unless they are {@linkplain ResidentRows resident}.
 */
final class TemporaryTables implements ResidentTables {
  private static final int BYTES_PER_NAME = 16;
  private static final int MAX_RESIDENT_COUNT = 64;
  private static final long MAX_INDEX_BYTES = 1 << 20;

  /**
   * The part that is rolled back with a transaction.
   *
   * @param namesDroppedAtCommit the tables with ON COMMIT DROP
   * @param tableNamesByIndex the indexes of temporary tables. They are not built, but their names
   *     hide those of permanent indexes.
   */
  record State(
      Set<String> namesDroppedAtCommit,
      Map<String, String> tableNamesByIndex,
      ResidentRows residentRows) {
    State {
      namesDroppedAtCommit = Set.copyOf(namesDroppedAtCommit);
      tableNamesByIndex = Map.copyOf(tableNamesByIndex);
    }

    long estimateBytes() {
      return (long) BYTES_PER_NAME * namesDroppedAtCommit.size()
          + estimateIndexBytes(tableNamesByIndex)
          + residentRows.getRetainedBytes();
    }
  }

  private final String schema;
  private final SessionMemory memory;
  private State committedState = new State(Set.of(), Map.of(), ResidentRows.EMPTY);
  private State state = committedState;
  private boolean hasCreatedTable;

  TemporaryTables(String schema, SessionMemory memory) {
    this.memory = memory;
    this.schema = schema;
  }

  boolean hasCreatedTable() {
    return hasCreatedTable;
  }

  State getState() {
    return state;
  }

  void setState(State state) {
    this.state = state;
  }

  @Override
  public ResidentRows getResidentRows() {
    return state.residentRows();
  }

  @Override
  public boolean trySetResidentRows(ResidentRows rows) {
    if (rows.rowsByTableId().size()
            > Math.max(MAX_RESIDENT_COUNT, state.residentRows().rowsByTableId().size())
        || (!memory.tryResizeResidentRows(
                committedState.residentRows().getRetainedBytes() + rows.getRetainedBytes())
            && rows.getRetainedBytes() > state.residentRows().getRetainedBytes())) {
      return false;
    }
    state = new State(state.namesDroppedAtCommit(), state.tableNamesByIndex(), rows);
    return true;
  }

  void discardChanges() {
    state = committedState;
    var _ = memory.tryResizeResidentRows(state.residentRows().getRetainedBytes());
  }

  /** Call if the outcome of the commit is unknown. */
  void failCommit() {
    committedState =
        new State(
            Set.of(),
            committedState.tableNamesByIndex(),
            committedState.residentRows().mergeUncertain(state.residentRows()));
  }

  void finishCommit() {
    committedState = new State(Set.of(), state.tableNamesByIndex(), state.residentRows());
  }

  /**
   * Removes the indexes of temporary tables from a DROP INDEX. Returns any other {@code statement}
   * as it is.
   */
  Statement.Bindable removeTemporaryIndexes(
      Statement.Bindable statement, StatementContext context) {
    return statement instanceof Statement.DropIndex drop
        ? new Statement.DropIndex(
            drop.names().stream().filter(name -> !isTemporaryIndex(name, context)).toList(),
            drop.ifExists())
        : statement;
  }

  /** Call after {@code statement} has run on {@code catalog}. */
  void recordChange(Statement statement, BoundStatement bound, StatementContext context) {
    Catalog catalog = context.getCatalog();
    if (bound instanceof BoundStatement.CreateTable create
        && create.table().schema().equals(schema)
        && catalog.findTable(schema, create.table().name()).isEmpty()) {
      hasCreatedTable = true;

      List<Option> options =
          statement instanceof Statement.CreateTableAs createAs
              ? createAs.options()
              : ((Statement.CreateTable) statement).options();
      setDroppedAtCommit(create.table().name(), options.contains(Option.ON_COMMIT_DROP));
    } else if (bound instanceof BoundStatement.Rename rename
        && rename.object().schema().equals(schema)) {
      setDroppedAtCommit(
          rename.newName(), state.namesDroppedAtCommit().contains(rename.object().name()));
      changeIndexes(
          indexes ->
              indexes.replaceAll(
                  (_, table) -> table.equals(rename.object().name()) ? rename.newName() : table));
    } else if (bound instanceof BoundStatement.Drop drop) {
      drop.objects().stream()
          .filter(table -> table.schema().equals(schema))
          .forEach(table -> removeIndexes(table.name()::equals));
    } else if (statement instanceof Statement.CreateIndex create
        && !create.isUnique()
        && isSearchedFirst(create.table(), context)
        && catalog.findTable(schema, create.table().name()).isPresent()) {
      addIndex(create);
    } else if (statement instanceof Statement.DropIndex drop) {
      changeIndexes(
          indexes ->
              drop.names().stream()
                  .filter(name -> isTemporaryIndex(name, context))
                  .forEach(name -> indexes.remove(name.name())));
    }
  }

  /** Call after a statement that may have dropped tables without a {@link BoundStatement}. */
  void removeOrphanedIndexes(Transaction transaction) {
    if (!state.tableNamesByIndex().isEmpty()) {
      CatalogContents latest = transaction.readLatestSchema();
      removeIndexes(name -> !latest.containsRelation(new CatalogContents.Name(schema, name)));
    }
  }

  void prepareCommit(Transaction transaction) {
    if (!state.namesDroppedAtCommit().isEmpty()) {
      dropTables(transaction, state.namesDroppedAtCommit()::contains);
    }
  }

  void dropTables(Transaction transaction, Predicate<String> nameFilter) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      snapshot.getCatalog().listTables(schema).stream()
          .filter(table -> nameFilter.test(table.name()))
          .forEach(
              table -> {
                transaction.dropTableById(table.tableId());
                removeTable(table);
              });
    }
    removeIndexes(nameFilter);
  }

  /**
   * Returns whether the temporary schema is searched before each other one that has {@code name}.
   */
  private boolean isSearchedFirst(QualifiedName name, StatementContext context) {
    Catalog catalog = context.getCatalog();
    Predicate<String> isTemporary = candidate -> catalog.resolveSchema(candidate).equals(schema);
    return context
        .getSearchPath()
        .findSchema(
            name,
            isTemporary.or(candidate -> SearchPath.containsName(catalog, candidate, name.name())))
        .filter(isTemporary)
        .isPresent();
  }

  private boolean isTemporaryIndex(QualifiedName name, StatementContext context) {
    return state.tableNamesByIndex().containsKey(name.name()) && isSearchedFirst(name, context);
  }

  private void addIndex(Statement.CreateIndex create) {
    String name = IndexBinder.chooseName(create, state.tableNamesByIndex()::containsKey);
    if (state.tableNamesByIndex().containsKey(name) && !create.ifNotExists()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    changeIndexes(indexes -> indexes.putIfAbsent(name, create.table().name()));
  }

  private void removeIndexes(Predicate<String> tableFilter) {
    changeIndexes(indexes -> indexes.values().removeIf(tableFilter));
  }

  private void changeIndexes(Consumer<Map<String, String>> change) {
    Map<String, String> indexes = new HashMap<>(state.tableNamesByIndex());
    change.accept(indexes);
    if (estimateIndexBytes(indexes) > MAX_INDEX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the names of the indexes on a session's temporary tables exceed "
              + MAX_INDEX_BYTES
              + " bytes");
    }
    state = new State(state.namesDroppedAtCommit(), indexes, state.residentRows());
  }

  private static long estimateIndexBytes(Map<String, String> tableNamesByIndex) {
    return tableNamesByIndex.entrySet().stream()
        .mapToLong(
            entry -> 2L * BYTES_PER_NAME + entry.getKey().length() + entry.getValue().length())
        .sum();
  }

  private void setDroppedAtCommit(String name, boolean isDropped) {
    Set<String> names = new HashSet<>(state.namesDroppedAtCommit());
    if (isDropped) {
      names.add(name);
    } else {
      names.remove(name);
    }
    state = new State(names, state.tableNamesByIndex(), state.residentRows());
  }
}
