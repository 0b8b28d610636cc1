package dev.convoy.types.numeric;

import dev.convoy.types.SqlType;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Decimals held as {@code unscaled * 10^-scale}. */
public final class ScaledLongs {
  /** The exclusive bound of the magnitude of a value with 18 digits. */
  public static final long MAGNITUDE_LIMIT = 1_000_000_000_000_000_000L;

  private static final long[] POWERS =
      LongStream.iterate(1, power -> power * 10).limit(SqlType.MAX_LONG_PRECISION + 1).toArray();
  private static final double[] DOUBLE_POWERS =
      IntStream.rangeClosed(0, Byte.MAX_VALUE)
          .mapToDouble(exponent -> Double.parseDouble("1e" + exponent))
          .toArray();
  static final int MAX_EXACT_DOUBLE_POWER = 22;

  private ScaledLongs() {}

  /** Returns ten to the power of 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS[exponent];
  }

  /** Returns the double nearest to ten to the power of 0 to 127. */
  public static double getDoublePowerOfTen(int exponent) {
    return DOUBLE_POWERS[exponent];
  }

  /** Returns the nearest double. */
  public static double toDouble(long unscaled, int scale) {
    if (unscaled > -(1L << 53) && unscaled < 1L << 53 && scale <= MAX_EXACT_DOUBLE_POWER) {
      return unscaled / DOUBLE_POWERS[scale];
    }
    Decimal128 value = new Decimal128();
    value.setValue(unscaled, scale);
    return value.toDouble();
  }

  /** Returns {@code left * right}, or {@link #MAGNITUDE_LIMIT} if that has more than 18 digits. */
  public static long multiplyOrSaturate(long left, long right) {
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> 63 && isCompact(product)
        ? product
        : MAGNITUDE_LIMIT;
  }

  public static boolean isCompact(long unscaled) {
    return unscaled > -MAGNITUDE_LIMIT && unscaled < MAGNITUDE_LIMIT;
  }

  /** Divides by a positive divisor, rounding half away from zero. */
  public static long divideRounded(long dividend, long divisor) {
    long remainder = dividend % divisor;
    return dividend / divisor + (Math.abs(remainder) * 2 >= divisor ? Long.signum(remainder) : 0);
  }

  /** Returns the number of decimal digits of a positive number. */
  public static int countDigits(long magnitude) {
    // 1233 / 4096 approximates the decimal logarithm of 2.
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
    return estimate + (int) ((POWERS[estimate] - 1 - magnitude) >>> 63);
  }

  /**
   * Returns the unscaled value at {@code targetScale}; one that is not compact if that is
   * impossible.
   */
  public static long rescale(long unscaled, int scale, int targetScale) {
    int shift = targetScale - scale;
    if (scale < 0 || shift < 0 || shift > SqlType.MAX_LONG_PRECISION) {
      return MAGNITUDE_LIMIT;
    }
    return shift == 0 ? unscaled : multiplyOrSaturate(unscaled, getPowerOfTen(shift));
  }
}
