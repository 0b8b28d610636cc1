package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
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
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds ON CONFLICT as joins of the proposed rows with the existing ones. */
final class ConflictBinder {
  private static final int MAX_INSPECTED_ROW_COUNT = 16;

  private final WriteBinder writes;
  private final BindingContext context;
  private final TableDescriptor table;
  private final Statement.OnConflict onConflict;
  private final List<ConflictKey> conflictKeys;

  ConflictBinder(
      WriteBinder writes, Statement.OnConflict onConflict, List<ConflictKey> conflictKeys) {
    this.writes = writes;
    this.onConflict = onConflict;
    this.conflictKeys = conflictKeys;
    context = writes.context;
    table = writes.table;
  }

  /**
   * {@code builder} computes {@code row} from {@code source}. An {@code actionBinder} replaces
   * {@link #bindAction}.
   */
  BoundStatement.Write bindInsert(
      Relation source,
      PlanBuilder builder,
      List<Column> row,
      List<SelectItem> returning,
      @Nullable BiFunction<List<Column>, List<Column>, Action> actionBinder) {
    boolean isOrderVisible =
        !returning.isEmpty() || onConflict.where() != null || assignsConflictKey();
    List<SortKey> order =
        source.order().isEmpty() && isOrderVisible ? addPositions(builder) : source.order();
    if (onConflict.assignments().isEmpty() && conflictKeys.getLast().indexName() != null) {
      return bindSkippingInsert(returning, builder, row, order);
    }
    return bindUpsert(
        returning,
        builder,
        row,
        order,
        conflictKeys.getFirst().indexName() == null && hasDistinctConstantKeys(source),
        actionBinder != null
            ? actionBinder
            : (existingRow, proposedRow) ->
                bindAction(writes, onConflict, existingRow, proposedRow));
  }

  /** Numbers the rows of a source that has an order without ORDER BY, such as {@code unnest}. */
  private List<SortKey> addPositions(PlanBuilder builder) {
    if (!hasSeveralRows(builder.getPlan()) || containsScan(builder.getPlan())) {
      return List.of();
    }
    Column position = context.ids.createColumn("position", SqlType.BIGINT);
    builder.setPlan(
        new Window(
            builder.getPlan(),
            List.of(),
            List.of(),
            List.of(new WindowCall(position, "row_number", List.of(), null, WindowFrame.DEFAULT))));
    return List.of(new SortKey(position, false, false));
  }

  private boolean hasSeveralRows(PlanNode plan) {
    return !context.properties.isUnique(plan, Set.of());
  }

  private static boolean containsScan(PlanNode plan) {
    return plan instanceof Scan || plan.getInputs().stream().anyMatch(ConflictBinder::containsScan);
  }

  private boolean assignsConflictKey() {
    List<String> keyNames =
        conflictKeys.getFirst().ordinals().stream()
            .map(ordinal -> table.columns().get(ordinal).name())
            .toList();
    return onConflict.assignments().stream()
        .anyMatch(assignment -> !Collections.disjoint(assignment.columnNames(), keyNames));
  }

  /**
   * Returns a column that is TRUE if the action of an earlier proposed row has given the existing
   * row another conflict key, so that this one is inserted. Returns null if no action can.
   */
  private @Nullable Column markFreedKeys(
      PlanBuilder builder,
      List<Column> proposedRow,
      List<SortKey> order,
      BiFunction<List<Column>, List<Column>, Action> actionBinder) {
    ConflictKey conflictKey = conflictKeys.getFirst();
    List<Column> key = conflictKey.selectColumns(proposedRow);
    if (!assignsConflictKey()
        || writes.policies.isActive()
        || context.properties.isUnique(builder.getPlan(), Set.copyOf(key))) {
      return null;
    }
    Scan existing = FromBinder.createScan(context, table, true);
    List<Column> existingRow = writes.getRow(existing);
    Action action = actionBinder.apply(existingRow, proposedRow);
    List<Expression> keyChanges = new ArrayList<>();
    for (int ordinal : conflictKey.ordinals()) {
      Expression value = action.updatedRow().get(ordinal);
      if (!value.equals(existingRow.get(ordinal)) && !value.equals(proposedRow.get(ordinal))) {
        keyChanges.add(
            PlanBuilder.createNotTrue(
                new Comparison(ComparisonOperator.EQUAL, value, existingRow.get(ordinal))));
      }
    }
    if (keyChanges.isEmpty()) {
      return null;
    }
    Expression freesKey =
        PlanBuilder.createGuarded(
            new Not(new IsNull(existing.columns().getLast())),
            PlanBuilder.createGuarded(
                action.condition(),
                keyChanges.size() == 1 ? keyChanges.getFirst() : new Or(List.copyOf(keyChanges))));
    if (Expressions.isVolatile(freesKey)) {
      // A second evaluation could have another result.
      return null;
    }
    builder.setPlan(
        new Join(
            JoinKind.LEFT,
            builder.getPlan(),
            existing,
            conflictKey.createMatch(proposedRow, existingRow),
            null));
    Column frees = builder.computeColumn(freesKey);
    Column isFreed = context.ids.createColumn("is_freed", SqlType.BOOLEAN);
    WindowFrame earlierRows =
        new WindowFrame(
            WindowFrame.Unit.ROWS,
            WindowFrame.DEFAULT.start(),
            WindowFrame.DEFAULT.end(),
            WindowFrame.Exclusion.CURRENT_ROW);
    builder.setPlan(
        new Window(
            builder.getPlan(),
            key.stream().distinct().toList(),
            order,
            List.of(new WindowCall(isFreed, "bool_or", List.of(frees), null, earlierRows))));
    return builder.computeColumn(new Coalesce(List.of(isFreed, Constant.FALSE)));
  }

