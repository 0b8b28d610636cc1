package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlState;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CastMode;
import dev.convoy.types.function.Casts;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether an expression can raise an error that depends on its values. Resource limits do
 * not count.
 */
public final class ExpressionFailures {
  public static final Set<SqlState> OVERFLOW_STATES =
      Set.of(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, SqlState.DATETIME_FIELD_OVERFLOW);

  private static final Set<String> OVERFLOWING_OPERATORS = Set.of("+", "-", "*");
  private static final Set<String> TIME_ARITHMETIC = Set.of("+", "-", "date_trunc");
  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private ExpressionFailures() {}

  public static boolean canFail(Expression expression) {
    return containsUncaught(expression, ExpressionFailures::canNodeFail);
  }

  /**
   * Returns whether {@code expression} raises an error explicitly. The optimizer must not evaluate
   * it on additional rows, as it may any other expression that can fail.
   */
  public static boolean hasRaise(Expression expression) {
    return containsUncaught(
        expression,
        node ->
            node instanceof Call call
                && call.function().canFail()
                && DeferredErrors.isApplicable(call));
  }

  /** Returns whether {@code expression}, or one that the optimizer derives from it, can fail. */
  public static boolean canRaiseAfterRewrite(Expression expression) {
    return canRaiseAny(expression, OVERFLOW_STATES);
  }

  /**
   * Returns false only if neither {@code expression} nor one that the optimizer derives from it can
   * raise one of the data errors {@code states}.
   */
  public static boolean canRaiseAny(Expression expression, Set<SqlState> states) {
    return containsUncaught(expression, node -> canNodeRaiseAny(node, states));
  }

  private static boolean canNodeRaiseAny(Expression node, Set<SqlState> states) {
    // A range join derives checked casts of its bounds from the cast of a comparison.
    if (states.contains(SqlState.DATETIME_FIELD_OVERFLOW)
        && (canExceedTimeRange(node)
            || (node instanceof Cast cast && cast.mode() == CastMode.COMPARISON))) {
      return true;
    }
    boolean canOnlyOverflow =
        node instanceof Call call
            && OVERFLOWING_OPERATORS.contains(call.function().name())
            && call.type().getPhysicalType() != PhysicalType.TEXT
            && call.type().getPhysicalType() != PhysicalType.OBJECT;
    return canNodeFail(node) && !(canOnlyOverflow && Collections.disjoint(states, OVERFLOW_STATES));
  }

  private static boolean canNodeFail(Expression node) {
    return (node instanceof Cast cast && Casts.canFail(cast.operand().type(), cast.type()))
        || (node instanceof Call call && call.function().canFail());
  }

  private static boolean containsUncaught(Expression node, Predicate<Expression> predicate) {
    if (DeferredErrors.catchesErrors(node)) {
      return false;
    }
    for (Expression operand : node.getOperands()) {
      if (containsUncaught(operand, predicate)) {
        return true;
      }
    }
    return predicate.test(node);
  }

  /**
   * Returns whether an evaluator must keep {@code expression} from the rows that do not reach it.
   */
  public static boolean needsGuard(Expression expression) {
    return canRaise(expression)
        || Expressions.containsMatch(expression, ExpressionFailures::canExceedTimeRange);
  }

  /** Returns whether {@code node} itself raises 22008 for a time near an end of its range. */
  private static boolean canExceedTimeRange(Expression node) {
    return switch (node) {
      case Cast cast ->
          cast.mode() != CastMode.COMPARISON
              && Casts.canExceedTimeRange(cast.operand().type(), cast.type());
      case Call call ->
          TIME_KINDS.contains(call.type().kind())
              && TIME_ARITHMETIC.contains(call.function().name());
      default -> false;
    };
  }

  /** Returns whether {@code expression} can fail or contains a speculative check. */
  public static boolean canRaise(Expression expression) {
    return canFail(expression)
        || Expressions.containsMatch(expression, ExpressionFailures::isSpeculativeCheck);
  }

  /**
   * Returns whether {@code expression} is a predicate that is true unless it raises an error, and
   * that the optimizer moves as if it could not fail.
   */
  public static boolean isSpeculativeCheck(Expression expression) {
    return expression instanceof Call call && call.function().name().equals("require_finite");
  }

  /** Returns whether {@code expression} is a speculative check that also accepts NULL. */
  public static boolean isTrueUnlessRaising(Expression expression) {
    return expression instanceof Coalesce(List<Expression> operands)
        && operands.equals(List.of(operands.getFirst(), Constant.TRUE))
        && isSpeculativeCheck(operands.getFirst());
  }
}
