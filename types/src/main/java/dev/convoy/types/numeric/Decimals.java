package dev.convoy.types.numeric;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Arithmetic on numeric values. Results have PostgreSQL's scale and round half away from zero. */
public final class Decimals {
  /** The fewest significant digits in the result of an inexact operation. */
  static final int MIN_SIGNIFICANT_DIGITS = 16;

  static final int MAX_RESULT_SCALE = 1000;
  static final int MAX_INTEGER_DIGITS = 131_072;
  private static final int MAX_SCALE = 16_383;
  private static final int MAX_TEXT_LENGTH = 150_000;
  private static final int MAX_DIRECT_LENGTH = 2000;

  /** PostgreSQL chooses scales from its representation, which has four digits per group. */
  static final int GROUP_DIGITS = 4;

  private static final int GROUP_BITS = 14;

  private Decimals() {}

  /**
   * Parses a valid number in less than the quadratic time of {@link BigDecimal#BigDecimal(String)},
   * and gives it a non-negative scale. Raises 22003 past the limits of numeric.
   */
  public static BigDecimal parseText(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createOverflow();
    }
    try {
      return checkRange(
          text.length() <= MAX_DIRECT_LENGTH ? new BigDecimal(text) : parseLongText(text));
    } catch (NumberFormatException | ArithmeticException exponentOverflow) {
      throw createOverflow();
    }
  }

  private static BigDecimal parseLongText(String text) {
    int exponentIndex = Math.max(text.indexOf('e'), text.indexOf('E'));
    int end = exponentIndex < 0 ? text.length() : exponentIndex;
    int pointIndex = text.indexOf('.');
    BigInteger digits = parseDigits(text.substring(0, end).replace(".", "").replace("-", ""));
    return new BigDecimal(
            text.startsWith("-") ? digits.negate() : digits,
            pointIndex < 0 ? 0 : end - pointIndex - 1)
        .scaleByPowerOfTen(exponentIndex < 0 ? 0 : Integer.parseInt(text.substring(end + 1)));
  }

  /** Parses decimal digits in less than quadratic time. */
  public static BigInteger parseDigits(String digits) {
    if (digits.length() <= MAX_DIRECT_LENGTH) {
      Cancellation.checkCancellation();
      return new BigInteger(digits);
    }
    int middle = digits.length() / 2;
    return parseDigits(digits.substring(0, middle))
        .multiply(BigInteger.TEN.pow(digits.length() - middle))
        .add(parseDigits(digits.substring(middle)));
  }

  /** Divides as the {@code /} operator and {@code avg} do. Raises 22012. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw createDivisionByZero();
    }
    return checkRange(
        dividend.divide(divisor, selectDivisionScale(dividend, divisor), RoundingMode.HALF_UP));
  }

  public static int selectDivisionScale(BigDecimal dividend, BigDecimal divisor) {
    return selectDivisionScale(
        getLeadingGroup(dividend),
        getLeadingGroup(divisor),
        Math.max(dividend.scale(), divisor.scale()));
  }

  /** The groups are results of {@link #encodeLeadingGroup}. */
  static int selectDivisionScale(int dividendGroup, int divisorGroup, int operandScale) {
    // The difference of the weights, less one unless the dividend's digits are greater.
    int weight = (dividendGroup - divisorGroup - 1) >> GROUP_BITS;
    return clampScale(MIN_SIGNIFICANT_DIGITS - weight * GROUP_DIGITS, operandScale);
  }

  /**
   * Encodes the first non-zero group of a number, which stands for {@code digits * 10000^weight}.
   */
  static int encodeLeadingGroup(int weight, int digits) {
    return (weight << GROUP_BITS) + digits;
  }

  /** Returns the square root at the scale that {@code sqrt(numeric)} chooses. Raises 2201F. */
  public static BigDecimal sqrt(BigDecimal value) {
    int weight = (getWeight(value) + 1) * GROUP_DIGITS / 2 - 1;
    return sqrt(value, clampScale(MIN_SIGNIFICANT_DIGITS - weight, value.scale()));
  }

  /** Returns the square root rounded to {@code scale} fraction digits. Raises 2201F. */
  public static BigDecimal sqrt(BigDecimal value, int scale) {
    if (value.signum() < 0) {
      throw createNegativeRoot();
    }
    BigInteger root = value.scaleByPowerOfTen(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  /** Rounds to {@code scale} digits, which may be negative; the result's scale never is. */
  public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
    int clamped = Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE);
    return checkRange(value.setScale(clamped, mode));
  }

  /** Returns {@code value} at its smallest non-negative scale. */
  public static BigDecimal trimScale(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    return stripped.scale() < 0 ? stripped.setScale(0, RoundingMode.UNNECESSARY) : stripped;
  }

  /** Multiplies exactly, except that the scale is limited. Raises 22003. */
  public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
    BigDecimal product = left.multiply(right);
    return checkRange(
        product.scale() > MAX_SCALE ? product.setScale(MAX_SCALE, RoundingMode.HALF_UP) : product);
  }

  /** Rounds {@code value} to the scale of a numeric type and checks its precision. Raises 22003. */
  public static BigDecimal constrain(BigDecimal value, SqlType type) {
    if (type.precision() < 0) {
      return checkRange(value);
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw createFieldOverflow(type);
    }
    return rounded;
  }

  /** Returns {@code value} with a non-negative scale. Raises 22003 past the limits of numeric. */
  public static BigDecimal checkRange(BigDecimal value) {
    if ((value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)
        || value.scale() > MAX_SCALE) {
      throw createOverflow();
    }
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  public static SqlException createNegativeRoot() {
    return new SqlException(
        SqlState.INVALID_ARGUMENT_FOR_POWER, "cannot take square root of a negative number");
  }

  public static SqlException createDivisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static SqlException createFieldOverflow(SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric field overflow: a value of type "
            + type
            + " must round to an absolute value less than 10^"
            + (type.precision() - type.scale()));
  }

  static SqlException createOverflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  static int clampScale(int scale, int operandScale) {
    return Math.clamp(Math.max(scale, operandScale), 0, MAX_RESULT_SCALE);
  }

  private static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
  }

  private static int getLeadingGroup(BigDecimal value) {
    int weight = getWeight(value);
    return encodeLeadingGroup(
        weight, value.abs().scaleByPowerOfTen(-GROUP_DIGITS * weight).intValue());
  }
}
