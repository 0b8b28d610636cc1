package dev.convoy.types.kernel;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;

/** Fast paths for numerics with a scale per row. Rows of more than 18 digits use BigDecimal. */
public final class NumericPaths {
  // A magnitude of at most 2 to this power is below ScaledLongs.MAGNITUDE_LIMIT.
  private static final int MAX_COMPACT_BIT_COUNT = 59;

  private NumericPaths() {}

  /** Returns {@code left + sign * right}. */
  public static FastPath createAddition(int sign) {
    NumericOperand left = new NumericOperand();
    NumericOperand right = new NumericOperand();
    return (arguments, output) -> {
      left.load(arguments[0]);
      right.load(arguments[1]);
      NumericVector result = (NumericVector) output;
      long[] values = result.getUnscaled();
      byte[] scales = result.getScales();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        int scale = Math.max(left.getScales()[row], right.getScales()[row]);
        long augend = rescale(left.getUnscaled()[row], left.getScales()[row], scale);
        long addend = rescale(right.getUnscaled()[row], right.getScales()[row], scale);
        long sum = augend + sign * addend;
        if (ScaledLongs.isCompact(augend)
            && ScaledLongs.isCompact(addend)
            && ScaledLongs.isCompact(sum)) {
          values[row] = sum;
          scales[row] = (byte) scale;
        } else if (!result.isNull(row)) {
          BigDecimal operand = getDecimal(arguments[1], row);
          result.setDecimal(
              row, getDecimal(arguments[0], row).add(sign > 0 ? operand : operand.negate()));
        }
      }
      return true;
    };
  }

  public static FastPath createProduct() {
    NumericOperand left = new NumericOperand();
    NumericOperand right = new NumericOperand();
    return (arguments, output) -> {
      left.load(arguments[0]);
      right.load(arguments[1]);
      long[] leftValues = left.getUnscaled();
      long[] rightValues = right.getUnscaled();
      byte[] leftScales = left.getScales();
      byte[] rightScales = right.getScales();
      NumericVector result = (NumericVector) output;
      long[] values = result.getUnscaled();
      byte[] scales = result.getScales();
      int rowCount = result.getRowCount();
      if (countBits(leftValues, rowCount) + countBits(rightValues, rowCount)
              <= MAX_COMPACT_BIT_COUNT
          && tryAddScales(leftScales, rightScales, scales, rowCount)) {
        multiplyValues(leftValues, rightValues, values, rowCount);
        return true;
      }
      for (int row = 0; row < rowCount; row++) {
        long product = ScaledLongs.multiplyOrSaturate(leftValues[row], rightValues[row]);
        byte scale = (byte) (leftScales[row] + rightScales[row]);
        if (product != ScaledLongs.MAGNITUDE_LIMIT
            && (leftScales[row] | rightScales[row] | scale) >= 0) {
          values[row] = product;
          scales[row] = scale;
        } else if (!result.isNull(row)) {
          result.setDecimal(
              row,
              Decimals.checkRange(
                  getDecimal(arguments[0], row).multiply(getDecimal(arguments[1], row))));
        }
      }
      return true;
    };
  }

  /**
   * Returns an {@code n} such that no magnitude exceeds {@code 2^n}. The loops from here to {@link
   * #multiplyValues} are vectorized.
   */
  private static int countBits(long[] values, int rowCount) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= values[row] ^ (values[row] >> 63);
    }
    return Long.SIZE - Long.numberOfLeadingZeros(bits);
  }

  /** Returns false if an operand is wide, or a sum is not a valid scale. */
  private static boolean tryAddScales(byte[] left, byte[] right, byte[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sums[row] = (byte) ((left[row] + right[row]) | ((left[row] | right[row]) & Byte.MIN_VALUE));
    }
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= sums[row];
    }
    return signs >= 0;
  }

  private static void multiplyValues(long[] left, long[] right, long[] products, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      products[row] = left[row] * right[row];
    }
  }

  /**
   * Converts integers and numerics to a numeric vector at {@code targetScale}, or at their own
   * scale if that is -1. Declines wide values and rounding.
   */
  public static FastPath createWidening(int targetScale) {
    NumericOperand source = new NumericOperand();
    return (arguments, output) -> {
      source.load(arguments[0]);
      NumericVector result = (NumericVector) output;
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        int scale = targetScale < 0 ? source.getScales()[row] : targetScale;
        long value = rescale(source.getUnscaled()[row], source.getScales()[row], scale);
        if (ScaledLongs.isCompact(value)) {
          result.getUnscaled()[row] = value;
          result.getScales()[row] = (byte) scale;
        } else if (!result.isNull(row)) {
          return false;
        }
      }
      return true;
    };
  }

  /** Converts integers and numerics to the nearest doubles. */
  public static FastPath createDoubleConversion() {
    NumericOperand source = new NumericOperand();
    return (arguments, result) -> {
      source.load(arguments[0]);
      double[] values = ((DoubleVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (source.getScales()[row] != NumericVector.WIDE) {
          values[row] = ScaledLongs.toDouble(source.getUnscaled()[row], source.getScales()[row]);
        } else if (!result.isNull(row)) {
          return false;
        }
      }
      return true;
    };
  }

  /**
   * Returns the unscaled value at {@code targetScale}; one that is not compact if that is
   * impossible.
   */
  static long rescale(long unscaled, int scale, int targetScale) {
    int shift = targetScale - scale;
    if (scale < 0 || shift < 0 || shift > SqlType.MAX_LONG_PRECISION) {
      return ScaledLongs.MAGNITUDE_LIMIT;
    }
    return shift == 0
        ? unscaled
        : ScaledLongs.multiplyOrSaturate(unscaled, ScaledLongs.getPowerOfTen(shift));
  }

  private static BigDecimal getDecimal(Vector vector, int row) {
    return (BigDecimal) requireNonNull(vector.getValue(row));
  }
}
