package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;

/** Decides whether an expression can raise an error. */
public final class ExpressionFailures {
  private ExpressionFailures() {}

  public static boolean canFail(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node -> node instanceof Cast || (node instanceof Call call && call.function().canFail()));
  }
}
