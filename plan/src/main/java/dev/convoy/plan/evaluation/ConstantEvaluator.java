package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.TypeKind;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.function.Casts;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions that read no column. */
public final class ConstantEvaluator {
  // A value that needs more memory than this, plus a multiple of its operands, is left to the
  // query.
  private static final long MAX_FOLDING_BYTES = 4 << 20;
  private static final long MAX_FOLDING_GROWTH = 100;
  // A plan may have thousands of constants, which no reservation covers.
  private static final int MAX_TEXT_GROWTH = 16 << 10;

  private ConstantEvaluator() {}

  /** Returns the boxed value of an expression that reads no column. */
  public static @Nullable Object evaluate(Expression expression, EvaluationContext context) {
    Cancellation.checkCancellation();
    if (expression instanceof Cast cast && isScalarCast(cast)) {
      Constant operand = (Constant) cast.operand();
      return operand.value() == null
          ? null
          : Casts.convertValue(operand.value(), operand.type(), cast.type(), cast.mode(), context);
    }
    return expression instanceof Constant constant
        ? constant.value()
        : ExpressionCompiler.compile(expression, List.of(), context)
            .evaluate(new Batch(1))
            .getValue(0);
  }

  /**
   * Replaces the non-volatile subexpressions that read no column by their values; one that raises
   * an error stays, so that it fails only if a row reaches it. Also clears {@code canFail} where
   * constant arguments allow it, and applies {@link MonotonicComparisons}.
   */
  public static Expression foldConstants(Expression expression, EvaluationContext context) {
    return foldConstants(expression, Set.of(), context);
  }

  /** As above, but does not replace a function of one of {@code keptColumns} by a range. */
  public static Expression foldConstants(
      Expression expression, Set<Column> keptColumns, EvaluationContext context) {
    return Expressions.rewrite(
        expression,
        node ->
            switch (foldNode(node, context)) {
              case Call call -> refineFailure(call);
              case Comparison comparison ->
                  MonotonicComparisons.unwrap(comparison, keptColumns, context);
              case InList list -> MonotonicComparisons.unwrap(list, keptColumns, context);
              case Expression folded -> folded;
            });
  }

  /** Folds {@code node} if all of its operands are constants. */
  static Expression foldNode(Expression node, EvaluationContext context) {
    if (node instanceof Constant
        || node instanceof Column
        || node instanceof Parameter
        || (node instanceof Call call && call.function().isVolatile())) {
      return node;
    }
    long operandBytes = 0;
    for (Expression operand : node.getOperands()) {
      if (!(operand instanceof Constant constant)) {
        return node;
      }
      operandBytes += BoxedValues.estimateBytes(constant.value());
    }
    try {
      Constant folded =
          ValueMemory.callWithLimit(
              Math.min(
                  MAX_FOLDING_BYTES + MAX_FOLDING_GROWTH * operandBytes,
                  ValueMemory.DEFAULT_LIMIT_BYTES),
              () -> new Constant(node.type(), evaluate(node, context)));
      return folded.value() instanceof String text && text.length() > operandBytes + MAX_TEXT_GROWTH
          ? node
          : folded;
    } catch (SqlException deferred) {
      Cancellation.checkCancellation();
      return node;
    }
  }

  /** Returns the value of each constant, and null for each other expression. */
  static List<@Nullable Object> getConstants(List<Expression> expressions) {
    List<@Nullable Object> values = new ArrayList<>();
    expressions.forEach(
        expression ->
            values.add(expression instanceof Constant constant ? constant.value() : null));
    return values;
  }

  private static Call refineFailure(Call call) {
    FunctionSignature function = call.function();
    if (!function.canFail()
        || DeferredErrors.isApplicable(call)
        || SetChecks.isCheck(call)
        || call.arguments().stream().noneMatch(Constant.class::isInstance)
        || FunctionRegistry.resolve(
                function.name(), function.argumentTypes(), getConstants(call.arguments()))
            .canFail()) {
      return call;
    }
    return new Call(function.withoutFailure(), call.arguments());
  }

  /** Each value of a long VALUES list has such a cast, which needs no kernel. */
  private static boolean isScalarCast(Cast cast) {
    return cast.operand() instanceof Constant operand
        && operand.type().elementType() == null
        && cast.type().elementType() == null
        && (operand.type().kind() == TypeKind.UNKNOWN
            || operand.type().isInteger()
            || operand.type().kind() == TypeKind.NUMERIC
            || operand.type().kind() == TypeKind.VARCHAR);
  }
}
