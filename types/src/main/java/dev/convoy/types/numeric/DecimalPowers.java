package dev.convoy.types.numeric;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Exponentials, logarithms and powers of numerics, at the result scales of PostgreSQL 15. */
public final class DecimalPowers {
  private static final int GUARD_DIGITS = 30;
  private static final double LOG10_E = 0.434294481903252;
  private static final int MAX_EXP_ARGUMENT = 6000;

  private DecimalPowers() {}

  public static BigDecimal exp(BigDecimal value) {
    return expAtScale(value, value.doubleValue(), value.scale());
  }

  public static BigDecimal ln(BigDecimal value) {
    checkLogarithmArgument(value);
    int scale =
        Decimals.clampScale(
            Decimals.MIN_SIGNIFICANT_DIGITS - estimateLnWeight(value), value.scale());
    return computeLn(value, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal log(BigDecimal base, BigDecimal value) {
    checkLogarithmArgument(base);
    checkLogarithmArgument(value);
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Decimals.createDivisionByZero();
    }
    int weight = estimateLnWeight(value) - estimateLnWeight(base);
    int scale =
        Decimals.clampScale(
            Decimals.MIN_SIGNIFICANT_DIGITS - weight, Math.max(base.scale(), value.scale()));
    int digitCount = scale + Math.abs(weight) + GUARD_DIGITS;
    return computeLn(value, digitCount)
        .divide(computeLn(base, digitCount), scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean isIntegerExponent = Decimals.trimScale(exponent).scale() == 0;
    checkPowerArguments(base.signum(), exponent.signum(), isIntegerExponent);
    if (isIntegerExponent && exponent.toBigInteger().bitLength() < Integer.SIZE) {
      return raiseToInteger(base, exponent.intValueExact());
    }
    if (base.signum() == 0) {
      return BigDecimal.valueOf(0, Decimals.MIN_SIGNIFICANT_DIGITS);
    }
    // PostgreSQL chooses the scale from a logarithm of eight digits.
    int estimateScale = Decimals.clampScale(8 - estimateLnWeight(base.abs()), 0);
    BigDecimal lnEstimate =
        computeLn(base.abs(), estimateScale + GUARD_DIGITS)
            .setScale(estimateScale, RoundingMode.HALF_UP);
    double estimate =
        lnEstimate.multiply(exponent).setScale(estimateScale, RoundingMode.HALF_UP).doubleValue();
    int operandScale = Math.max(base.scale(), exponent.scale());
    // A result that overflows or is zero needs no digits, and a small one only those of its scale.
    int digitCount =
        Math.abs(estimate) >= MAX_EXP_ARGUMENT
            ? GUARD_DIGITS
            : (int) (Math.max(estimate, 0) * LOG10_E)
                + Decimals.clampScale(0, operandScale)
                + 2 * GUARD_DIGITS;
    BigDecimal result =
        expAtScale(computeLn(base.abs(), digitCount).multiply(exponent), estimate, operandScale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
  }

  /** Raises 2201F for the arguments on which {@code power} is undefined. */
  public static void checkPowerArguments(
      double baseSign, double exponentSign, boolean isIntegerExponent) {
    if (baseSign == 0 && exponentSign < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER, "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && !isIntegerExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** Raises 2201E unless {@code sign} is positive or NaN. */
  public static void checkLogarithmSign(double sign) {
    if (sign <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (sign == 0 ? "zero" : "a negative number"));
    }
  }

  private static void checkLogarithmArgument(BigDecimal value) {
    checkLogarithmSign(value.signum());
  }

  private static BigDecimal raiseToInteger(BigDecimal base, int exponent) {
    int scale = Decimals.clampScale(Decimals.MIN_SIGNIFICANT_DIGITS, base.scale());
    double weight = base.signum() == 0 ? 0 : estimateLog10(base.abs()) * exponent;
    if (weight > Decimals.MAX_INTEGER_DIGITS) {
      throw Decimals.createOverflow();
    }
    if (weight < -scale - 2) {
      return BigDecimal.valueOf(0, scale);
    }
    MathContext context = new MathContext(Math.max((int) weight, 0) + scale + 2 * GUARD_DIGITS);
    BigDecimal power = BigDecimal.ONE;
    BigDecimal square = base;
    for (long bits = Math.abs((long) exponent); bits != 0; bits >>= 1) {
      Cancellation.checkCancellation();
      power = (bits & 1) == 0 ? power : power.multiply(square, context);
      square = bits == 1 ? square : square.multiply(square, context);
    }
    return Decimals.checkRange(
        exponent < 0
            ? BigDecimal.ONE.divide(power, scale, RoundingMode.HALF_UP)
            : power.setScale(scale, RoundingMode.HALF_UP));
  }

  private static BigDecimal expAtScale(BigDecimal value, double estimate, int operandScale) {
    if (estimate >= MAX_EXP_ARGUMENT) {
      throw Decimals.createOverflow();
    }
    int weight = (int) (Math.max(estimate, -MAX_EXP_ARGUMENT) * LOG10_E);
    int scale = Decimals.clampScale(Decimals.MIN_SIGNIFICANT_DIGITS - weight, operandScale);
    if (estimate <= -MAX_EXP_ARGUMENT) {
      return BigDecimal.valueOf(0, scale);
    }
    return computeExp(value, new MathContext(Math.max(weight, 0) + scale + GUARD_DIGITS))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  /** Sums the Taylor series of {@code value / 2^k} and squares the sum k times. */
  private static BigDecimal computeExp(BigDecimal value, MathContext context) {
    int halvingCount = Math.max(0, Math.getExponent(value.doubleValue()) + 8);
    // At a fixed scale, the terms get shorter until they are zero.
    int scale = context.getPrecision();
    BigDecimal reduced =
        value.divide(BigDecimal.TWO.pow(halvingCount), scale, RoundingMode.HALF_UP);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int i = 1; term.signum() != 0; i++) {
      Cancellation.checkCancellation();
      term = term.multiply(reduced).divide(BigDecimal.valueOf(i), scale, RoundingMode.HALF_UP);
      sum = sum.add(term);
    }
    for (int i = 0; i < halvingCount; i++) {
      sum = sum.multiply(sum, context);
    }
    return sum;
  }

  /** Refines a double estimate by Halley's iteration, which triples the correct digits. */
  private static BigDecimal computeLn(BigDecimal exactValue, int digitCount) {
    BigDecimal distance = exactValue.subtract(BigDecimal.ONE);
    if (distance.signum() == 0 || distance.scale() - distance.precision() > digitCount) {
      // The next term of the series is below the requested digits.
      return distance;
    }
    // The logarithm of a value near 1 depends on the digits after its run of zeros or nines.
    int extraDigitCount = GUARD_DIGITS + Math.max(0, -estimateLnWeight(exactValue));
    MathContext context =
        new MathContext(digitCount + Math.min(exactValue.precision(), extraDigitCount));
    BigDecimal value = exactValue.round(context);
    BigDecimal estimate = BigDecimal.valueOf(estimateLog10(value) / LOG10_E);
    for (int correctDigitCount = 8;
        correctDigitCount < context.getPrecision();
        correctDigitCount *= 3) {
      BigDecimal power = computeExp(estimate, context);
      estimate =
          estimate.add(
              BigDecimal.TWO
                  .multiply(value.subtract(power))
                  .divide(value.add(power), context.getPrecision(), RoundingMode.HALF_UP),
              context);
    }
    return estimate;
  }

  private static double estimateLog10(BigDecimal value) {
    int exponent = value.precision() - value.scale() - 1;
    return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
  }

  /** Estimates the decimal exponent of the logarithm of {@code value}. */
  private static int estimateLnWeight(BigDecimal value) {
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(BigDecimal.valueOf(1, 1)) <= 0) {
      return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
    }
    return (int) Math.log10(Math.abs(estimateLog10(value) / LOG10_E));
  }
}
