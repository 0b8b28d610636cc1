package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.PrimaryKey;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.TimeRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds ALTER TABLE by applying its changes to a draft of the table's definition. */
final class AlterTableBinder {
  /** Replicas widen their recent rows in memory by the added columns, dropped ones included. */
  private static final int MAX_ADDED_ROW_BYTES = 4096;

  /** The order in which PostgreSQL runs the actions. Within a pass, it is the written order. */
  private enum Pass {
    DROP,
    ADD_COLUMN,
    ADD_CONSTRAINT
  }

  private final BindingContext context;
  private final DefinitionBinder definitions;
  private final StoredViews storedViews;
  private final TableDescriptor table;
  private final Scan scan;
  private final List<ColumnDescriptor> columns;

  /**
   * For each of {@code columns}, its value in the existing rows: a column of {@code scan}, or the
   * default with which it is added.
   */
  private final List<Expression> sources;

  private ColumnHistory history;
  private final Set<RelationDescriptor> dependents = new LinkedHashSet<>();
  private final String name;
  private List<String> primaryKey;
  private @Nullable PrimaryKey addedPrimaryKey;
  private boolean rewritesRows;

  AlterTableBinder(BindingContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
    definitions = new DefinitionBinder(context);
    storedViews = new StoredViews(context);
    scan = FromBinder.createScan(context, table, false);
    columns = new ArrayList<>(table.columns());
    sources = new ArrayList<>(scan.columns());
    history = table.getHistory();
    name = table.name();
    primaryKey = getCurrentNames(table.primaryKey());
  }

  BoundStatement bindChanges(List<TableChange> changes) {
    changes.stream()
        .sorted(Comparator.comparing(AlterTableBinder::getPass))
        .forEachOrdered(this::applyChange);
    Set<Integer> droppedOrdinals =
        IntStream.range(0, table.columns().size())
            .filter(ordinal -> !sources.contains(scan.columns().get(ordinal)))
            .boxed()
            .collect(Collectors.toUnmodifiableSet());
    List<Option> options =
        new ArrayList<>(List.of(new Option("sort_key", getCurrentNames(table.sortKey()))));
    if (table.distribution() == TableDistribution.REPLICATED) {
      options.add(new Option("distribution", List.of("replicated")));
    } else {
      List<String> shardKey = getCurrentNames(List.of(table.shardKey()));
      // A primary key that is added later decides the shard key, as it would have in CREATE TABLE.
      if (addedPrimaryKey == null || (table.shardKey() != 0 && primaryKey.containsAll(shardKey))) {
        options.add(new Option("shard_key", shardKey));
      }
    }
    TableDescriptor draft =
        assignKeyName(
            definitions.createTable(name, columns, primaryKey, options).withSchema(table.schema()));
    BoundStatement.Drop drop =
        new DropBinder(storedViews, context.catalog)
            .bindCascade(List.of(), List.copyOf(dependents), "ALTER TABLE");
    if (!rewritesRows) {
      return new BoundStatement.AlterTable(
          table,
          new TableDescriptor(
              table.tableId(),
              draft.schema(),
              draft.name(),
              draft.columns(),
              draft.distribution(),
              draft.shardKey(),
              draft.primaryKey(),
              draft.sortKey(),
              history.equals(table.getHistory()) ? table.history() : history,
              draft.primaryKeyName()),
          droppedOrdinals,
          null,
          drop);
    }
    return new BoundStatement.AlterTable(
        table,
        draft,
        droppedOrdinals,
        Binder.createQuery(
            context,
            new Relation(scan, FromBinder.getColumnNames(draft), List.copyOf(sources), List.of())),
        drop);
  }

  private TableDescriptor assignKeyName(TableDescriptor draft) {
    return addedPrimaryKey == null
        ? draft.withPrimaryKeyName(table.getPrimaryKeyName())
        : PrimaryKeyNames.assignName(context.catalog, draft, addedPrimaryKey.name());
  }

  private static Pass getPass(TableChange change) {
    return switch (change) {
      case TableChange.DropColumn _ -> Pass.DROP;
      case TableChange.SetDefault set when set.defaultSql() == null -> Pass.DROP;
      case TableChange.SetNullable set when set.isNullable() -> Pass.DROP;
      case TableChange.AddColumn _ -> Pass.ADD_COLUMN;
      default -> Pass.ADD_CONSTRAINT;
    };
  }

  /**
   * Returns the names that the columns with the original {@code ordinals} have now, without the
   * dropped ones.
   */
  private List<String> getCurrentNames(List<Integer> ordinals) {
    return ordinals.stream()
        .map(ordinal -> sources.indexOf(scan.columns().get(ordinal)))
        .filter(index -> index >= 0)
        .map(index -> columns.get(index).name())
        .toList();
  }

