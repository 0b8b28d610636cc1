package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds INSERT, UPDATE or DELETE as a query that yields the row ids to delete and the rows to
 * insert.
 */
final class WriteBinder {
  private static final int MIN_JOINED_KEY_COUNT = 2;

  private static final int MAX_INSPECTED_ROW_COUNT = 16;

  private final BindingContext context;
  private final CommonTables commonTables;
  final Scope scope;
  final TableDescriptor table;
  final TargetTable target;
  final String targetName;
  final PolicyBinder policies;
  private @Nullable Column statementIndex;
  private List<ConflictKey> conflictKeys = List.of();
  private boolean mayRepeatKeys;
  private List<SortKey> rowOrder = List.of();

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

  BoundStatement.Write bindInsert(Statement.Insert insert) {
    return bindInsert(bindInsertSource(insert), insert.onConflict(), insert.returning(), null);
  }

  /**
   * {@code source} has whole rows in the table's column types. An {@code actionBinder} replaces
   * {@link #bindConflictAction}.
   */
  BoundStatement.Write bindInsert(
      Relation source,
      Statement.@Nullable OnConflict onConflict,
      List<SelectItem> returning,
      @Nullable BiFunction<List<Column>, List<Column>, ConflictAction> actionBinder) {
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    List<Column> row =
        checkNewRow(
            builder,
            computeRow(builder, source.values()),
            onConflict != null
                    && (onConflict.constraintName() != null || !onConflict.columnNames().isEmpty())
                ? List.of(Command.INSERT, Command.SELECT)
                : policies.listCommands(Command.INSERT, returning));

    conflictKeys = onConflict == null ? List.of() : ConflictKey.listKeys(target, onConflict);
    if (onConflict != null && !conflictKeys.isEmpty()) {
      if (onConflict.assignments().isEmpty() && conflictKeys.getLast().indexName() != null) {
        return bindSkippingInsert(returning, builder, row, source.order());
      }
      return bindUpsert(
          returning,
          onConflict,
          builder,
          row,
          source.order(),
          conflictKeys.getFirst().indexName() == null && hasDistinctConstantKeys(source),
          actionBinder != null
              ? actionBinder
              : (existingRow, proposedRow) ->
                  bindConflictAction(onConflict, existingRow, proposedRow));
    }
    return createWrite(
        BoundStatement.WriteKind.INSERT,
        builder,
        List.of(),
        row,
        createNamespace(targetName, row),
        returning,
        null,
        false);
  }

  /**
   * The query also returns the skipped rows, so that their shards can check that they still exist.
   */
  private BoundStatement.Write bindUpsert(
      List<SelectItem> returning,
      Statement.OnConflict onConflict,
      PlanBuilder builder,
      List<Column> proposedRow,
      List<SortKey> order,
      boolean hasDistinctKeys,
      BiFunction<List<Column>, List<Column>, ConflictAction> actionBinder) {
    List<Column> violations = computeViolations(builder, proposedRow);
    Scan existing = FromBinder.createScan(context, table, true);
    ConflictKey conflictKey = conflictKeys.getFirst();
    List<Column> key = conflictKey.selectColumns(proposedRow);
    Expression isSameKey = conflictKey.createMatch(proposedRow, getRow(existing));
    boolean updatesRows = !onConflict.assignments().isEmpty();
    if (!updatesRows && !hasDistinctKeys) {
      // A duplicate that violates a constraint must not be discarded.
      List<SortKey> checkedOrder =
          ImmutableLists.concatenate(
              violations.stream().map(check -> new SortKey(check, false, false)).toList(), order);
      builder.setPlan(
          new TopNPerKey(builder.getPlan(), key.stream().distinct().toList(), checkedOrder, 1));
    }
    boolean hasUniqueKey =
        hasDistinctKeys || context.properties.isUnique(builder.getPlan(), Set.copyOf(key));
    builder.setPlan(new Join(JoinKind.LEFT, builder.getPlan(), existing, isSameKey, null));
    Expression isNew = new IsNull(existing.columns().getLast());
    boolean checksUpdates = updatesRows && policies.isActive();
    List<Command> commands = List.of(Command.UPDATE, Command.SELECT);
    List<Column> existingRow =
        checksUpdates ? maskHiddenRow(builder, getRow(existing), commands) : getRow(existing);
    ConflictAction action = actionBinder.apply(existingRow, proposedRow);
    List<Expression> updatedRow = action.updatedRow();
    Expression condition =
        !updatesRows
            ? isNew
            : onConflict.where() == null
                ? Constant.TRUE
                : new Case(List.of(isNew, Constant.TRUE, action.condition()));
    if (checksUpdates) {
      condition =
          new Coalesce(
              List.of(
                  policies.bindCheck(new Not(isNew), getRow(existing), commands, false),
                  condition));
    }
    Expression writeTest =
        hasUniqueKey || !updatesRows
            ? condition
            : rejectSecondWrite(builder, key, order, condition, violations);
    Column isWritten =
        builder.computeColumn(
            new Coalesce(
                Stream.concat(violations.stream(), Stream.of(writeTest, Constant.FALSE)).toList()));
    Expression keepsProposedRow =
        new Or(Stream.concat(Stream.of(isNew, new Not(isWritten)), violations.stream()).toList());
    List<Column> row =
        updatesRows
            ? computeRow(
                builder,
                IntStream.range(0, updatedRow.size())
                    .<Expression>mapToObj(
                        index ->
                            new Case(
                                List.of(
                                    keepsProposedRow,
                                    proposedRow.get(index),
                                    updatedRow.get(index))))
                    .toList())
            : proposedRow;
    if (checksUpdates) {
      row =
          addChecks(
              builder,
              row,
              policies.bindCheck(new And(List.of(new Not(isNew), isWritten)), row, commands, true));
    }
    return createWrite(
        BoundStatement.WriteKind.INSERT,
        builder,
        updatesRows ? getRowAddress(existing, true) : getRowKey(existing),
        row,
        createNamespace(targetName, row),
        returning,
        isWritten,
        listKeyOrdinals().stream()
            .allMatch(
                ordinal ->
                    updatedRow.get(ordinal).equals(existingRow.get(ordinal))
                        || (conflictKey.ordinals().contains(ordinal)
                            && updatedRow.get(ordinal).equals(proposedRow.get(ordinal)))));
  }

