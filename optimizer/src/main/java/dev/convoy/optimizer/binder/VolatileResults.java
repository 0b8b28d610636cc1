package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Project;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each call of a function its own evaluation of a volatile select list. As an uncorrelated
 * subquery, the body would run once for all rows. The values of {@code rows} are not yet projected.
 */
record VolatileResults(BindingContext context, Relation rows) {
  boolean isVolatile() {
    return rows.values().stream()
        .anyMatch(
            value ->
                Expressions.isVolatile(value)
                    || context.deferredValues.containsVolatileValue(value));
  }

  /** Returns the only value as an expression of the caller, which is NULL if there is no row. */
  Expression hoistValue() {
    Column hasRow = context.ids.createColumn("has_row", SqlType.BOOLEAN);
    List<Assignment> assignments =
        Stream.concat(
                rows.plan().getOutputColumns().stream()
                    .map(column -> new Assignment(column, column)),
                Stream.of(new Assignment(hasRow, Constant.TRUE)))
            .toList();
    var _ = context.deferredValues.addSingleRowSubquery(new Project(rows.plan(), assignments));
    return PlanBuilder.createGuarded(hasRow, rows.values().getFirst());
  }

  /** If the values are volatile, adds a filter that is always true and reads the caller's row. */
  Relation correlateRows() {
    if (!isVolatile()) {
      return rows;
    }
    Expression callerValue =
        context.deferredValues.shareValue(context.factory.createCall("random", List.of()));
    return rows.withPlan(
        new Filter(
            rows.plan(),
            context.factory.createComparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                callerValue,
                new Constant(callerValue.type(), 0.0))));
  }
}
