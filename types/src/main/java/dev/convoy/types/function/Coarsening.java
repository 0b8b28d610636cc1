package dev.convoy.types.function;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * The internal function {@code coarsen(x)}, which keeps only the leading digits of a value. It is
 * monotonic and idempotent, so the values with one result form a range that contains the result.
 */
public final class Coarsening {
  private static final long MASK = -1L << 44;

  /** Timestamps differ in less significant bits: this gives buckets of about nine minutes. */
  private static final long TIMESTAMP_MASK = -1L << 31;

  private static final MathContext DIGITS = new MathContext(3, RoundingMode.DOWN);

  private Coarsening() {}

  public static boolean isSupported(SqlType type) {
    return switch (type.getPhysicalType()) {
      case LONG -> type.kind() != TypeKind.BOOLEAN;
      case DOUBLE, NUMERIC, INTERVAL -> true;
      case TEXT, OBJECT, BINARY -> false;
    };
  }

  static void register(FunctionTable table) {
    table.defineTemplate(
        "coarsen",
        types ->
            types.size() != 1 || !isSupported(types.getFirst())
                ? null
                : new Overload(types.getFirst(), types, call -> call.getDecimal(0).round(DIGITS))
                    .withFastPath(
                        _ ->
                            (arguments, result) ->
                                tryCoarsenVector(arguments[0].flatten(), result)));
  }

  /** Declines only numerics with a scale per row. */
  private static boolean tryCoarsenVector(FlatVector source, FlatVector result) {
    int rowCount = result.getRowCount();
    if (source instanceof LongVector longs) {
      TypeKind kind = result.getType().kind();
      long mask =
          kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ ? TIMESTAMP_MASK : MASK;
      for (int row = 0; row < rowCount; row++) {
        ((LongVector) result).getValues()[row] =
            (long) maskBits((double) longs.getValues()[row], mask);
      }
    } else if (source instanceof DoubleVector doubles) {
      for (int row = 0; row < rowCount; row++) {
        ((DoubleVector) result).getValues()[row] = maskBits(doubles.getValues()[row], MASK);
      }
    } else if (source instanceof IntervalVector intervals) {
      for (int row = 0; row < rowCount; row++) {
        Interval value = intervals.getInterval(row);
        double span =
            Math.fma(
                (double) value.getSpanDays(),
                (double) Interval.MICROSECONDS_PER_DAY,
                (double) value.getSpanMicroseconds());
        ((IntervalVector) result).setInterval(row, 0, 0, (long) maskBits(span, MASK));
      }
    }
    return !(source instanceof NumericVector);
  }

  private static double maskBits(double value, long mask) {
    return Double.longBitsToDouble(Double.doubleToLongBits(value) & mask);
  }
}
