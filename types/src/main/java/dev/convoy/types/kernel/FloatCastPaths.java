package dev.convoy.types.kernel;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import org.jspecify.annotations.Nullable;

/** Converts doubles to integers and numerics. */
public final class FloatCastPaths {
  /** The significant digits that a double keeps as a numeric. */
  private static final int DIGIT_COUNT = 15;

  private static final int MAX_EXACT_POWER = 22;

  private FloatCastPaths() {}

  /** Returns null for a bounded numeric of more than 18 digits. */
  public static @Nullable FastPath create(SqlType target) {
    boolean isNarrow = target.getPhysicalType() == PhysicalType.LONG;
    if (!isNarrow && target.precision() > 0) {
      return null;
    }
    long maximum = isNarrow ? NumberRanges.getMaxStoredValue(target) : 0;
    FlatOperand operand = new FlatOperand();
    Decimal128 value = new Decimal128();
    return (arguments, result) -> {
      double[] source = operand.getDoubles(arguments[0]);
      for (int row = 0; row < result.getRowCount(); row++) {
        if (result.isNull(row)) {
          continue;
        }
        double magnitude = Math.abs(source[row]);
        if (!(magnitude < 1e14)) {
          return false;
        }
        if (target.isInteger() || magnitude == 0) {
          value.setValue((long) Math.rint(magnitude), 0);
        } else if (!tryRoundDigits(magnitude, value)) {
          return false;
        }
        value.negateIf(source[row] < 0);
        if (!isNarrow) {
          ((NumericVector) result).setDecimal(row, value);
        } else if (value.tryNarrow(target.scale(), maximum)) {
          ((LongVector) result).getValues()[row] = value.getLow();
        } else {
          return false;
        }
      }
      return true;
    };
  }

  /** Rounds the exact value half to even, and removes the trailing zeros of its fraction. */
  private static boolean tryRoundDigits(double magnitude, Decimal128 result) {
    // 1233 / 4096 approximates the decimal logarithm of 2. The search starts at or above the scale.
    int scale = DIGIT_COUNT - ((Math.getExponent(magnitude) * 1233) >> 12);
    if (scale > MAX_EXACT_POWER) {
      return false;
    }
    while (Math.fma(magnitude, ScaledLongs.getDoublePowerOfTen(scale), -1e15) >= 0) {
      scale--;
    }
    double power = ScaledLongs.getDoublePowerOfTen(scale);
    double product = magnitude * power;
    // The error of the product is below 1/8, so it matters only for a tie.
    double tieBreaker =
        product - Math.floor(product) == 0.5
            ? Math.signum(Math.fma(magnitude, power, -product)) / 4
            : 0;
    long digits = (long) Math.rint(product + tieBreaker);
    for (; scale > 0 && digits % 10 == 0; scale--) {
      digits /= 10;
    }
    result.setValue(digits, scale);
    return true;
  }
}