  /**
   * Binds DO NOTHING for unique indexes. Whether a row repeats a written one depends on the outcome
   * of all earlier rows, so the executor decides that.
   */
  private BoundStatement.Write bindSkippingInsert(
      List<SelectItem> returning, PlanBuilder builder, List<Column> row, List<SortKey> order) {
    List<Expression> writeTests = new ArrayList<>(computeViolations(builder, row));
    List<Expression> address = List.of();
    for (ConflictKey key : conflictKeys) {
      Scan existing = FromBinder.createScan(context, table, true);
      builder.setPlan(
          new Join(
              JoinKind.LEFT,
              builder.getPlan(),
              existing,
              key.createMatch(row, getRow(existing)),
              null));
      List<Expression> earlier = address;
      List<Expression> found = getRowKey(existing);
      address =
          earlier.isEmpty()
              ? found
              : IntStream.range(0, found.size())
                  .<Expression>mapToObj(
                      index ->
                          new Case(
                              List.of(
                                  new IsNull(found.getFirst()),
                                  earlier.get(index),
                                  found.get(index))))
                  .toList();
    }
    writeTests.add(new IsNull(address.getFirst()));
    writeTests.add(Constant.FALSE);
    mayRepeatKeys = true;
    rowOrder = order;
    return createWrite(
        BoundStatement.WriteKind.INSERT,
        builder,
        address,
        row,
        createNamespace(targetName, row),
        returning,
        builder.computeColumn(new Coalesce(writeTests)),
        true);
  }

  /** Returns the columns of the primary key, and those that unique indexes use. */
  private List<Integer> listKeyOrdinals() {
    List<Integer> ordinals = table.primaryKey();
    for (IndexDescriptor index : context.catalog.listUniqueIndexes(table.tableId())) {
      ordinals =
          ImmutableLists.concatenate(
              ordinals, RowAddressBinder.listOrdinals(table, List.of(index), true));
    }
    return ordinals;
  }

  /**
   * As in PostgreSQL, NOT NULL and CHECK hold for a proposed row even if it is not inserted.
   * Returns at most one column, which is TRUE for a row that violates one, and else NULL. Such a
   * row is written as proposed, and so raises 23502 or 23514.
   */
  private List<Column> computeViolations(PlanBuilder builder, List<Column> row) {
    // Testing the vectors of a long VALUES list is faster than inspecting its constants.
    Set<Column> nonNullColumns =
        builder.getPlan() instanceof Values values && values.rows().size() > MAX_INSPECTED_ROW_COUNT
            ? Set.of()
            : context.properties.getNonNullColumns(builder.getPlan());
    boolean canSourceFail = containsFailure(builder.getPlan());
    List<Expression> checks = new ArrayList<>();
    for (int ordinal = 0; ordinal < row.size(); ordinal++) {
      ColumnDescriptor column = table.columns().get(ordinal);
      if (!column.isNullable() && !nonNullColumns.contains(row.get(ordinal))) {
        checks.add(new IsNull(row.get(ordinal)));
      } else if (canSourceFail) {
        // Reads the value, so that its error is raised even if the row is not inserted.
        checks.add(new Case(List.of(new IsNull(row.get(ordinal)), Constant.FALSE, Constant.FALSE)));
      }
    }
    context
        .catalog
        .listConstraints(table, TableConstraint.Check.class)
        .forEach(check -> checks.add(new RowExpressions(context, table, row).bindViolation(check)));
    return checks.isEmpty()
        ? List.of()
        : List.of(
            builder.computeColumn(
                PlanBuilder.createGuarded(
                    checks.size() == 1 ? checks.getFirst() : new Or(List.copyOf(checks)),
                    Constant.TRUE)));
  }

