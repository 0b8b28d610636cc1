package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.FunctionSignature;
import java.util.List;
import java.util.Set;

/**
 * An expression as {@code base} plus an amount between {@code minShift} and {@code maxShift}, in
 * the stored units of both.
 */
public record ShiftedValue(Expression base, double minShift, double maxShift) {
  /** Separates the constants that {@code expression} adds or subtracts. */
  public static ShiftedValue decompose(Expression expression) {
    ShiftedValue unshifted = new ShiftedValue(expression, 0, 0);
    if (!(expression instanceof Call(FunctionSignature function, List<Expression> arguments))
        || !Set.of("+", "-").contains(function.name())
        || arguments.size() != 2
        || !(arguments.getLast() instanceof Constant amount)
        || !arguments.getFirst().type().hasSameRepresentation(expression.type())) {
      return unshifted;
    }
    int sign = function.name().equals("+") ? 1 : -1;
    ShiftedValue operand = decompose(arguments.getFirst());
    return switch (amount.value()) {
      case Number number ->
          operand.addShift(
              sign * Math.rint(number.doubleValue() * getStoredUnits(expression.type())), 0);
      case Interval(int months, int days, long microseconds) -> {
        // A month has 28 to 31 days, and a change of a zone's offset lengthens or shortens a day by
        // at most a day.
        double uncertainDays =
            3 * Math.abs((double) months)
                + (expression.type().kind() == TypeKind.TIMESTAMPTZ && (months != 0 || days != 0)
                    ? 1
                    : 0);
        yield operand.addShift(
            sign * ((30.0 * months + days) * Interval.MICROSECONDS_PER_DAY + microseconds),
            uncertainDays * Interval.MICROSECONDS_PER_DAY);
      }
      case null, default -> unshifted;
    };
  }

  /** Returns the stored value of the number 1 in {@code type}. */
  static double getStoredUnits(SqlType type) {
    return Math.pow(10, Math.max(0, type.scale()));
  }

  private ShiftedValue addShift(double shift, double uncertainty) {
    return new ShiftedValue(base, minShift + shift - uncertainty, maxShift + shift + uncertainty);
  }
}
