package dev.convoy.types.numeric;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.math.BigInteger;

/** The range checks of the integer and floating-point types. They raise 22003. */
public final class NumberRanges {
  private NumberRanges() {}

  /** Returns the largest value of an integer type. */
  public static long getMaximum(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  public static long checkInteger(long value, SqlType type) {
    long maximum = getMaximum(type);
    if (value > maximum || value < ~maximum) {
      throw createOutOfRange(type);
    }
    return value;
  }

  public static long checkInteger(BigInteger value, SqlType type) {
    if (value.bitLength() >= Long.SIZE) {
      throw createOutOfRange(type);
    }
    return checkInteger(value.longValue(), type);
  }

  /**
   * Rounds {@code value} to a floating-point type, and rejects an infinity or a zero that the
   * operands do not explain.
   */
  public static double checkFloat(
      double value, SqlType type, boolean isInfinityValid, boolean isZeroValid) {
    double rounded = type.kind() == TypeKind.REAL ? (float) value : value;
    if (Double.isInfinite(rounded) && !isInfinityValid) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if (rounded == 0 && !isZeroValid) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    return rounded;
  }

  public static SqlException createOutOfRange(SqlType type) {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
  }

  /**
   * Returns the largest stored long of an integer type, or of a numeric type of at most 18 digits.
   */
  public static long getMaxStoredValue(SqlType type) {
    return type.isInteger() ? getMaximum(type) : ScaledLongs.getPowerOfTen(type.precision()) - 1;
  }
}
