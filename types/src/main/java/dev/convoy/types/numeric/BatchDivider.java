package dev.convoy.types.numeric;

/**
 * Divides arrays of scaled longs as {@link Decimals#divide} does, in short loops without a branch
 * or an integer division. Belongs to one thread.
 */
public final class BatchDivider {
  /** A floating-point quotient below 2^69 is trusted except for this many low bits. */
  private static final int INEXACT_BIT_COUNT = 18;

  private static final double MAX_QUOTIENT = 0x1p69;

  /** With a divisor of this many bits, the remainder of an estimate fits a long. */
  private static final int MAX_DIVISOR_BIT_COUNT = 42;

  /** Adding this rounds a magnitude up to 2^51 to an integer, which is then in the low bits. */
  private static final double ROUNDER = 0x1.8p52;

  private static final long ROUNDER_BITS = Double.doubleToRawLongBits(ROUNDER);

  private final Operand dividends = new Operand();
  private final Operand divisors = new Operand();
  private long[] highHalves = new long[0];

  /**
   * Writes the low half and the scale of each quotient; {@link #getHighHalves} has the rest. The
   * quotient by zero is an unspecified valid number. Returns false if an operand is too large.
   */
  public boolean tryDivide(
      long[] left,
      int leftScale,
      long[] right,
      int rightScale,
      int count,
      long[] lowHalves,
      byte[] scales) {
    int minScale = Math.max(leftScale, rightScale);
    if (minScale > ScaledLongs.MAX_EXACT_DOUBLE_POWER) {
      return false;
    }
    long dividendBits = dividends.loadMagnitudes(left, count);
    long divisorBits = divisors.loadMagnitudes(right, count);
    // A quotient has at most 21 digits, unless its scale is raised to that of an operand.
    if (dividendBits >>> LeadingGroups.MAX_BIT_COUNT != 0
        || divisorBits >>> MAX_DIVISOR_BIT_COUNT != 0
        || dividendBits * ScaledLongs.getDoublePowerOfTen(minScale + rightScale - leftScale)
            >= MAX_QUOTIENT) {
      return false;
    }
    if (highHalves.length < count) {
      highHalves = new long[lowHalves.length];
    }
    selectScales(
        dividends.findGroups(leftScale, count),
        divisors.findGroups(rightScale, count),
        minScale,
        count,
        scales);
    divideMagnitudes(scales, rightScale - leftScale, count, lowHalves);
    if (dividends.hasNegativeValue || divisors.hasNegativeValue) {
      restoreSigns(left, right, count, lowHalves);
    }
    return true;
  }

  public long[] getHighHalves() {
    return highHalves;
  }

  private static void selectScales(
      int[] dividendGroups, int[] divisorGroups, int minScale, int count, byte[] scales) {
    for (int i = 0; i < count; i++) {
      scales[i] =
          (byte) Decimals.selectDivisionScale(dividendGroups[i], divisorGroups[i], minScale);
    }
  }

  /** Corrects a floating-point quotient by its remainder, which is computed modulo 2^64. */
  private void divideMagnitudes(byte[] scales, int scaleDifference, int count, long[] lowHalves) {
    long[] left = dividends.magnitudes;
    long[] right = divisors.magnitudes;
    long[] highHalves = this.highHalves;
    for (int i = 0; i < count; i++) {
      int shift = scales[i] + scaleDifference;
      long divisor = right[i];
      double reciprocal = 1.0 / divisor;
      long upper =
          roundToLong(
              left[i]
                  * ScaledLongs.getDoublePowerOfTen(shift)
                  * (1.0 / (1 << INEXACT_BIT_COUNT))
                  * reciprocal);
      long remainder =
          left[i] * Decimal128.WRAPPED_POWERS[shift] - (upper << INEXACT_BIT_COUNT) * divisor;
      // The rounded quotient of the remainder, or one less.
      long rest = roundToLong(remainder * reciprocal - 0.001);
      rest += (divisor - 1 - 2 * (remainder - rest * divisor)) >>> 63;
      lowHalves[i] = (upper << INEXACT_BIT_COUNT) + rest;
      highHalves[i] = (upper + (rest >> INEXACT_BIT_COUNT)) >> (Long.SIZE - INEXACT_BIT_COUNT);
    }
  }

  private static long roundToLong(double value) {
    return Double.doubleToRawLongBits(value + ROUNDER) - ROUNDER_BITS;
  }

  private void restoreSigns(long[] left, long[] right, int count, long[] lowHalves) {
    for (int i = 0; i < count; i++) {
      long sign = (left[i] ^ right[i]) >> 63;
      highHalves[i] = (highHalves[i] ^ sign) + Decimal128.getCarry(lowHalves[i] ^ sign, -sign);
      lowHalves[i] = (lowHalves[i] ^ sign) - sign;
    }
  }

  private static final class Operand {
    private long[] buffer = new long[0];
    private long[] magnitudes = buffer;
    private int[] groups = new int[0];
    private boolean hasNegativeValue;

    /** Returns the bitwise OR of the magnitudes. */
    long loadMagnitudes(long[] values, int count) {
      long bits = mergeBits(values, count);
      magnitudes = values;
      hasNegativeValue = bits < 0;
      if (!hasNegativeValue) {
        return bits;
      }
      if (buffer.length < count) {
        buffer = new long[count];
      }
      magnitudes = buffer;
      for (int i = 0; i < count; i++) {
        magnitudes[i] = Math.abs(values[i]);
      }
      return mergeBits(magnitudes, count);
    }

    private static long mergeBits(long[] values, int count) {
      long bits = 0;
      for (int i = 0; i < count; i++) {
        bits |= values[i];
      }
      return bits;
    }

    int[] findGroups(int scale, int count) {
      if (groups.length < count) {
        groups = new int[count];
      }
      LeadingGroups.getForScale(scale).findGroups(magnitudes, count, groups);
      return groups;
    }
  }
}
