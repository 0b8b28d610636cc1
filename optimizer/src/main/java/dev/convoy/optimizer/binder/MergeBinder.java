package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.Casts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Binds MERGE as a join of the source with the target, in which each row takes the action of the
 * first clause that applies to it.
 */
final class MergeBinder {
  private final BindingContext context;
  private final Statement.Merge merge;
  private final WriteBinder writes;
  private final Scan scan;
  private final Column rowId;
  private boolean keepsKeys = true;

  MergeBinder(BindingContext context, Statement.Merge merge) {
    this.context = context;
    this.merge = merge;
    writes = new WriteBinder(context, merge.with(), merge.target());
    scan = FromBinder.createScan(context, writes.target.descriptor(), true);
    rowId = scan.columns().getLast();
  }

  BoundStatement.Write bindMerge() {
    rejectUnreachableClauses();
    FromBinder.Source source =
        new FromBinder(writes.scope).bindItems(null, List.of(merge.source()));
    Scope matchedScope =
        writes.scope.withNamespace(
            source
                .namespace()
                .concatenate(writes.createNamespace(writes.targetName, writes.getRow(scan))));
    Function<MergeClause, Scope> getScope =
        clause ->
            clause.isMatched() ? matchedScope : writes.scope.withNamespace(source.namespace());
    Expression condition =
        matchedScope.enterClause(Clause.JOIN_CONDITION).bindCondition("JOIN/ON", merge.condition());
    PlanBuilder builder =
        new PlanBuilder(
            context,
            new LogicalJoinBuilder(
                    context,
                    source.plan(),
                    writes.policies.filterRows(scan, List.of(Command.SELECT)))
                .createJoin(
                    merge.clauses().stream().allMatch(MergeClause::isMatched)
                        ? FromItem.JoinType.INNER
                        : FromItem.JoinType.LEFT,
                    condition));
    if (context.parameters.isOrderedInference()) {
      for (MergeClause clause : merge.clauses()) {
        var _ = bindCondition(clause, getScope.apply(clause));
        var _ = bindAction(clause, getScope.apply(clause));
      }
    }
    Column clauseIndex = builder.computeColumn(bindClauseIndex(getScope));
    builder.addFilter(hasAction(clauseIndex, action -> !(action instanceof MergeClause.DoNothing)));
    rejectRepeatedTargets(builder);
    List<Column> row =
        new ArrayList<>(
            addPolicyChecks(
                builder,
                clauseIndex,
                writes.computeRow(builder, bindNewRow(clauseIndex, condition, getScope))));
    row.add(
        builder.computeColumn(
            new Not(hasAction(clauseIndex, MergeClause.Delete.class::isInstance))));
    return writes.createWrite(
        BoundStatement.WriteKind.MERGE,
        builder,
        writes.getRowAddress(scan, true),
        row,
        Namespace.EMPTY,
        List.of(),
        null,
        keepsKeys);
  }

  /** As in PostgreSQL, a visible row that its action may not change is an error. */
  private List<Column> addPolicyChecks(PlanBuilder builder, Column clauseIndex, List<Column> row) {
    PolicyBinder policies = writes.policies;
    if (!policies.isActive()) {
      return row;
    }
    Expression isUpdate = hasAction(clauseIndex, MergeClause.Update.class::isInstance);
    Expression isDelete = hasAction(clauseIndex, MergeClause.Delete.class::isInstance);
    Expression isInsert = hasAction(clauseIndex, MergeClause.Insert.class::isInstance);
    return writes.addChecks(
        builder,
        row,
        policies.bindCheck(isUpdate, writes.getRow(scan), List.of(Command.UPDATE), false),
        policies.bindCheck(isDelete, writes.getRow(scan), List.of(Command.DELETE), false),
        policies.bindCheck(isUpdate, row, List.of(Command.UPDATE, Command.SELECT), true),
        policies.bindCheck(isInsert, row, List.of(Command.INSERT), true));
  }

  private void rejectUnreachableClauses() {
    Set<Boolean> decidedCases = new HashSet<>();
    for (MergeClause clause : merge.clauses()) {
      if (decidedCases.contains(clause.isMatched())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      if (clause.condition() == null) {
        decidedCases.add(clause.isMatched());
      }
    }
  }

  /** Returns the index of the first clause that applies to a row, or NULL. */
  private Expression bindClauseIndex(Function<MergeClause, Scope> getScope) {
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < merge.clauses().size(); index++) {
      MergeClause clause = merge.clauses().get(index);
      operands.add(
          PlanBuilder.createGuarded(
              clause.isMatched() ? new Not(new IsNull(rowId)) : new IsNull(rowId),
              bindCondition(clause, getScope.apply(clause))));
      operands.add(createIndex(index));
    }
    operands.add(new Constant(SqlType.INTEGER, null));
    return new Case(List.copyOf(operands));
  }

  private Expression hasAction(Column clauseIndex, Predicate<MergeClause.Action> isSelected) {
    return context.factory.createInList(
        clauseIndex,
        IntStream.range(0, merge.clauses().size())
            .filter(index -> isSelected.test(merge.clauses().get(index).action()))
            .mapToObj(MergeBinder::createIndex)
            .toList());
  }