  private void applyChange(TableChange change) {
    switch (change) {
      case TableChange.AddColumn(ColumnDefinition column, boolean ifNotExists, PrimaryKey key) -> {
        if (!ifNotExists || findIndex(column.name()) < 0) {
          addColumn(DefinitionBinder.bindColumn(column));

          if (!key.equals(PrimaryKey.NONE)) {
            addPrimaryKey(key);
          }
        }
      }
      case TableChange.DropColumn(String columnName, boolean ifExists, boolean isCascade) -> {
        if (!ifExists || findIndex(columnName) >= 0) {
          int index = getIndex(columnName);
          addDependents(columnName, isCascade);
          dropColumn(index);
        }
      }
      case TableChange.AddPrimaryKey(PrimaryKey key) -> addPrimaryKey(key);

      case TableChange.RenameColumn(String columnName, String newName) -> {
        DefinitionBinder.rejectDuplicateNames(
            List.of(columns.get(getIndex(columnName)).name(), newName));

        replaceColumn(
            columnName,
            column ->
                new ColumnDescriptor(
                    newName, column.type(), column.isNullable(), column.defaultSql()));
        primaryKey =
            primaryKey.stream()
                .map(keyName -> keyName.equals(columnName) ? newName : keyName)
                .toList();
      }
      case TableChange.SetDefault(String columnName, String defaultSql) ->
          replaceColumn(
              columnName,
              column ->
                  definitions.bindNewDefault(
                      new ColumnDescriptor(
                          columnName, column.type(), column.isNullable(), defaultSql)));
      case TableChange.SetNullable(String columnName, boolean isNullable) -> {
        if (isNullable && primaryKey.contains(columnName)) {
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "column \"" + columnName + "\" is in a primary key");
        }
        // Writing the rows again checks them, and fails the concurrent writes that were bound to
        // the old definition.
        rewritesRows |= !isNullable;
        replaceColumn(
            columnName,
            column ->
                new ColumnDescriptor(columnName, column.type(), isNullable, column.defaultSql()));
      }
    }
  }

  private void addDependents(String columnName, boolean isCascade) {
    List<RelationDescriptor> users =
        context
            .catalog
            .findRelation(table.schema(), name)
            .map(
                relation ->
                    storedViews.listColumnDependents(
                        relation, relation.columnNames().indexOf(columnName)))
            .orElse(List.of());
    if (!isCascade) {
      DropBinder.rejectDependents(
          "column " + columnName + " of table " + name,
          users.stream().filter(user -> !dependents.contains(user)).toList());
    }
    dependents.addAll(users);
  }

  private void addPrimaryKey(PrimaryKey key) {
    if (!primaryKey.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name + "\" are not allowed");
    }
    primaryKey = key.columnNames();
    addedPrimaryKey = key;
    rewritesRows = true;
  }

  private void addColumn(ColumnDescriptor column) {
    if (findIndex(column.name()) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"" + column.name() + "\" of relation \"" + name + "\" already exists");
    }
    columns.add(definitions.bindNewDefault(column));

    sources.add(TargetTable.bindDefault(context, column));
    if (context.factory.foldConstants(sources.getLast()) instanceof Constant initial
        && (initial.value() != null || column.isNullable())) {
      TimeRanges.checkValue(column.name(), column.type(), initial.value());
      history = history.addColumn(column.type(), initial.value());
      rewritesRows |= history.estimateAddedBytes(history.getOriginalCount()) > MAX_ADDED_ROW_BYTES;
    } else {
      // The default differs between rows, or fails unless the table is empty.
      history = history.addColumn(column.type(), null);
      rewritesRows = true;
    }
  }

  private void dropColumn(int index) {
    String columnName = columns.get(index).name();
    rewritesRows |=
        primaryKey.contains(columnName)
            || getCurrentNames(table.sortKey()).contains(columnName)
            || (table.shardKey() >= 0
                && getCurrentNames(List.of(table.shardKey())).contains(columnName));
    primaryKey = primaryKey.contains(columnName) ? List.of() : primaryKey;
    history = history.dropColumn(index);
    columns.remove(index);
    sources.remove(index);
  }

  private void replaceColumn(String columnName, UnaryOperator<ColumnDescriptor> change) {
    int index = getIndex(columnName);
    columns.set(index, change.apply(columns.get(index)));
  }

  private int findIndex(String columnName) {
    return columns.stream().map(ColumnDescriptor::name).toList().indexOf(columnName);
  }

  private int getIndex(String columnName) {
    int index = findIndex(columnName);
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + columnName + "\" of relation \"" + name + "\" does not exist");
    }
    return index;
  }
}
