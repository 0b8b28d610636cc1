package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.With;

/**
 * Assumes that a difference of two times in the argument of an aggregate does not fail, which it
 * does only for infinite or extreme times. The aggregate can then be computed for all keys, without
 * a join with the domain. {@link StrictPlans} confirms an error: it puts each such difference in a
 * CASE, into which this rewrite does not look.
 */
final class TimeDifferenceSpeculation {
  private TimeDifferenceSpeculation() {}

  static PlanNode rewrite(PlanNode boundPlan, RewriteContext context) {
    if (!isBlocking(boundPlan)
        || !Plans.containsMatch(boundPlan, Apply.class::isInstance)
        || context.properties.isVolatile(boundPlan)) {
      return boundPlan;
    }
    return Plans.rewriteBottomUp(
        boundPlan,
        node ->
            node instanceof Aggregate aggregate && aggregate.input() instanceof Project project
                ? Plans.replaceFirstInput(
                    node, NodeExpressions.mapExpressions(project, item -> markTotal(item, context)))
                : node);
  }

  /** Returns whether all errors precede the first row, after which a query cannot run again. */
  private static boolean isBlocking(PlanNode node) {
    return switch (node) {
      case Sort _ -> true;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Limit limit -> !limit.order().isEmpty() || isBlocking(limit.input());
      case Project project -> isBlocking(project.input());
      case With with -> isBlocking(with.body());
      default -> false;
    };
  }

  private static Expression markTotal(Expression expression, RewriteContext context) {
    if (!(expression instanceof Call || expression instanceof Cast)) {
      return expression;
    }
    if (StrictPlans.isTimeDifference(expression) && Expressions.isSmall(expression)) {
      return context.factory.createTotalCall("-", expression.getOperands());
    }
    return expression.withOperands(
        expression.getOperands().stream().map(operand -> markTotal(operand, context)).toList());
  }
}
