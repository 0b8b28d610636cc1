package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CastMode;
import dev.convoy.types.function.Casts;
import java.util.List;
import java.util.Set;

/**
 * Decides whether an expression can raise an error that depends on its values. Resource limits do
 * not count.
 */
public final class ExpressionFailures {
  private static final Set<String> OVERFLOWING_OPERATORS = Set.of("+", "-", "*");
  private static final Set<String> TIME_ARITHMETIC = Set.of("+", "-", "date_trunc");
  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private ExpressionFailures() {}

  public static boolean canFail(Expression expression) {
    return containsFailure(expression, Set.of());
  }

  /**
   * Returns whether an evaluator must keep {@code expression} from the rows that do not reach it.
   */
  public static boolean needsGuard(Expression expression) {
    return canRaise(expression)
        || Expressions.containsMatch(expression, ExpressionFailures::canExceedTimeRange);
  }

  /**
   * Returns whether {@code node} itself raises 22008 for a time near an end of its range. The
   * optimizer moves it as if it could not, and a strict plan confirms its error.
   */
  public static boolean canExceedTimeRange(Expression node) {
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
   * that the optimizer moves as if it could not fail. A strict plan confirms its error.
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

  /**
   * Returns whether {@code expression} fails at most by overflow. The order of conjuncts is
   * unspecified, so any equality may be a key, but users rely on one key to protect a division or
   * cast in another conjunct.
   */
  public static boolean canOnlyOverflow(Expression expression) {
    return !containsFailure(expression, OVERFLOWING_OPERATORS);
  }

  private static boolean containsFailure(Expression node, Set<String> ignoredFunctions) {
    if (DeferredErrors.catchesErrors(node)) {
      return false;
    }
    for (Expression operand : node.getOperands()) {
      if (containsFailure(operand, ignoredFunctions)) {
        return true;
      }
    }
    return (node instanceof Cast cast && Casts.canFail(cast.operand().type(), cast.type()))
        || (node instanceof Call call
            && call.function().canFail()
            && !ignoredFunctions.contains(call.function().name()));
  }
}
