package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;

/**
 * Computes the sort key plus or minus the offset of a RANGE frame. As in PostgreSQL, a bound beyond
 * the range of an integer or floating-point key is no error.
 */
record RangeFrameBounds(
    BindingContext context, Expression key, Expression offset, boolean subtracts) {
  /** No smaller offset makes a finite double overflow, since the sum is rounded. */
  private static final double MIN_OVERFLOWING_OFFSET = 1e290;

  /** {@code isLowerBound} says that the frame's keys are at least the bound. */
  Expression createBound(boolean isLowerBound) {
    if (key.type().equals(SqlType.TIME)) {
      // A frame does not wrap around at midnight.
      return createSum(context.coerce(key, SqlType.INTERVAL), offset);
    }
    if (key.type().isInteger()) {
      return key.type().kind() != TypeKind.BIGINT && isOffsetAtMost(Integer.MAX_VALUE)
          ? createSum(key, offset)
          : createSum(toNumeric(key), toNumeric(offset));
    }
    return offset.type().kind() == TypeKind.DOUBLE && !isOffsetAtMost(MIN_OVERFLOWING_OFFSET)
        ? createUnlimitedSum(context.coerce(key, SqlType.DOUBLE), isLowerBound)
        : createSum(key, offset);
  }

  private boolean isOffsetAtMost(double limit) {
    return offset instanceof Constant(_, Number value) && value.doubleValue() <= limit;
  }

  private Expression toNumeric(Expression integer) {
    return context.coerce(integer, TypeCoercion.toNumeric(integer.type()));
  }

  private Expression createSum(Expression left, Expression right) {
    return context.factory.createCall(subtracts ? "-" : "+", List.of(left, right));
  }

  /**
   * An infinite offset from the opposite infinity admits every number, and an overflow is infinite.
   */
  private Expression createUnlimitedSum(Expression value, boolean isLowerBound) {
    double infinity = Double.POSITIVE_INFINITY;
    Expression outwardKey = subtracts ? context.factory.createCall("-", List.of(value)) : value;
    Expression halfSum =
        context.factory.createCall("+", List.of(createHalf(outwardKey), createHalf(offset)));
    Expression isOverflow =
        new Case(
            List.of(
                new And(
                    List.of(
                        compare(ComparisonOperator.GREATER, outwardKey, MIN_OVERFLOWING_OFFSET),
                        compare(ComparisonOperator.LESS, outwardKey, infinity),
                        compare(ComparisonOperator.GREATER, offset, MIN_OVERFLOWING_OFFSET))),
                compare(ComparisonOperator.GREATER, halfSum, Double.MAX_VALUE / 2),
                Constant.FALSE));
    return new Case(
        List.of(
            new And(
                List.of(
                    compare(ComparisonOperator.EQUAL, offset, infinity),
                    compare(ComparisonOperator.EQUAL, outwardKey, -infinity))),
            new Constant(SqlType.DOUBLE, isLowerBound ? -infinity : infinity),
            isOverflow,
            new Constant(SqlType.DOUBLE, subtracts ? -infinity : infinity),
            createSum(value, offset)));
  }

  /** Values below the threshold are raised to it, so that a constant cannot underflow. */
  private Expression createHalf(Expression value) {
    return context.factory.createCall(
        "*",
        List.of(
            context.factory.createCall(
                "greatest", List.of(value, new Constant(SqlType.DOUBLE, MIN_OVERFLOWING_OFFSET))),
            new Constant(SqlType.DOUBLE, 0.5)));
  }

  private static Expression compare(
      ComparisonOperator operator, Expression value, double constant) {
    return new Comparison(operator, value, new Constant(SqlType.DOUBLE, constant));
  }
}
