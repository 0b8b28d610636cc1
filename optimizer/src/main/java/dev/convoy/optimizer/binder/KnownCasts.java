package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.function.UnicodeFunctions;
import java.util.List;
import java.util.Set;

/**
 * The operations whose implicit casts in PostgreSQL are exactly those that {@link
 * ExpressionForm#getSqlOperand} reports. An expression of only these has no hidden cast, so it
 * reads a key such as {@code code::text} only where {@link GroupingKeys} has matched it.
 */
final class KnownCasts {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "nullif",
          "concat",
          "extract",
          "length",
          "upper",
          "lower",
          UnicodeFunctions.NAME_PREFIX + "upper",
          UnicodeFunctions.NAME_PREFIX + "lower");
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");

  private KnownCasts() {}

  /** Returns whether {@code key} is a cast of a column that none of {@code parts} can hide. */
  static boolean isCastDecided(Expression key, List<Expression> parts) {
    // A lone column may be cast by the window or set-returning call that reads it.
    return key instanceof Cast cast
        && cast.operand() instanceof Column
        && cast.type().elementType() == null
        && parts.size() > 1
        && parts.stream().noneMatch(part -> canHideCast(part, cast));
  }

  private static boolean canHideCast(Expression part, Cast key) {
    return switch (part) {
      case Column _, Parameter _, Coalesce _, IsNull _, Not _, And _, Or _ -> false;
      // PostgreSQL simplifies coalesce(NULL, n) to n.
      case Constant constant -> constant.value() == null;
      // A cast with a modifier is two casts in PostgreSQL.
      case Cast cast -> cast.isExplicit() && cast.type().kind() == key.type().kind();
      // Binding turns n = 4.0 into n = 4, and compares a char with text without a cast.
      case Comparison _, InList _ ->
          key.type().kind() == TypeKind.NUMERIC || key.operand().type().kind() == TypeKind.CHAR;
      case Call call when ARITHMETIC_OPERATORS.contains(call.function().name()) ->
          call.getOperands().stream().anyMatch(operand -> isNumber(operand) != isNumber(call));
      case Call call -> !FUNCTION_NAMES.contains(call.function().name());
      default -> true;
    };
  }

  private static boolean isNumber(Expression value) {
    return TypeCoercion.canCoerce(value.type(), SqlType.DOUBLE, CoercionContext.IMPLICIT);
  }
}
