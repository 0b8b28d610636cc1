package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions that read no column. */
public final class ConstantEvaluator {
  private ConstantEvaluator() {}

  /** Returns the boxed value of an expression that reads no column. */
  public static @Nullable Object evaluate(Expression expression, EvaluationContext context) {
    return expression instanceof Constant constant
        ? constant.value()
        : ExpressionCompiler.compile(expression, List.of(), context)
            .evaluate(new Batch(1))
            .getValue(0);
  }

  /**
   * Replaces the non-volatile subexpressions that read no column by their values. One that raises
   * an error stays, so that it fails only if a row reaches it.
   */
  public static Expression foldConstants(Expression expression, EvaluationContext context) {
    return Expressions.rewrite(expression, node -> foldNode(node, context));
  }

  /** Folds {@code node} if all of its operands are constants. */
  static Expression foldNode(Expression node, EvaluationContext context) {
    if (node instanceof Constant
        || node instanceof Column
        || (node instanceof Call call && call.function().isVolatile())) {
      return node;
    }
    for (Expression operand : node.getOperands()) {
      if (!(operand instanceof Constant)) {
        return node;
      }
    }
    try {
      return new Constant(node.type(), evaluate(node, context));
    } catch (SqlException deferred) {
      return node;
    }
  }
}