  private static boolean containsFailure(PlanNode plan) {
    return NodeExpressions.getExpressions(plan).stream().anyMatch(ExpressionFailures::needsGuard)
        || plan.getInputs().stream().anyMatch(WriteBinder::containsFailure);
  }

  private boolean hasDistinctConstantKeys(Relation source) {
    if (!(source.plan() instanceof Values values)) {
      return false;
    }
    List<Integer> indexes =
        table.primaryKey().stream()
            .map(ordinal -> values.columns().indexOf(source.values().get(ordinal)))
            .toList();
    PrimaryKeySet keys = new PrimaryKeySet(context, table);
    return !indexes.contains(-1)
        && values.rows().stream()
            .allMatch(row -> keys.tryAddKey(indexes.stream().map(row::get).toList()));
  }

  /** Returns whole rows in the table's column types. */
  private Relation bindInsertSource(Statement.Insert insert) {
    List<Integer> ordinals = target.getOrdinals(insert.columnNames());
    Query query = insert.source();
    if (query == null) {
      return Relation.create(PlanBuilder.createSingleRow(context).getPlan(), List.of())
          .withValues(target.completeRow(List.of(), List.of()));
    }
    Relation source =
        query.body() instanceof Query.ValueRows values && query.equals(new Query(values))
            ? bindValueRows(
                values,
                selectOrdinals(insert.columnNames(), ordinals, QueryBinder.getColumnCount(values)),
                insert.onConflict() != null)
            : QueryBinder.bindQuery(scope, query);
    List<Expression> row =
        target.completeInsertedRow(
            selectOrdinals(insert.columnNames(), ordinals, source.values().size()),
            source.values(),
            insert.overriding(),
            index ->
                query.body() instanceof Query.ValueRows values
                    && values.rows().stream()
                        .allMatch(terms -> terms.get(index) instanceof Term.DefaultValue));
    boolean numbersRows =
        !source.order().isEmpty()
            && row.stream().anyMatch(Expressions::usesSequence)
            && !(query.body() instanceof Query.ValueRows && query.orderBy().isEmpty());
    // Rows get their numbers in order. The optimizer would remove a Sort here, but keeps a Limit.
    return (numbersRows
            ? source.withPlan(
                new Limit(
                    source.plan(),
                    source.order(),
                    new Constant(SqlType.BIGINT, Long.MAX_VALUE),
                    new Constant(SqlType.BIGINT, 0L),
                    false))
            : source)
        .withValues(row);
  }

  static List<Integer> selectOrdinals(
      List<String> columnNames, List<Integer> ordinals, int valueCount) {
    if (valueCount > ordinals.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < columnNames.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    return ordinals.subList(0, valueCount);
  }

  /**
   * Converts each value straight to its column's type. If {@code isOrdered}, a position column
   * tells which of two rows is first.
   */
  private Relation bindValueRows(
      Query.ValueRows values, List<Integer> ordinals, boolean isOrdered) {
    List<Column> columns = createValueColumns(ordinals);
    List<Column> positions =
        isOrdered ? List.of(context.ids.createColumn("position", SqlType.BIGINT)) : List.of();
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Term> terms : values.rows()) {
      List<Expression> row = bindValueRow(terms, ordinals);
      if (isOrdered) {
        row.add(new Constant(SqlType.BIGINT, (long) rows.size()));
      }
      rows.add(List.copyOf(row));
    }
    return new Relation(
        QueryBinder.createValues(context, ImmutableLists.concatenate(columns, positions), rows),
        columns.stream().map(Column::name).toList(),
        List.copyOf(columns),
        positions.stream().map(position -> new SortKey(position, false, false)).toList());
  }

