package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.PhysicalType;
import java.util.List;
import java.util.Set;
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
    Expression interval = getArgument(value, Set.of("extract", "date_part"));
    if (interval != null
        && !(value.getOperands().getFirst() instanceof Constant(_, String field)
            && field.equalsIgnoreCase("epoch"))) {
      return null;
    }
    return (interval == null ? value : interval) instanceof Call call
            && call.function().name().equals("-")
            && call.arguments().size() == 2
            && call.arguments().stream().allMatch(Predicates::isPure)
            && (call.arguments().stream().allMatch(RangeCorrelation::isTime)
                || (signed != null && isFloatingPoint(call))
                || call.arguments().stream()
                    .allMatch(operand -> RangeAnalysis.isExactNumber(operand.type())))
        ? new Distance(call, signed != null, interval != null)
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
