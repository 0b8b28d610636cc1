package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.function.Casts;

/**
 * Decides whether an expression can raise an error that depends on its values. Resource limits do
 * not count.
 */
public final class ExpressionFailures {
  private ExpressionFailures() {}

  public static boolean canFail(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            (node instanceof Cast cast && Casts.canFail(cast.operand().type(), cast.type()))
                || (node instanceof Call call && call.function().canFail()));
  }
}