  /**
   * The query also returns the skipped rows, so that their shards can check that they still exist.
   */
  private BoundStatement.Write bindUpsert(
      List<SelectItem> returning,
      PlanBuilder builder,
      List<Column> proposedRow,
      List<SortKey> order,
      boolean hasDistinctKeys,
      BiFunction<List<Column>, List<Column>, Action> actionBinder) {
    PlanNode source = builder.getPlan();
    List<Column> violations = computeViolations(builder, proposedRow);
    // A join does not keep the order of the proposed rows.
    List<SortKey> rowOrder =
        !returning.isEmpty() && hasSeveralRows(builder.getPlan()) ? order : List.of();
    Column isFreed =
        hasDistinctKeys ? null : markFreedKeys(builder, proposedRow, order, actionBinder);
    Scan existing = FromBinder.createScan(context, table, true);
    ConflictKey conflictKey = conflictKeys.getFirst();
    List<Column> key = conflictKey.selectColumns(proposedRow);
    Expression isSameKey = conflictKey.createMatch(proposedRow, writes.getRow(existing));
    if (isFreed != null) {
      isSameKey = Expressions.createConjunction(List.of(isSameKey, new Not(isFreed)));
      // A key is deleted before it is inserted again.
      rowOrder = ImmutableLists.concatenate(order, List.of(new SortKey(isFreed, false, false)));
    }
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
    boolean checksUpdates = updatesRows && writes.policies.isActive();
    List<Command> commands = List.of(Command.UPDATE, Command.SELECT);
    List<Column> existingRow =
        checksUpdates
            ? maskHiddenRow(builder, writes.getRow(existing), commands)
            : writes.getRow(existing);
    Action action = actionBinder.apply(existingRow, proposedRow);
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
                  writes.policies.bindCheck(
                      new Not(isNew), writes.getRow(existing), commands, false),
                  condition));
    }
    Expression writeTest =
        hasUniqueKey || !updatesRows
            ? condition
            : rejectSecondWrite(builder, key, isFreed, order, condition, violations);
    Column isWritten =
        builder.computeColumn(
            new Coalesce(
                Stream.concat(violations.stream(), Stream.of(writeTest, Constant.FALSE)).toList()));
    Expression keepsProposedRow =
        new Or(Stream.concat(Stream.of(isNew, new Not(isWritten)), violations.stream()).toList());
    List<Column> row =
        updatesRows
            ? writes.computeRow(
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
          writes.addChecks(
              builder,
              row,
              writes.policies.bindCheck(
                  new And(List.of(new Not(isNew), isWritten)), row, commands, true));
    }
    List<Expression> address =
        new ArrayList<>(
            updatesRows ? writes.getRowAddress(existing, true) : writes.getLockAddress(existing));
    if (updatesRows && !violations.isEmpty() && context.properties.isVolatile(builder.getPlan())) {
      // No second evaluation could tell that the proposed row is invalid, and not that of the
      // action.
      address.set(
          0,
          builder.computeColumn(
              PlanBuilder.createGuarded(new IsNull(violations.getFirst()), address.getFirst())));
    }
    BoundStatement.Write write =
        writes.createWrite(
            BoundStatement.WriteKind.INSERT,
            builder,
            address,
            row,
            writes.createNamespace(writes.targetName, row),
            returning,
            new WriteBinder.Conflicts(isWritten, conflictKeys, false, updatesRows, rowOrder),
            writes.listKeyOrdinals().stream()
                .allMatch(
                    ordinal ->
                        updatedRow.get(ordinal).equals(existingRow.get(ordinal))
                            || (conflictKey.ordinals().contains(ordinal)
                                && updatedRow.get(ordinal).equals(proposedRow.get(ordinal)))));
    return updatesRows && onConflict.where() == null && returning.isEmpty() && write.keepsKeys()
        ? write.withDeferrableUpsert(
            new DeferrableUpsertBinder(writes, proposedRow, existingRow)
                .tryBind(source, updatedRow))
        : write;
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
              key.createMatch(row, writes.getRow(existing)),
              null));
      List<Expression> earlier = address;
      List<Expression> found = writes.getLockAddress(existing);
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
    return writes.createWrite(
        BoundStatement.WriteKind.INSERT,
        builder,
        address,
        row,
        writes.createNamespace(writes.targetName, row),
        returning,
        new WriteBinder.Conflicts(
            builder.computeColumn(new Coalesce(writeTests)), conflictKeys, true, false, order),
        true);
  }

  /**
   * As in PostgreSQL, NOT NULL, CHECK and domains hold for a proposed row even if it is not
   * inserted. Returns at most one column, which is TRUE for a row that violates one, and else NULL.
   * Such a row is written as proposed, and so raises 23502 or 23514.
   */
  private List<Column> computeViolations(PlanBuilder builder, List<Column> row) {
    // Testing the vectors of a long VALUES list is faster than inspecting its constants.
    Set<Column> nonNullColumns =
        builder.getPlan() instanceof Values values && values.rows().size() > MAX_INSPECTED_ROW_COUNT
            ? Set.of()
            : context.properties.getNonNullColumns(builder.getPlan());
    boolean canSourceFail = containsFailure(builder.getPlan());
    UserTypes types = new UserTypes(context);
    List<Expression> checks = new ArrayList<>();
    for (int ordinal = 0; ordinal < row.size(); ordinal++) {
      ColumnDescriptor column = table.columns().get(ordinal);
      if (types.hasConstraints(column)) {
        // The elements of an array that is marked with its domain would pass unchecked.
        Column unchecked = new DomainValues(context).withDomain(row.get(ordinal), null);
        checks.add(evaluateForError(types.addChecks(unchecked, column)));
      }
      if (!column.isNullable() && !nonNullColumns.contains(row.get(ordinal))) {
        checks.add(new IsNull(row.get(ordinal)));
      } else if (canSourceFail) {
        checks.add(evaluateForError(row.get(ordinal)));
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

  /** Returns FALSE, but reads {@code value}, so that its error is raised also for a skipped row. */
  private static Expression evaluateForError(Expression value) {
    return new Case(List.of(new IsNull(value), Constant.FALSE, Constant.FALSE));
  }

  private static boolean containsFailure(PlanNode plan) {
    if (plan instanceof Values values) {
      // Nearly all cells of a batch are constants.
      return Iterables.any(
          Iterables.concat(values.rows()),
          cell -> !(cell instanceof Constant) && ExpressionFailures.needsGuard(cell));
    }
    return NodeExpressions.getExpressions(plan).stream().anyMatch(ExpressionFailures::needsGuard)
        || plan.getInputs().stream().anyMatch(ConflictBinder::containsFailure);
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

  /**
   * Returns {@code isWritten} as a value that raises 21000, as PostgreSQL does, for a proposed row
   * that follows a written one with the same key. Among rows that {@code order} does not
   * distinguish, the written ones come last. The rows after {@code isFreed} are counted apart.
   */
  private Expression rejectSecondWrite(
      PlanBuilder builder,
      List<Column> key,
      @Nullable Column isFreed,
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
            Stream.concat(key.stream(), Stream.ofNullable(isFreed)).distinct().toList(),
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
  record Action(List<Expression> updatedRow, Expression condition) {}

  static Action bindAction(
      WriteBinder writes,
      Statement.OnConflict onConflict,
      List<Column> existingRow,
      List<Column> proposedRow) {
    Scope conflictScope =
        writes.scope.withNamespace(
            writes
                .createNamespace(writes.targetName, existingRow)
                .concatenate(writes.createNamespace("excluded", proposedRow)));
    return new Action(
        writes.target.bindAssignments(conflictScope, onConflict.assignments(), existingRow),
        conflictScope.enterClause(Clause.WHERE).bindCondition("WHERE", onConflict.where()));
  }

  /** Returns a copy of {@code row} that is all NULL unless {@code commands} may access it. */
  private List<Column> maskHiddenRow(
      PlanBuilder builder, List<Column> row, List<Command> commands) {
    Column isVisible = builder.computeColumn(writes.policies.bindCondition(row, commands, false));
    return writes.computeRow(
        builder, row.stream().map(column -> PlanBuilder.createGuarded(isVisible, column)).toList());
  }
}