  List<Column> createValueColumns(List<Integer> ordinals) {
    return ordinals.stream()
        .map(table.columns()::get)
        .map(column -> context.ids.createColumn(column.name(), column.type()))
        .toList();
  }

  /** Returns a mutable list of {@code terms} in the types of the columns at {@code ordinals}. */
  List<Expression> bindValueRow(List<Term> terms, List<Integer> ordinals) {
    ExpressionBinder expressions = scope.enterClause(Clause.VALUES);
    List<Expression> row = new ArrayList<>(terms.size() + 1);
    for (int index = 0; index < terms.size(); index++) {
      row.add(target.bindValue(expressions, ordinals.get(index), terms.get(index)));
    }
    context.parameters.completeAssignments();
    return row;
  }

  /**
   * Returns {@code isWritten} as a value that raises 21000, as PostgreSQL does, for a proposed row
   * that follows a written one with the same key. Among rows that {@code order} does not
   * distinguish, the written ones come last.
   */
  private Expression rejectSecondWrite(
      PlanBuilder builder,
      List<Column> key,
      List<SortKey> order,
      Expression isWritten,
      List<Column> violations) {
    List<Expression> conditions = new ArrayList<>(violations.stream().map(IsNull::new).toList());
    if (conflictKeys.getFirst().indexName() != null) {
      key.forEach(column -> conditions.add(new Not(new IsNull(column))));
    }
    Expression isValid = Expressions.createConjunction(conditions);
    Column written =
        builder.computeColumn(
            new Coalesce(List.of(PlanBuilder.createGuarded(isValid, isWritten), Constant.FALSE)));
    Column followsWrite = context.ids.createColumn("follows_write", SqlType.BOOLEAN);
    builder.setPlan(
        new Window(
            builder.getPlan(),
            key.stream().distinct().toList(),
            isWritten.equals(Constant.TRUE)
                ? List.of()
                : Stream.concat(order.stream(), Stream.of(new SortKey(written, false, false)))
                    .toList(),
            List.of(
                new WindowCall(followsWrite, "lag", List.of(written), null, WindowFrame.DEFAULT))));
    return new Coalesce(
        List.of(
            DeferredErrors.createRaise(
                followsWrite,
                SqlState.CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect a row of \""
                    + table.name()
                    + "\" a second time"),
            conflictKeys.getFirst().indexName() == null
                ? written
                : new Or(List.of(written, new Not(isValid)))));
  }

  /** The SET and WHERE clauses of ON CONFLICT. */
  record ConflictAction(List<Expression> updatedRow, Expression condition) {}

  ConflictAction bindConflictAction(
      Statement.OnConflict onConflict, List<Column> existingRow, List<Column> proposedRow) {
    Scope conflictScope =
        scope.withNamespace(
            createNamespace(targetName, existingRow)
                .concatenate(createNamespace("excluded", proposedRow)));
    return new ConflictAction(
        target.bindAssignments(conflictScope, onConflict.assignments(), existingRow),
        conflictScope.enterClause(Clause.WHERE).bindCondition("WHERE", onConflict.where()));
  }

  BoundStatement.Write bindUpdate(Statement.Update update) {
    Scan scan = FromBinder.createScan(context, table, true);
    List<Command> commands =
        policies.listCommands(
            Command.UPDATE,
            update.assignments(),
            update.from(),
            update.where(),
            update.returning());
    FromBinder.Source source = selectRows(scan, commands, update.from(), update.where());
    if (context.parameters.isOrderedInference()) {
      scope.block().clause = Clause.RETURNING;
      var _ =
          new SelectList(scope.withNamespace(source.namespace()), update.returning())
              .bindValues(true);
    }
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    List<Column> newRow =
        computeRow(
            builder,
            target.bindAssignments(
                scope.withNamespace(source.namespace()), update.assignments(), getRow(scan)));
    Map<String, List<Namespace.Field>> otherTables = new HashMap<>(source.namespace().tables());
    otherTables.remove(targetName);
    Namespace others =
        new Namespace(
            source.namespace().fields().stream().skip(newRow.size()).toList(), otherTables);
    List<Column> checkedRow = checkNewRow(builder, newRow, commands);
    return createWrite(
        BoundStatement.WriteKind.UPDATE,
        builder,
        getRowAddress(scan, true),
        checkedRow,
        createNamespace(targetName, checkedRow).concatenate(others),
        update.returning(),
        null,
        keepsKeys(scan, newRow));
  }

  boolean keepsKeys(Scan scan, List<? extends Expression> newRow) {
    return listKeyOrdinals().stream()
        .allMatch(ordinal -> newRow.get(ordinal).equals(getRow(scan).get(ordinal)));
  }