  /** Raises 21000 if two source rows would change one target row. */
  private void rejectRepeatedTargets(PlanBuilder builder) {
    List<Column> key = writes.getRowKeyColumns(scan);
    if (context.properties.isUnique(builder.getPlan(), Set.copyOf(key))) {
      return;
    }
    // The unmatched rows get ids of their own, so that they do not form one partition.
    List<Column> partitionKeys = new ArrayList<>(key);
    partitionKeys.set(
        key.indexOf(rowId),
        builder.computeColumn(
            new Coalesce(List.of(rowId, context.factory.createCall("unique_row_id", List.of())))));
    Column matchCount = context.ids.createColumn("count", SqlType.BIGINT);
    builder.setPlan(
        new Window(
            builder.getPlan(),
            List.copyOf(partitionKeys),
            List.of(),
            List.of(
                new WindowCall(matchCount, "count", List.of(rowId), null, WindowFrame.DEFAULT))));
    builder.addFilter(
        new IsNull(
            DeferredErrors.createRaise(
                new Comparison(
                    ComparisonOperator.GREATER, matchCount, new Constant(SqlType.BIGINT, 1L)),
                SqlState.CARDINALITY_VIOLATION,
                "MERGE command cannot affect a row of \""
                    + scan.table().name()
                    + "\" a second time")));
  }

  /** Returns the row that the clause at {@code clauseIndex} inserts or updates to. */
  private List<Expression> bindNewRow(
      Column clauseIndex, Expression condition, Function<MergeClause, Scope> getScope) {
    List<Expression> row = new ArrayList<>(writes.getRow(scan));
    for (int index = 0; index < merge.clauses().size(); index++) {
      MergeClause clause = merge.clauses().get(index);
      List<Expression> values = bindAction(clause, getScope.apply(clause));
      if (clause.action() instanceof MergeClause.Update) {
        keepsKeys &= writes.keepsKeys(scan, values);
      } else if (clause.action() instanceof MergeClause.Insert) {
        keepsKeys &= insertsMatchedKey(condition, values);
      }
      Expression isChosen =
          new Comparison(ComparisonOperator.EQUAL, clauseIndex, createIndex(index));
      for (int ordinal = 0; ordinal < values.size(); ordinal++) {
        row.set(ordinal, new Case(List.of(isChosen, values.get(ordinal), row.get(ordinal))));
      }
    }
    return row;
  }

  /**
   * Returns whether {@code row} has the primary key that {@code condition} looks up. Only then does
   * its insert lock the key whose absence has selected the clause.
   */
  private boolean insertsMatchedKey(Expression condition, List<Expression> row) {
    return writes.table.primaryKey().stream()
        .allMatch(
            ordinal -> {
              Set<Expression> operands =
                  Set.copyOf(
                      List.of(scan.columns().get(ordinal), removeExactCasts(row.get(ordinal))));
              return !Expressions.isVolatile(row.get(ordinal))
                  && Expressions.getConjuncts(condition).stream()
                      .anyMatch(
                          conjunct ->
                              conjunct instanceof Comparison(var operator, var left, var right)
                                  && operator == ComparisonOperator.EQUAL
                                  && operands.equals(
                                      Set.copyOf(
                                          List.of(
                                              removeExactCasts(left), removeExactCasts(right)))));
            });
  }

  private static Expression removeExactCasts(Expression value) {
    return value instanceof Cast(Expression operand, SqlType type, _)
            && (Casts.isIdentity(operand.type(), type)
                || (operand.type().isInteger() && type.isInteger()))
        ? removeExactCasts(operand)
        : value;
  }

  private static Expression bindCondition(MergeClause clause, Scope scope) {
    return scope.enterClause(Clause.WHERE).bindCondition("WHEN", clause.condition());
  }

  /** Returns the row that {@code clause} writes, or no values. */
  private List<Expression> bindAction(MergeClause clause, Scope scope) {
    return switch (clause.action()) {
      case MergeClause.Update update ->
          writes.target.bindAssignments(scope, update.assignments(), writes.getRow(scan));
      case MergeClause.Insert insert -> bindInsertedRow(insert, scope);
      case MergeClause.Delete _, MergeClause.DoNothing _ -> List.of();
    };
  }

  private List<Expression> bindInsertedRow(MergeClause.Insert insert, Scope scope) {
    TargetTable target = writes.target;
    List<Integer> ordinals =
        InsertBinder.selectOrdinals(
            insert.columnNames(), target.getOrdinals(insert.columnNames()), insert.values().size());
    ExpressionBinder expressions = scope.enterClause(Clause.VALUES);
    return target.completeInsertedRow(
        ordinals,
        IntStream.range(0, ordinals.size())
            .mapToObj(
                index ->
                    target.bindValue(expressions, ordinals.get(index), insert.values().get(index)))
            .toList(),
        insert.overriding(),
        index -> insert.values().get(index) instanceof Term.DefaultValue);
  }

  private static Expression createIndex(int index) {
    return new Constant(SqlType.INTEGER, (long) index);
  }
}
