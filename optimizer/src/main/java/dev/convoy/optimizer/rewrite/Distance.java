package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.FunctionRegistry;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A difference of two exact numbers or times, or the absolute difference of two numbers or times.
 *
 * @param difference {@code minuend - subtrahend}
 * @param isInSeconds whether the difference, an interval, is converted by {@code extract(epoch
 *     ...)}
 */
record Distance(Call difference, boolean isAbsolute, boolean isInSeconds) {
  /** Returns {@code expression} as a distance, or null if it is none. */
  static @Nullable Distance find(Expression expression) {
    Expression signed = getArgument(expression, Set.of("abs"));
    Expression value = signed == null ? expression : signed;
    if (value instanceof Call call
        && call.function().name().equals("-")
        && call.type().kind() == TypeKind.NUMERIC) {
      // The difference of two exact epochs is the epoch of the difference.
      List<Expression> times =
          call.arguments().stream()
              .flatMap(argument -> Stream.ofNullable(findEpochSource(argument)))
              .filter(Predicates::isPure)
              .toList();
      List<SqlType> types = times.stream().map(Expression::type).toList();
      if (types.equals(List.of(SqlType.TIMESTAMP, SqlType.TIMESTAMP))
          || types.equals(List.of(SqlType.TIMESTAMPTZ, SqlType.TIMESTAMPTZ))) {
        return new Distance(
            new Call(FunctionRegistry.resolve("-", types), times), signed != null, true);
      }
    }
    Expression interval = findEpochSource(value);
    return (interval == null ? value : interval) instanceof Call call
            && call.function().name().equals("-")
            && call.arguments().size() == 2
            && call.arguments().stream().allMatch(Predicates::isPure)
            && (call.arguments().stream().allMatch(RangeCorrelation::isTime)
                || (signed != null && isFloatingPoint(call))
                || call.arguments().stream()
                    .allMatch(operand -> MonotonicFunctions.isExactNumber(operand.type())))
        ? new Distance(call, signed != null, interval != null)
        : null;
  }

  static boolean isAbsoluteDistance(Expression expression) {
    Distance distance = find(expression);
    return distance != null && distance.isAbsolute();
  }

  private static @Nullable Expression findEpochSource(Expression value) {
    Expression source = getArgument(value, Set.of("extract", "date_part"));
    return source != null
            && value.getOperands().getFirst() instanceof Constant(_, String field)
            && field.equalsIgnoreCase("epoch")
        ? source
        : null;
  }

  private static @Nullable Expression getArgument(
      Expression expression, Set<String> functionNames) {
    return expression instanceof Call call && functionNames.contains(call.function().name())
        ? call.arguments().getLast()
        : null;
  }

  private static boolean isFloatingPoint(Expression value) {
    return value.type().getPhysicalType() == PhysicalType.DOUBLE;
  }

  /**
   * Returns whether the difference is rounded, so that unequal values on one side can be equally
   * distant.
   */
  boolean isRounded() {
    return isFloatingPoint(difference);
  }

  Expression getMinuend() {
    return difference.arguments().getFirst();
  }

  Expression getSubtrahend() {
    return difference.arguments().getLast();
  }

  /**
   * Returns the operand over {@code innerColumns} and then the one over other columns or a constant
   * time, or null if they are not so divided.
   */
  @Nullable List<Expression> divideOperands(Set<Column> innerColumns) {
    Comparison oriented =
        Correlation.findOrientedComparison(
            new Comparison(ComparisonOperator.EQUAL, getMinuend(), getSubtrahend()), innerColumns);
    return oriented == null
            || (oriented.right() instanceof Constant && !RangeCorrelation.isTime(oriented.right()))
        ? null
        : oriented.getOperands();
  }
}
