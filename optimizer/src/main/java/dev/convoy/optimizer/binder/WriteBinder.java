package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds what all writes share: the target table, and a query's output of the row ids to delete and
 * the rows to insert.
 */
final class WriteBinder {
  final BindingContext context;
  private final CommonTables commonTables;
  final Scope scope;
  final TableDescriptor table;
  final TargetTable target;
  final String targetName;
  final PolicyBinder policies;
  private @Nullable Column statementIndex;

  WriteBinder(BindingContext context, List<Query.CommonTable> with, FromItem.Table targetItem) {
    this.context = context;
    commonTables = new CommonTables(Scope.createRoot(context), with);
    scope = commonTables.getScope().createBlock();
    if (context.findTable(targetItem.name()).isEmpty()
        && context.findView(targetItem.name()).isPresent()) {
      if (context
          .findView(targetItem.name())
          .flatMap(view -> context.catalog.findSequence(view.schema(), view.name()))
          .isPresent()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"" + targetItem.name() + "\"");
      }
      throw SqlException.createUnsupported("writing to the view \"" + targetItem.name() + "\"");
    }
    table = context.getUserTable(targetItem.name());
    target = new TargetTable(context, table);
    policies = new PolicyBinder(context, table);
    targetName = targetItem.alias() == null ? table.name() : targetItem.alias().name();
  }

  /**
   * Returns the column that tells the statements of a write set apart, and adds it to RETURNING.
   */
  Column createStatementIndex() {
    statementIndex = context.ids.createColumn("statement_index", SqlType.BIGINT);
    return statementIndex;
  }

  Optional<Column> findStatementIndex() {
    return Optional.ofNullable(statementIndex);
  }

  /** Returns the columns of the primary key, and those that unique indexes use. */
  List<Integer> listKeyOrdinals() {
    List<Integer> ordinals = table.primaryKey();
    for (IndexDescriptor index : context.catalog.listUniqueIndexes(table.tableId())) {
      ordinals =
          ImmutableLists.concatenate(
              ordinals, RowAddressBinder.listOrdinals(table, List.of(index), true));
    }
    return ordinals;
  }

  List<Column> createValueColumns(List<Integer> ordinals) {
    return ordinals.stream()
        .map(table.columns()::get)
        .map(column -> context.ids.createColumn(column.name(), column.type()))
        .toList();
  }

  boolean keepsKeys(Scan scan, List<? extends Expression> newRow) {
    return listKeyOrdinals().stream()
        .allMatch(ordinal -> newRow.get(ordinal).equals(getRow(scan).get(ordinal)));
  }

  List<Column> checkNewRow(PlanBuilder builder, List<Column> row, List<Command> commands) {
    return policies.isActive()
        ? addChecks(builder, row, policies.bindCheck(Constant.TRUE, row, commands, true))
        : row;
  }

  /** Returns a copy of {@code row} that cannot be written without evaluating {@code checks}. */
  List<Column> addChecks(PlanBuilder builder, List<Column> row, Expression... checks) {
    return computeRow(builder, PolicyBinder.attachChecks(row, List.of(checks)));
  }

  List<Column> getRow(Scan scan) {
    return scan.columns().subList(0, target.getColumnCount());
  }

  /** Returns the values that locate a row in the table and in each of its indexes. */
  List<Expression> getRowAddress(Scan scan, boolean isUpdate) {
    List<Expression> address = new ArrayList<>(getRowKey(scan));
    RowAddressBinder.listOrdinals(table, context.catalog.getIndexes(table.tableId()), isUpdate)
        .forEach(ordinal -> address.add(scan.columns().get(ordinal)));
    return address;
  }

  /** Returns the leading values of the address, which identify and lock a row. */
  List<Expression> getLockAddress(Scan scan) {
    return getRowAddress(scan, false).subList(0, RowAddress.countKeyColumns(table));
  }

  /** Returns the columns that identify a row of {@code scan}. */
  List<Column> getRowKeyColumns(Scan scan) {
    return getRowKey(scan).stream()
        .filter(Column.class::isInstance)
        .map(Column.class::cast)
        .toList();
  }

  /** Returns the row id and the shard-key value. */
  private List<Expression> getRowKey(Scan scan) {
    return List.of(
        scan.columns().getLast(),
        table.shardKey() < 0
            ? new Constant(SqlType.BIGINT, null)
            : scan.columns().get(table.shardKey()));
  }

  Namespace createNamespace(String name, List<Column> row) {
    context.columnReads.trackRow(table, row);
    Namespace namespace = Namespace.createTable(name, FromBinder.getColumnNames(table), row);
    context.relationNames.put(
        namespace.fields(),
        new QualifiedName(
            SchemaNames.isUserSchema(table.schema())
                ? table.schema()
                : QualifiedName.TEMPORARY_SCHEMA,
            table.name()));
    return name.equals(table.name())
        ? namespace.withQualifiedName(new QualifiedName(table.schema(), name))
        : namespace;
  }

  /** Returns columns of exactly the table's types that hold {@code values}. */
  List<Column> computeRow(PlanBuilder builder, List<Expression> values) {
    List<Expression> prepared = builder.prepareResults(values);
    List<Column> row = new ArrayList<>();
    for (ColumnDescriptor descriptor : table.columns()) {
      Expression value = prepared.get(row.size());
      if (value instanceof Column column
          && column.type().equals(descriptor.type())
          && builder.containsColumn(column)
          && !context.deferredValues.containsDeferredValue(column)) {
        row.add(column);
      } else {
        row.add(context.ids.createColumn(descriptor.name(), descriptor.type()));
        builder.defineColumn(row.getLast(), value);
      }
    }
    return IntStream.range(0, row.size())
        .mapToObj(
            ordinal ->
                new DomainValues(context)
                    .withDomain(row.get(ordinal), table.columns().get(ordinal)))
        .toList();
  }

  /**
   * {@code isWritten} is false for a row that ON CONFLICT skips. If {@code mayRepeatKeys}, the
   * executor skips the rows that repeat a key, in {@code rowOrder}.
   */
  record Conflicts(
      Column isWritten,
      List<ConflictKey> keys,
      boolean mayRepeatKeys,
      boolean updatesRows,
      List<SortKey> rowOrder) {}

  /** {@code conflicts} is null without ON CONFLICT. */
  BoundStatement.Write createWrite(
      BoundStatement.WriteKind kind,
      PlanBuilder builder,
      List<Expression> deletedRow,
      List<Column> insertedRow,
      Namespace returningNamespace,
      List<SelectItem> returning,
      @Nullable Conflicts conflicts,
      boolean keepsKeys) {
    Column isWritten = conflicts == null ? null : conflicts.isWritten();
    scope.block().clause = Clause.RETURNING;
    SelectList items = new SelectList(scope.withNamespace(returningNamespace), returning);
    List<Expression> values = new ArrayList<>(deletedRow);
    values.addAll(insertedRow);
    if (isWritten != null) {
      values.add(isWritten);
    }
    List<String> names =
        new ArrayList<>(
            values.stream()
                .map(value -> value instanceof Column column ? column.name() : "shard_key")
                .toList());
    List<Expression> returned = items.bindValues(true);
    List<Expression> prepared =
        builder.prepareResults(
            returned.stream()
                .map(
                    value ->
                        isWritten == null
                            ? value
                            : PlanBuilder.createGuarded(isWritten, context.resolveUnknown(value)))
                .toList());
    for (int index = 0; index < returned.size(); index++) {
      Expression value = returned.get(index);
      values.add(new DomainValues(context).copyDomain(prepared.get(index), value));
      if (insertedRow.contains(value)) {
        context.declaredValues.add(values.getLast());
      }
    }
    List<String> returningNames = new ArrayList<>(items.getNames());
    if (statementIndex != null) {
      values.add(statementIndex);
      returningNames.add(statementIndex.name());
    }
    names.addAll(returningNames);
    Relation rows =
        new Relation(
            commonTables.addDefinitions(builder.getPlan()),
            List.copyOf(names),
            values,
            conflicts == null ? List.of() : conflicts.rowOrder());
    return new BoundStatement.Write(
        kind,
        table,
        Binder.createQuery(context, rows),
        !deletedRow.isEmpty(),
        List.copyOf(returningNames),
        conflicts == null ? List.of() : conflicts.keys(),
        conflicts != null && conflicts.mayRepeatKeys(),
        conflicts != null && !conflicts.updatesRows(),
        keepsKeys,
        null);
  }
}
