package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.REAL;

import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.function.DoubleBinaryOperator;

/**
 * The functions with which the optimizer turns a floating-point distance into a range. {@code abs(p
 * - s) <= d} equals {@code p BETWEEN distance_start(s, d) AND distance_end(s, d)} for all values,
 * including infinities and NaN. The type of d is the type in which the difference is rounded.
 */
final class DistanceFunctions {
  /** Leaves room to add an offset to a bucket. */
  private static final double MAX_BUCKET = 0x1p62;

  private DistanceFunctions() {}

  static void register(FunctionTable table) {
    for (SqlType type : List.of(REAL, DOUBLE)) {
      boolean isReal = type.equals(REAL);
      defineFunction(
          table,
          "distance_start",
          type,
          (center, limit) ->
              Double.isNaN(limit) ? Double.NEGATIVE_INFINITY : -findEnd(-center, limit, isReal));
      defineFunction(
          table,
          "distance_end",
          type,
          (center, limit) -> Double.isNaN(limit) ? Double.NaN : findEnd(center, limit, isReal));
    }
    defineFunction(
        table,
        "clamp_magnitude",
        DOUBLE,
        (value, limit) -> Double.isNaN(value) ? limit : Math.max(-limit, Math.min(value, limit)));
    table
        .define(
            "float_bucket",
            BIGINT,
            List.of(DOUBLE, DOUBLE),
            call -> computeBucket(call.getDouble(0), call.getDouble(1)))
        .withFastPath(
            _ -> {
              FlatOperand first = new FlatOperand();
              FlatOperand second = new FlatOperand();
              return (arguments, result) -> {
                double[] values = first.getDoubles(arguments[0]);
                double[] widths = second.getDoubles(arguments[1]);
                long[] buckets = ((LongVector) result).getValues();
                for (int row = 0; row < result.getRowCount(); row++) {
                  buckets[row] = computeBucket(values[row], widths[row]);
                }
                return true;
              };
            });
  }

  private static void defineFunction(
      FunctionTable table, String name, SqlType limitType, DoubleBinaryOperator function) {
    table
        .define(
            name,
            DOUBLE,
            List.of(DOUBLE, limitType),
            call -> function.applyAsDouble(call.getDouble(0), call.getDouble(1)))
        .withFastPath(
            _ -> {
              FlatOperand first = new FlatOperand();
              FlatOperand second = new FlatOperand();
              return (arguments, result) -> {
                double[] centers = first.getDoubles(arguments[0]);
                double[] limits = second.getDoubles(arguments[1]);
                double[] bounds = ((DoubleVector) result).getValues();
                for (int row = 0; row < result.getRowCount(); row++) {
                  bounds[row] = function.applyAsDouble(centers[row], limits[row]);
                }
                return true;
              };
            });
  }

  /** Never decreases with {@code value}, in the order of SQL. */
  private static long computeBucket(double value, double width) {
    return (long)
        (Double.isNaN(value)
            ? MAX_BUCKET
            : Math.clamp(Math.floor(value / width), -MAX_BUCKET, MAX_BUCKET));
  }

  /**
   * Returns the greatest value within {@code limit} of {@code center}, or negative infinity if
   * there is none.
   */
  private static double findEnd(double center, double limit, boolean isReal) {
    if (limit == Double.POSITIVE_INFINITY && !Double.isNaN(center)) {
      return center == limit ? Double.MAX_VALUE : limit;
    }
    if (limit < 0 || !Double.isFinite(center)) {
      return Double.NEGATIVE_INFINITY;
    }
    double exactLimit = isReal ? findLastRoundingTo((float) limit) : limit;
    // The rounded difference never decreases with the value. The sum is at most one step from the
    // result, unless its operands cancel.
    double sum = center + exactLimit;
    double guess = sum - center <= exactLimit ? sum : Math.nextDown(sum);
    if (guess - center <= exactLimit && Math.nextUp(guess) - center > exactLimit) {
      return guess;
    }
    long inside = DoubleVector.toOrderedLong(center);
    long outside = DoubleVector.toOrderedLong(Double.POSITIVE_INFINITY);
    while (inside + 1 != outside) {
      long middle = inside + ((outside - inside) >>> 1);
      if (DoubleVector.fromOrderedLong(middle) - center <= exactLimit) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return DoubleVector.fromOrderedLong(inside);
  }

  private static double findLastRoundingTo(float value) {
    double midpoint = value + Math.ulp(value) / 2.0;
    return (float) midpoint == value ? midpoint : Math.nextDown(midpoint);
  }
}
