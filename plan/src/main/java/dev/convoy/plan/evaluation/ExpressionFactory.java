package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.EvaluationContext;
import java.util.List;

/** Builds well-typed expressions. */
@SuppressWarnings("DoNotCallSuggester")
public final class ExpressionFactory {
  public ExpressionFactory(EvaluationContext context) {}

  public Expression createCall(String name, List<Expression> arguments) {
    throw new UnsupportedOperationException();
  }

  public Expression createComparison(
      ComparisonOperator operator, Expression left, Expression right) {
    throw new UnsupportedOperationException();
  }

  public Expression createInList(Expression operand, List<Expression> values) {
    throw new UnsupportedOperationException();
  }

  public Expression createQuantified(
      ComparisonOperator operator, boolean isAll, Expression left, Expression array) {
    throw new UnsupportedOperationException();
  }

  public Expression coerce(Expression operand, SqlType type, CoercionContext coercion) {
    throw new UnsupportedOperationException();
  }

  public SqlType getCommonType(String construct, List<Expression> branches) {
    throw new UnsupportedOperationException();
  }

  public List<Expression> unify(String construct, List<Expression> branches) {
    throw new UnsupportedOperationException();
  }
}
