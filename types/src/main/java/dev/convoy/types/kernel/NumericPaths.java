package dev.convoy.types.kernel;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.BatchDivider;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.math.BigDecimal;
import java.util.Arrays;

/** Fast paths for numerics with a scale per row. They decline values beyond {@link Decimal128}. */
public final class NumericPaths {
  // A magnitude of at most 2 to this power is below ScaledLongs.MAGNITUDE_LIMIT.
  private static final int MAX_COMPACT_BIT_COUNT = 59;

  /**
   * Replaces {@code left} by the result; returns false to decline. {@code right} is the second
   * argument, if any.
   */
  public interface Operation {
    boolean tryApply(Decimal128 left, Decimal128 right);
  }

  private NumericPaths() {}

  /**
   * Applies {@code operation} to integers or numerics. If the result is stored as a long, it must
   * have the scale of its type.
   */
  public static FastPath createOperation(Operation operation) {
    NumericOperand leftOperand = new NumericOperand();
    NumericOperand rightOperand = new NumericOperand();
    Decimal128 left = new Decimal128();
    Decimal128 right = new Decimal128();
    return (arguments, result) -> {
      boolean isBinary = arguments.length > 1;
      leftOperand.load(arguments[0]);
      if (isBinary) {
        rightOperand.load(arguments[1]);
      }
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (result.isNull(row)) {
          continue;
        }
        if (!leftOperand.tryLoadRow(row, left)
            || (isBinary && !rightOperand.tryLoadRow(row, right))
            || !operation.tryApply(left, right)) {
          return false;
        }
        if (result instanceof NumericVector numerics) {
          numerics.setDecimal(row, left);
        } else {
          ((LongVector) result).getValues()[row] = left.getLow();
        }
      }
      return true;
    };
  }

  public static FastPath createQuotient() {
    FastPath general = createOperation(Decimal128::tryDivide);
    NumericOperand left = new NumericOperand();
    NumericOperand right = new NumericOperand();
    BatchDivider divider = new BatchDivider();
    return (arguments, output) -> {
      left.load(arguments[0]);
      right.load(arguments[1]);
      NumericVector result = (NumericVector) output;
      int rowCount = result.getRowCount();
      int leftScale = left.findUniformScale(rowCount);
      int rightScale = right.findUniformScale(rowCount);
      if (leftScale == NumericVector.WIDE
          || rightScale == NumericVector.WIDE
          || containsZero(right.getUnscaled(), result)
          || !divider.tryDivide(
              left.getUnscaled(),
              leftScale,
              right.getUnscaled(),
              rightScale,
              rowCount,
              result.getUnscaled(),
              result.getScales())) {
        return general.tryApply(arguments, output);
      }
      result.setHighHalves(divider.getHighHalves());
      return true;
    };
  }

  /** Returns whether a row that is not NULL in {@code result} has the value 0. */
  private static boolean containsZero(long[] values, NumericVector result) {
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      if (values[row] == 0 && !result.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  public static FastPath createNullIf() {
    FastPath subtraction = createOperation(Decimal128::trySubtract);
    NumericVector differences = new NumericVector(SqlType.NUMERIC);
    return (arguments, result) -> {
      differences.reset(result.getRowCount());
      FlatOperand.mergeNulls(result, differences);
      if (!subtraction.tryApply(arguments, differences)
          || !arguments[0].getType().hasSameRepresentation(result.getType())) {
        return false;
      }
      result.clear();
      result.appendAll(arguments[0]);
      for (int row = 0; row < result.getRowCount(); row++) {
        if (differences.getUnscaled()[row] == 0
            && differences.getScales()[row] != NumericVector.WIDE
            && !differences.isNull(row)) {
          result.setNull(row);
        }
      }
      return true;
    };
  }

  public static FastPath createProduct() {
    FastPath general = createOperation(Decimal128::tryMultiply);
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
      // NULL rows need a valid scale too.
      Arrays.fill(scales, 0, rowCount, (byte) 0);
      return general.tryApply(arguments, output);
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
        long value = ScaledLongs.rescale(source.getUnscaled()[row], source.getScales()[row], scale);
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
    Decimal128 wide = new Decimal128();
    NumericOperand source = new NumericOperand();
    return (arguments, result) -> {
      source.load(arguments[0]);
      double[] values = ((DoubleVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (source.getScales()[row] != NumericVector.WIDE) {
          values[row] = ScaledLongs.toDouble(source.getUnscaled()[row], source.getScales()[row]);
        } else if (!result.isNull(row)) {
          values[row] =
              source.tryLoadRow(row, wide)
                  ? wide.toDouble()
                  : ((BigDecimal) requireNonNull(arguments[0].getValue(row))).doubleValue();
          // The body of the cast tells an overflow or underflow from a zero.
          if (values[row] == 0 || Double.isInfinite(values[row])) {
            return false;
          }
        }
      }
      return true;
    };
  }
}
