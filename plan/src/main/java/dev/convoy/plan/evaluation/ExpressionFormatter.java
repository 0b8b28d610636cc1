package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.function.Function;

/** Writes expressions as SQL, for EXPLAIN. */
public final class ExpressionFormatter {
  private ExpressionFormatter() {}

  public static String format(Expression expression) {
    return format(expression, Column::name);
  }

  public static String format(Expression expression, Function<Column, String> columnNames) {
    return expression.toString();
  }
}
