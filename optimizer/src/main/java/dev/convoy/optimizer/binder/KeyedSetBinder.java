package dev.convoy.optimizer.binder;

import dev.convoy.optimizer.binder.WriteSetBinder.Form;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds UPDATE or DELETE statements, each of which selects another primary key and keeps it, as one
 * join of the table with their keys.
 */
final class KeyedSetBinder extends WriteSetBinder {
  /** {@code condition} is the WHERE clause without the equalities of {@code key}. */
  private record Change(List<Expression> key, Expression condition, List<Expression> newRow) {}

  private final Scan scan;
  private final List<Column> oldRow;
  private final Scope rowScope;
  private final List<Change> changes = new ArrayList<>();

  KeyedSetBinder(BindingContext context, Form form) {
    super(context, form);
    scan = FromBinder.createScan(context, writes.table, true);
    oldRow = writes.getRow(scan);
    rowScope = writes.scope.withNamespace(writes.createNamespace(writes.targetName, oldRow));
  }

  @Override
  Membership bindStatement(Statement statement) {
    return statement instanceof Statement.Update update
        ? bindChange(update.where(), update.assignments())
        : bindChange(((Statement.Delete) statement).where(), List.of());
  }

  private Membership bindChange(@Nullable Term where, List<Statement.SetClause> assignments) {
    List<Expression> conjuncts =
        new ArrayList<>(
            Expressions.getConjuncts(
                rowScope.enterClause(Clause.WHERE).bindCondition("WHERE", where)));
    List<Expression> key = keys.extractKey(conjuncts, oldRow);
    List<Expression> newRow = writes.target.bindAssignments(rowScope, assignments, oldRow);
    if (key == null
        || !isSelfContained(conjuncts)
        || !isSelfContained(newRow)
        || !writes.keepsKeys(scan, newRow)) {
      return Membership.REFUSED;
    }
    Membership membership = keys.addKey(key);
    if (membership == Membership.ADDED) {
      changes.add(new Change(key, Expressions.createConjunction(conjuncts), newRow));
    }
    return membership;
  }

  @Override
  BoundStatement.Write createWrite() {
    StatementValues values = new StatementValues(context, changes.size());
    values.addColumn(writes.createStatementIndex(), StatementValues::createIndexConstant);
    List<Column> key = writes.createValueColumns(writes.table.primaryKey());
    IntStream.range(0, key.size())
        .forEach(
            part -> values.addColumn(key.get(part), index -> changes.get(index).key().get(part)));
    Expression condition =
        values.mergeExpressions(changes.stream().map(Change::condition).toList());
    List<Expression> newValues = values.mergeRows(changes.stream().map(Change::newRow).toList());
    PlanBuilder builder =
        new PlanBuilder(
            context,
            new Join(
                JoinKind.INNER, scan, values.createPlan(), keys.createMatch(key, oldRow), null));
    if (!condition.equals(Constant.TRUE)) {
      builder.addFilter(condition);
    }
    boolean isUpdate = form.kind() == BoundStatement.WriteKind.UPDATE;
    List<Column> row = isUpdate ? writes.computeRow(builder, newValues) : oldRow;
    return writes.createWrite(
        form.kind(),
        builder,
        writes.getRowAddress(scan, isUpdate),
        isUpdate ? row : List.of(),
        writes.createNamespace(writes.targetName, row),
        form.returning(),
        null,
        isUpdate);
  }
}
