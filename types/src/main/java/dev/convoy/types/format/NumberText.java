package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of the number types. */
final class NumberText {
  /** The result of a fast parser for input that needs the general one. */
  static final long NOT_PARSED = Long.MIN_VALUE;

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern SPECIAL = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private NumberText() {}

  /**
   * Parses a plain number of at most {@code scale} fraction digits and 18 digits in all to a scaled
   * long, else returns {@link #NOT_PARSED}.
   */
  static long tryParseScaled(byte[] bytes, int offset, int length, int scale) {
    long value =
        length <= Long.BYTES && offset <= bytes.length - Long.BYTES
            ? tryParseWord((long) LONGS.get(bytes, offset), length, scale)
            : NOT_PARSED;
    return value != NOT_PARSED ? value : tryParseDigits(bytes, offset, length, scale);
  }

  /**
   * Parses an unsigned number with exactly {@code scale} fraction digits, without a branch on its
   * length.
   */
  private static long tryParseWord(long word, int length, int scale) {
    if (length <= (scale == 0 ? 0 : scale + 1)) {
      return NOT_PARSED;
    }
    // The last character is now the highest byte, and zeros precede the first.
    long digits = (word ^ 0x3030_3030_3030_3030L) << (Long.SIZE - Byte.SIZE * length);
    if (scale > 0) {
      int pointShift = Byte.SIZE * (7 - scale);
      if ((byte) (digits >>> pointShift) != ('.' ^ '0')) {
        return NOT_PARSED;
      }
      digits = (digits & (-256L << pointShift)) | ((digits & ~(-1L << pointShift)) << Byte.SIZE);
    }
    if (((digits | (digits + 0x7676_7676_7676_7676L)) & 0x8080_8080_8080_8080L) != 0) {
      return NOT_PARSED;
    }
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFF_FFFFL;
  }

  private static long tryParseDigits(byte[] bytes, int offset, int length, int scale) {
    int end = offset + length;
    boolean isNegative = length > 0 && bytes[offset] == '-';
    int start = isNegative ? offset + 1 : offset;
    int point = end;
    long value = 0;
    for (int i = start; i < end; i++) {
      int digit = bytes[i] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
      } else if (bytes[i] == '.' && point == end && scale > 0) {
        point = i;
      } else {
        return NOT_PARSED;
      }
    }
    int missingDigitCount = scale - Math.max(end - point - 1, 0);
    if (point == start
        || missingDigitCount < 0
        || point - start + scale > SqlType.MAX_LONG_PRECISION) {
      return NOT_PARSED;
    }
    value *= ScaledLongs.getPowerOfTen(missingDigitCount);
    return isNegative ? -value : value;
  }

  /** Returns the number of bytes after the last decimal point; 0 if there is none. */
  static int countFractionDigits(byte[] bytes, int offset, int length) {
    for (int i = length - 1; i >= 0; i--) {
      if (bytes[offset + i] == '.') {
        return length - 1 - i;
      }
    }
    return 0;
  }

  static long parseInteger(SqlType type, String text) {
    String number = text.strip();
    if (!INTEGER.matcher(number).matches()) {
      throw TextFormat.createSyntaxError(type, text);
    }
    try {
      return NumberRanges.checkInteger(Long.parseLong(number), type);
    } catch (NumberFormatException | SqlException e) {
      throw createOutOfRange(type, text);
    }
  }

  static BigDecimal parseDecimal(SqlType type, String text) {
    String number = text.strip();
    if (SPECIAL.matcher(number).matches()) {
      throw SqlException.createUnsupported("the numeric value " + number);
    }
    if (!DECIMAL.matcher(number).matches()) {
      throw TextFormat.createSyntaxError(SqlType.NUMERIC, text);
    }
    return Decimals.constrain(Decimals.parseText(number), type);
  }

  static double parseFloat(SqlType type, String text) {
    String number = text.strip();
    Matcher decimal = DECIMAL.matcher(number);
    if (!decimal.matches()) {
      if (!SPECIAL.matcher(number).matches()) {
        throw TextFormat.createSyntaxError(type, text);
      }
      if (number.toLowerCase(Locale.ROOT).endsWith("nan")) {
        return Double.NaN;
      }
      return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    double value =
        type.kind() == TypeKind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value)
        || (value == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0'))) {
      throw createOutOfRange(type, text);
    }
    return value;
  }

  /** Returns the shortest text that parses to {@code value}. */
  static String formatFloat(SqlType type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    boolean isReal = type.kind() == TypeKind.REAL;
    BigDecimal digits =
        new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value))
            .stripTrailingZeros();
    double magnitude = Math.abs(value);
    if (magnitude >= (isReal ? 0x1p24 : 0x1p53)
        || magnitude < (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      digits = findShortestDigits(magnitude, isReal, digits.precision() - 1);
      digits = value < 0 ? digits.negate() : digits;
    }
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
      return digits.toPlainString();
    }
    return digits.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * Returns the shortest decimal that is strictly nearer to {@code magnitude} than to its
   * neighbours. The JDK also accepts a midpoint, and prints at least two digits.
   */
  private static BigDecimal findShortestDigits(double magnitude, boolean isReal, int minPrecision) {
    BigDecimal exact = new BigDecimal(magnitude);
    BigDecimal gapAbove =
        new BigDecimal(isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude));
    BigDecimal gapBelow =
        new BigDecimal(
            magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude)));
    for (int precision = Math.max(1, minPrecision); ; precision++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(precision, mode));
        BigDecimal twiceError = candidate.subtract(exact).multiply(BigDecimal.TWO);
        if (twiceError.compareTo(gapAbove) < 0 && twiceError.negate().compareTo(gapBelow) < 0) {
          return candidate.stripTrailingZeros();
        }
      }
    }
  }

  /** Writes {@code unscaled * 10^-scale}. */
  static void writeScaled(long unscaled, int scale, ByteWriter output) {
    if (unscaled < 0) {
      output.writeByte('-');
    }
    // The negative range includes the magnitude of every long.
    long remaining = unscaled < 0 ? unscaled : -unscaled;
    int digitCount = 1;
    while (digitCount <= SqlType.MAX_LONG_PRECISION
        && remaining <= -ScaledLongs.getPowerOfTen(digitCount)) {
      digitCount++;
    }
    int length = scale == 0 ? digitCount : Math.max(digitCount, scale + 1) + 1;
    int start = output.extend(length);
    byte[] bytes = output.getBuffer();
    int point = scale == 0 ? -1 : start + length - 1 - scale;
    for (int i = start + length - 1; i >= start; i--) {
      if (i == point) {
        bytes[i] = '.';
      } else {
        long quotient = remaining / 10;
        bytes[i] = (byte) ('0' + quotient * 10 - remaining);
        remaining = quotient;
      }
    }
  }

  private static SqlException createOutOfRange(SqlType type, String text) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"" + text + "\" is out of range for type " + type);
  }
}
