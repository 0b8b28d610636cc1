package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of the floating-point values within a finite, constant {@code limit} of {@code center}.
 */
public record RoundedBound(Expression center, double limit, SqlType limitType) {
  /** With this width, the buckets of values up to 2^38 differ. */
  private static final double MIN_WIDTH = 0x1p-24;

  private static final int MIN_BUCKETS_PER_LIMIT = 16;

  /**
   * Returns the end with which {@code bound} compares its left operand, or null if it has another
   * form.
   */
  public static @Nullable RoundedBound find(Comparison bound) {
    return bound.right() instanceof Call call
            && ((bound.operator() == ComparisonOperator.GREATER_OR_EQUAL
                    && call.function().name().equals("distance_start"))
                || (bound.operator() == ComparisonOperator.LESS_OR_EQUAL
                    && call.function().name().equals("distance_end")))
            && call.arguments().getLast() instanceof Constant(SqlType type, Double limit)
            && Double.isFinite(limit)
        ? new RoundedBound(call.arguments().getFirst(), limit, type)
        : null;
  }

  /** Returns the bucket of {@code value}, a bigint. */
  static Expression createBucket(Expression value, double width) {
    return new Call(
        FunctionRegistry.resolve("float_bucket", List.of(SqlType.DOUBLE, SqlType.DOUBLE)),
        List.of(
            value.type().equals(SqlType.DOUBLE) ? value : new Cast(value, SqlType.DOUBLE, false),
            new Constant(SqlType.DOUBLE, width)));
  }

  /**
   * Returns a bound of the buckets of the values within the limit. One further bucket covers the
   * rounding of the difference.
   */
  ShiftedValue getOutermostBucket(boolean isUpper) {
    double shift = (isUpper ? 1 : -1) * (Math.ceil(Math.max(0, limit) / getWidth()) + 1);
    return new ShiftedValue(createBucket(center, getWidth()), shift, shift);
  }

  /** A division by a power of two is exact. */
  double getWidth() {
    return Math.scalb(1.0, Math.getExponent(Math.max(MIN_WIDTH, limit / MIN_BUCKETS_PER_LIMIT)));
  }
}
