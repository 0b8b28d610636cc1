package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.function.EvaluationContext;
import java.util.List;

/** Compiles expressions. */
@SuppressWarnings("DoNotCallSuggester")
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static CompiledExpression compile(
      Expression expression, List<Column> input, EvaluationContext context) {
    throw new UnsupportedOperationException();
  }

  public static CompiledFilter compileFilter(
      Expression predicate, List<Column> input, EvaluationContext context) {
    throw new UnsupportedOperationException();
  }
}
