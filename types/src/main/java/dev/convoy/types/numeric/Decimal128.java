package dev.convoy.types.numeric;

import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A mutable decimal of about 37 digits: a 128-bit two's complement integer times {@code 10^-scale},
 * with a scale from 0 to 127. Results equal those of {@link Decimals}. An operation that returns
 * false has left the range, and the value is then unspecified.
 */
public final class Decimal128 {
  /** The sum of two magnitudes of this many bits does not overflow. */
  private static final int MAX_BIT_COUNT = 126;

  private static final int MAX_STEP = SqlType.MAX_LONG_PRECISION;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  /** The powers of ten modulo 2^64. */
  static final long[] WRAPPED_POWERS =
      LongStream.iterate(1, power -> power * 10).limit(Byte.MAX_VALUE + 1).toArray();

  private static final double[] INVERSE_POWERS =
      IntStream.rangeClosed(0, MAX_STEP + 3)
          .mapToDouble(exponent -> 1 / ScaledLongs.getDoublePowerOfTen(exponent))
          .toArray();

  private long high;
  private long low;
  private int scale;

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  public int getScale() {
    return scale;
  }

  public void setValue(long newHigh, long newLow, int newScale) {
    high = newHigh;
    low = newLow;
    scale = newScale;
  }

  public void setValue(long unscaled, int newScale) {
    setValue(unscaled >> 63, unscaled, newScale);
  }