  BoundStatement.Write bindDelete(Statement.Delete delete) {
    Scan scan = FromBinder.createScan(context, table, true);
    FromBinder.Source source =
        selectRows(
            scan,
            policies.listCommands(
                Command.DELETE, delete.using(), delete.where(), delete.returning()),
            delete.using(),
            delete.where());
    return createWrite(
        BoundStatement.WriteKind.DELETE,
        new PlanBuilder(context, source.plan()),
        getRowAddress(scan, false),
        List.of(),
        source.namespace(),
        delete.returning(),
        null,
        false);
  }

  /**
   * Returns each selected row of {@code scan} once, with one of the rows of {@code from} that it
   * joins.
   */
  private FromBinder.Source selectRows(
      Scan scan, List<Command> commands, List<FromItem> from, @Nullable Term where) {
    FromBinder.Source source =
        new FromBinder(scope)
            .bindItems(
                new FromBinder.Source(
                    policies.filterRows(scan, commands),
                    createNamespace(targetName, getRow(scan)),
                    List.of()),
                from);
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    addCondition(
        builder,
        scan,
        scope
            .withNamespace(source.namespace())
            .enterClause(Clause.WHERE)
            .bindCondition("WHERE", where));
    if (!from.isEmpty()) {
      builder.setPlan(new TopNPerKey(builder.getPlan(), getRowKeyColumns(scan), List.of(), 1));
    }
    return new FromBinder.Source(builder.getPlan(), source.namespace(), List.of());
  }

  /**
   * A long list of composite keys becomes a join, whose cost per row does not grow with the list.
   */
  private void addCondition(PlanBuilder builder, Scan scan, Expression condition) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(condition)) {
      PrimaryKeySet keys = new PrimaryKeySet(context, table);
      List<List<Expression>> keyRows =
          conjunct instanceof Or(List<Expression> matches)
                  && matches.size() >= MIN_JOINED_KEY_COUNT
                  && !Expressions.hasSideEffect(condition)
              ? keys.extractKeyList(matches, getRow(scan))
              : List.of();
      if (keyRows.isEmpty()) {
        conjuncts.add(conjunct);
      } else {
        List<Column> key = createValueColumns(table.primaryKey());
        builder.setPlan(
            new Join(
                JoinKind.INNER,
                builder.getPlan(),
                new Values(key, keyRows),
                keys.createMatch(key, getRow(scan)),
                null));
      }
    }
    if (!conjuncts.isEmpty()) {
      builder.addFilter(Expressions.createConjunction(conjuncts));
    }
  }

  private List<Column> checkNewRow(PlanBuilder builder, List<Column> row, List<Command> commands) {
    return policies.isActive()
        ? addChecks(builder, row, policies.bindCheck(Constant.TRUE, row, commands, true))
        : row;
  }

  /** Returns a copy of {@code row} that cannot be written without evaluating {@code checks}. */
  List<Column> addChecks(PlanBuilder builder, List<Column> row, Expression... checks) {
    return computeRow(builder, PolicyBinder.attachChecks(row, List.of(checks)));
  }

  /** Returns a copy of {@code row} that is all NULL unless {@code commands} may access it. */
  private List<Column> maskHiddenRow(
      PlanBuilder builder, List<Column> row, List<Command> commands) {
    Column isVisible = builder.computeColumn(policies.bindCondition(row, commands, false));
    return computeRow(
        builder, row.stream().map(column -> PlanBuilder.createGuarded(isVisible, column)).toList());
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
    List<Expression> prepared = values.stream().map(builder::prepareExpression).toList();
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
    return List.copyOf(row);
  }

  /** {@code isWritten} is false for a row that ON CONFLICT skips, and null in other statements. */
  BoundStatement.Write createWrite(
      BoundStatement.WriteKind kind,
      PlanBuilder builder,
      List<Expression> deletedRow,
      List<Column> insertedRow,
      Namespace returningNamespace,
      List<SelectItem> returning,
      @Nullable Column isWritten,
      boolean keepsKeys) {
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
    for (Expression value : items.bindValues(true)) {
      values.add(
          builder.prepareExpression(
              isWritten == null
                  ? value
                  : PlanBuilder.createGuarded(isWritten, context.resolveUnknown(value))));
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
            commonTables.addDefinitions(builder.getPlan()), List.copyOf(names), values, rowOrder);
    return new BoundStatement.Write(
        kind,
        table,
        Binder.createQuery(context, rows),
        !deletedRow.isEmpty(),
        List.copyOf(returningNames),
        conflictKeys,
        mayRepeatKeys,
        keepsKeys);
  }
}
