package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Recognizes the expressions that are monotonic in their variable: the only non-constant operand.
 */
final class MonotonicFunctions {
  private static final Set<String> ZONE_FUNCTION_NAMES = Set.of("date", "date_trunc", "+", "-");

  private MonotonicFunctions() {}

  /**
   * Returns whether {@code expression} never decreases when its only non-constant operand
   * increases.
   */
  static boolean isMonotonic(Expression expression) {
    if (expression instanceof Cast cast) {
      return (isCalendarType(cast.type()) && isCalendarType(cast.operand().type()))
          || (isExactNumber(cast.type()) && isExactNumber(cast.operand().type()));
    }
    if (!(expression instanceof Call call) || call.arguments().size() != 2) {
      return false;
    }
    int variableIndex = getVariableIndex(call);
    SqlType type = call.arguments().get(variableIndex).type();
    if (!(call.arguments().get(1 - variableIndex) instanceof Constant constant)
        || constant.value() == null) {
      return false;
    }
    // Months are clamped to the last day, and days in a time zone vary in length.
    boolean isShift =
        constant.value() instanceof Interval interval
            ? (interval.months() == 0 || type.kind() == TypeKind.DATE)
                && call.type().kind() != TypeKind.INTERVAL
                && (isCalendarType(type)
                    || (type.kind() == TypeKind.TIMESTAMPTZ && interval.days() == 0))
            : isExactNumber(constant.type())
                && (isExactNumber(type) || type.kind() == TypeKind.DATE);
    return switch (call.function().name()) {
      case "+" -> isShift;
      case "-" -> isShift && variableIndex == 0;
      case "date_trunc" -> variableIndex == 1 && type.kind() == TypeKind.TIMESTAMP;
      default -> false;
    };
  }

  /**
   * Returns whether {@code expression} is a function of one date or time that is monotonic except
   * in some time zones.
   */
  static boolean isZoneFunction(Expression expression) {
    return (expression instanceof Cast
            || (expression instanceof Call call
                && ZONE_FUNCTION_NAMES.contains(call.function().name())))
        && isTemporalType(expression.type())
        && isTemporalType(getVariable(expression).type())
        && expression.getOperands().stream()
                .filter(operand -> !(operand instanceof Constant))
                .count()
            == 1;
  }

  static Expression getVariable(Expression expression) {
    return expression.getOperands().get(getVariableIndex(expression));
  }

  static Expression replaceVariable(Expression expression, Expression replacement) {
    List<Expression> operands = new ArrayList<>(expression.getOperands());
    operands.set(getVariableIndex(expression), replacement);
    return expression.withOperands(operands);
  }

  private static int getVariableIndex(Expression expression) {
    return expression.getOperands().getFirst() instanceof Constant
        ? expression.getOperands().size() - 1
        : 0;
  }

  static boolean isTemporalType(SqlType type) {
    return isCalendarType(type) || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isCalendarType(SqlType type) {
    return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP;
  }

  static boolean isExactNumber(SqlType type) {
    return type.isInteger() || type.kind() == TypeKind.NUMERIC;
  }
}
