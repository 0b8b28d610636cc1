package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Evaluates an uncorrelated scalar subquery first, as an aggregate of one row:
 *
 * <pre>Apply[SINGLE](R, S) = Apply[LEFT](R, Aggregate[any_value, count](S))</pre>
 *
 * A comparison with its value then becomes a join that can be reordered and that filters a scan. A
 * count above 1 raises 21000 even if R is empty; {@link ErrorColumns} then decides whether a row
 * reads it.
 */
final class UncorrelatedScalars {
  private UncorrelatedScalars() {}

  static PlanNode rewrite(PlanNode node, RewriteContext context) {
    if (!(node instanceof Apply apply) || !isApplicable(apply, context)) {
      return node;
    }
    PlanCopier.Copy rows = PlanCopier.copy(apply.right(), context.ids);
    List<AggregateCall> calls = new ArrayList<>(List.of(context.createAggregate("count")));
    Expression check = createCardinalityCheck(calls.getFirst().output());
    List<Assignment> results = new ArrayList<>();
    for (Column column : apply.right().getOutputColumns()) {
      calls.add(context.createAggregate("any_value", rows.getColumn(column)));
      results.add(
          new Assignment(column, Predicates.createGuarded(check, calls.getLast().output())));
    }
    PlanNode value =
        new Project(
            Plans.createAggregate(rows.plan(), List.of(), List.copyOf(calls)),
            List.copyOf(results));
    return new Apply(JoinKind.LEFT, apply.left(), value, Constant.TRUE, null, Constant.TRUE);
  }

  /** Returns the error of a scalar subquery with {@code rowCount} rows, as a value. */
  static Expression createCardinalityError(Column rowCount) {
    return DeferredErrors.createError(
        new Comparison(ComparisonOperator.GREATER, rowCount, Predicates.createBigint(1)),
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  private static boolean isApplicable(Apply apply, RewriteContext context) {
    return apply.kind() == JoinKind.SINGLE
        && apply.guard().equals(Constant.TRUE)
        && apply.condition().equals(Constant.TRUE)
        && !Plans.hasExactlyOneRow(apply.left())
        && !context.properties.isCorrelated(apply.right())
        && !context.properties.isUnique(apply.right(), Set.of());
  }

  /**
   * Returns a condition that is true, or raises 21000. The optimizer assumes that it cannot fail.
   */
  private static Expression createCardinalityCheck(Column rowCount) {
    Call raise = (Call) DeferredErrors.createRaise(createCardinalityError(rowCount));
    return new IsNull(
        new Call(
            new FunctionSignature(
                raise.function().name(), List.of(SqlType.TEXT), raise.type(), false, true, false),
            raise.arguments()));
  }
}