  /** {@code value} has no negative scale. */
  public boolean trySetValue(BigDecimal value) {
    BigInteger unscaled = value.unscaledValue();
    if (value.scale() > Byte.MAX_VALUE || unscaled.bitLength() > MAX_BIT_COUNT) {
      return false;
    }
    setValue(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), value.scale());
    return true;
  }

  /** Returns whether the unscaled value is {@link #getLow} and has at most 18 digits. */
  public boolean isCompact() {
    return getWideMask() == 0;
  }

  /** Returns 0 if the value is compact, else -1, without a branch. */
  public int getWideMask() {
    return getWideMask(high, low);
  }

  public static int getWideMask(long high, long low) {
    long excess = high ^ (low >> 63);
    long maximum = ScaledLongs.MAGNITUDE_LIMIT - 1;
    return (int) ((excess | -excess | (maximum - low) | (maximum + low)) >> 63);
  }

  public BigDecimal toBigDecimal() {
    return new BigDecimal(
        new BigInteger(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array()),
        scale);
  }

  /** Returns the nearest double. */
  public double toDouble() {
    if (scale <= ScaledLongs.MAX_EXACT_DOUBLE_POWER && high >> 36 == high >> 63) {
      // Both parts, the rounding error of their sum and the remainder of the division are exact.
      double upper = (double) ((high << 16) | (low >>> 48)) * 0x1p48;
      double lower = (double) (low & ((1L << 48) - 1));
      double sum = upper + lower;
      double power = ScaledLongs.getDoublePowerOfTen(scale);
      double quotient = sum / power;
      double correction = (Math.fma(-quotient, power, sum) + (lower - (sum - upper))) / power;
      // The correction has two rounding errors, which matter only next to a tie.
      double result = quotient + correction * (1 + 0x1p-40);
      if (result == quotient + correction * (1 - 0x1p-40)) {
        return result;
      }
    }
    return toBigDecimal().doubleValue();
  }

  /** Returns the value after at most five roundings of a double. */
  public double toApproximateDouble() {
    return ((high - (low >> 63)) * 0x1p64 + low) / ScaledLongs.getDoublePowerOfTen(scale);
  }

  public int getSign() {
    return high < 0 ? -1 : (high | low) == 0 ? 0 : 1;
  }

  public void negateIf(boolean condition) {
    if (condition) {
      high = ~high + (low == 0 ? 1 : 0);
      low = -low;
    }
  }

  /** Adds {@code other}, whose scale may be raised. */
  public boolean tryAdd(Decimal128 other) {
    if (scale != other.scale && !(tryRaiseScale(other.scale) && other.tryRaiseScale(scale))) {
      return false;
    }
    high += other.high + getCarry(low, other.low);
    low += other.low;
    return high >> (MAX_BIT_COUNT - Long.SIZE) == high >> 63;
  }

  /** Returns the carry, 0 or 1, of the unsigned sum. */
  public static long getCarry(long left, long right) {
    return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
  }

  /** Subtracts {@code other}, which becomes unspecified. */
  public boolean trySubtract(Decimal128 other) {
    other.negateIf(true);
    return tryAdd(other);
  }

  /** One of the factors must be compact. */
  public boolean tryMultiply(Decimal128 other) {
    long factor = other.low;
    if (!other.isCompact()) {
      if (!isCompact()) {
        return false;
      }
      factor = low;
      setValue(other.high, other.low, scale);
    }
    scale += other.scale;
    boolean isNegative = removeSign() != (factor < 0);
    boolean fits = tryMultiplyMagnitude(Math.abs(factor));
    negateIf(isNegative);
    return fits && scale <= Byte.MAX_VALUE;
  }

  /** As {@link Decimals#divide}. The divisor must be compact and not zero. */
  public boolean tryDivide(Decimal128 other) {
    if (!other.isCompact() || other.low == 0) {
      return false;
    }
    boolean isNegative = removeSign() != (other.low < 0);
    long divisor = Math.abs(other.low);
    int resultScale =
        Decimals.selectDivisionScale(
            getLeadingGroup(), getLeadingGroup(divisor, other.scale), Math.max(scale, other.scale));
    int shift = resultScale + other.scale - scale;
    if (Math.max(resultScale, shift) > Byte.MAX_VALUE) {
      return false;
    }
    if (!tryDivideSmallMagnitude(divisor, shift)) {
      if (!tryShiftMagnitude(shift)) {
        return false;
      }
      incrementMagnitude((divisor - 1 - 2 * divideMagnitude(divisor)) >>> 63);
    }
    scale = resultScale;
    negateIf(isNegative);
    return true;
  }

  /**
   * Takes the remainder. Both values must be compact at their common scale, and {@code other} not
   * zero.
   */
  public boolean tryTakeRemainder(Decimal128 other) {
    if (!(tryRaiseScale(other.scale)
        && other.tryRaiseScale(scale)
        && isCompact()
        && other.isCompact()
        && other.low != 0)) {
      return false;
    }
    setValue(low % other.low, scale);
    return true;
  }

  /** Changes the scale. {@code mode} is HALF_UP, DOWN, FLOOR or CEILING. */
  public boolean tryRound(int newScale, RoundingMode mode) {
    if (newScale >= scale) {
      return tryRaiseScale(newScale);
    }
    boolean isNegative = removeSign();
    boolean isInexact = false;
    long isHalfOrMore = 0;
    while (scale > newScale) {
      int step = Math.min(MAX_STEP, scale - newScale);
      long divisor = ScaledLongs.getPowerOfTen(step);
      long remainder = divideMagnitude(divisor);
      isInexact |= remainder != 0;
      isHalfOrMore = (divisor - 1 - 2 * remainder) >>> 63;
      scale -= step;
    }
    boolean roundsAway =
        isInexact && mode == (isNegative ? RoundingMode.FLOOR : RoundingMode.CEILING);
    incrementMagnitude(mode == RoundingMode.HALF_UP ? isHalfOrMore : roundsAway ? 1 : 0);
    negateIf(isNegative);
    return true;
  }

  /**
   * Rounds half up, and returns whether the unscaled magnitude is then compact and at most {@code
   * maximum}.
   */
  public boolean tryNarrow(int newScale, long maximum) {
    return tryRound(newScale, RoundingMode.HALF_UP) && isCompact() && Math.abs(low) <= maximum;
  }

  private boolean tryRaiseScale(int minScale) {
    if (minScale <= scale) {
      return true;
    }
    boolean isNegative = removeSign();
    boolean fits = tryShiftMagnitude(minScale - scale);
    negateIf(isNegative);
    scale = minScale;
    return fits;
  }

  /**
   * Returns whether the value was negative. The methods below work on the magnitude that remains.
   */
  private boolean removeSign() {
    boolean isNegative = high < 0;
    negateIf(isNegative);
    return isNegative;
  }

  private void incrementMagnitude(long bit) {
    high += (low & ~(low + bit)) >>> 63;
    low += bit;
  }

  private boolean tryShiftMagnitude(int digitCount) {
    int remaining = digitCount;
    for (; remaining > MAX_STEP; remaining -= MAX_STEP) {
      if (!tryMultiplyMagnitude(ScaledLongs.MAGNITUDE_LIMIT)) {
        return false;
      }
    }
    return tryMultiplyMagnitude(ScaledLongs.getPowerOfTen(remaining));
  }

  private boolean tryMultiplyMagnitude(long factor) {
    long overflow = Math.multiplyHigh(high, factor);
    long upper = high * factor;
    high = upper + Math.unsignedMultiplyHigh(low, factor);
    low *= factor;
    return (overflow | ((upper | high) >>> (MAX_BIT_COUNT - Long.SIZE))) == 0;
  }

  /**
   * Computes {@code magnitude * 10^shift / divisor}, rounded half up, without an integer division.
   * Returns false and changes nothing for large values. A floating-point quotient is within 2^19 of
   * the result, so its remainder fits a long and can be computed modulo 2^64.
   */
  private boolean tryDivideSmallMagnitude(long divisor, int shift) {
    double reciprocal = 1.0 / divisor;
    double estimate = low * ScaledLongs.getDoublePowerOfTen(shift) * reciprocal;
    if ((high | (low >>> 53) | (divisor >>> 42)) != 0 || estimate >= 0x1p69) {
      return false;
    }
    long upper = (long) (estimate * 0x1p-18);
    long remainder = low * WRAPPED_POWERS[shift] - (upper << 18) * divisor;
    // The rounded quotient of the remainder, or one less.
    long rest = (long) Math.floor(remainder * reciprocal + 0.499);
    rest += (divisor - 1 - 2 * (remainder - rest * divisor)) >>> 63;
    low = (upper << 18) + rest;
    high = (upper + (rest >> 18)) >> 46;
    return true;
  }

  /** Divides by a number from 1 to 10^18, and returns the remainder. */
  private long divideMagnitude(long divisor) {
    if (high == 0 && low >= 0) {
      long dividend = low;
      low = dividend / divisor;
      return dividend - low * divisor;
    }
    long quotientHigh = high < divisor ? 0 : high / divisor;
    long remainder = high - quotientHigh * divisor;
    long quotientLow = 0;
    double reciprocal = 1.0 / divisor;
    for (int shift = Integer.SIZE; shift >= 0; shift -= Integer.SIZE) {
      long digit = (low >>> shift) & LOW_HALF;
      // The estimate of these 32 bits of the quotient is exact or one too low, so the remainder
      // fits a long.
      long estimate = (long) ((remainder * 0x1p32 + digit) * reciprocal - 0x1p-10);
      remainder = (remainder << Integer.SIZE) + digit - estimate * divisor;
      long correction = (divisor - 1 - remainder) >>> 63;
      remainder -= divisor & -correction;
      quotientLow = (quotientLow << Integer.SIZE) + estimate + correction;
    }
    high = quotientHigh;
    low = quotientLow;
    return remainder;
  }

  private int getLeadingGroup() {
    if (high == 0 && low >= 0) {
      return getLeadingGroup(low, scale);
    }
    int droppedDigitCount = 12;
    Decimal128 leadingDigits = new Decimal128();
    leadingDigits.setValue(high, low, scale - droppedDigitCount);
    leadingDigits.divideMagnitude(ScaledLongs.getPowerOfTen(droppedDigitCount));
    return leadingDigits.getLeadingGroup();
  }

  private static int getLeadingGroup(long magnitude, int scale) {
    if (magnitude == 0) {
      return 0;
    }
    int weight = (ScaledLongs.countDigits(magnitude) - scale - 1) >> 2;
    int shift = weight * Decimals.GROUP_DIGITS + scale;
    if (magnitude < 1L << 39) {
      // The factor 1000 makes the shift positive, and the half keeps rounding errors from crossing
      // an integer.
      return Decimals.encodeLeadingGroup(
          weight, (int) ((magnitude * 1000.0 + 0.5) * INVERSE_POWERS[shift + 3]));
    }
    return Decimals.encodeLeadingGroup(
        weight,
        (int)
            (shift > 0
                ? magnitude / ScaledLongs.getPowerOfTen(shift)
                : magnitude * ScaledLongs.getPowerOfTen(-shift)));
  }
}
