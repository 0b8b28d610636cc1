package dev.convoy.types.kernel;

import dev.convoy.types.vector.LongVector;
import java.math.RoundingMode;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * Fast paths on stored longs. The loops without a branch ignore NULL flags: an overflow under a
 * NULL only declines the batch.
 */
public final class LongPaths {
  private static final int CACHED_STEP_COUNT = 128;

  /** Computes {@code result} from two arrays; returns false to decline. */
  private interface Loop {
    boolean run(long[] left, long[] right, LongVector result);
  }

  private LongPaths() {}

  /** Returns {@code left + sign * right}, declining results outside {@code [minimum, maximum]}. */
  public static FastPath createAddition(int sign, long minimum, long maximum) {
    return createBinary(
        (left, right, result) ->
            (sign > 0 ? add(left, right, result) : subtract(left, right, result))
                && isWithin(result, minimum, maximum));
  }

  /**
   * Returns {@code left * leftFactor + right * rightFactor}, which the types keep from overflowing.
   */
  public static FastPath createWeightedSum(long leftFactor, long rightFactor) {
    return createBinary(
        (left, right, result) -> {
          long[] values = result.getValues();
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            values[row] = left[row] * leftFactor + right[row] * rightFactor;
          }
          return true;
        });
  }

  /** Returns the product of operands that the types keep from overflowing a long. */
  public static FastPath createNarrowProduct(long maximum) {
    return createBinary(
        (left, right, result) -> {
          long[] values = result.getValues();
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            values[row] = left[row] * right[row];
          }
          return isWithin(result, ~maximum, maximum);
        });
  }

  public static FastPath createCheckedProduct() {
    return createBinary(
        (left, right, result) -> {
          long[] values = result.getValues();
          long overflow = 0;
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            values[row] = left[row] * right[row];
            overflow |= Math.multiplyHigh(left[row], right[row]) ^ (values[row] >> 63);
          }
          return overflow == 0;
        });
  }

  /** Returns the quotient or the remainder, declining the divisors 0 and -1. */
  public static FastPath createDivision(boolean isRemainder) {
    return createBinary(
        (left, right, result) -> {
          long[] values = result.getValues();
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            long divisor = right[row];
            if (divisor != 0 && divisor != -1) {
              values[row] = isRemainder ? left[row] % divisor : left[row] / divisor;
            } else if (!result.isNull(row)) {
              return false;
            }
          }
          return true;
        });
  }

  /**
   * Returns {@code value * factor + offset} for the argument at {@code index}, declining arguments
   * outside {@code [minimum, maximum]}.
   */
  public static FastPath createLinear(
      int index, long factor, long offset, long minimum, long maximum) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      LongVector input = (LongVector) operand.flatten(arguments[index]);
      long[] source = input.getValues();
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        values[row] = source[row] * factor + offset;
      }
      return isWithin(input, minimum, maximum);
    };
  }

  /**
   * Applies {@code function} to the argument at {@code index}, declining arguments outside {@code
   * [minimum, maximum]}.
   */
  public static FastPath createMapping(
      int index, long minimum, long maximum, LongUnaryOperator function) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      long[] source = operand.getLongs(arguments[index]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (source[row] >= minimum && source[row] <= maximum) {
          values[row] = function.applyAsLong(source[row]);
        } else if (!result.isNull(row)) {
          return false;
        }
      }
      return true;
    };
  }

  /**
   * As {@link #createMapping}, for a function with one result from each multiple of {@code
   * stepWidth} up to the next. It is called about once for each step that occurs.
   */
  public static FastPath createStepMapping(
      int index, long minimum, long maximum, long stepWidth, LongUnaryOperator function) {
    FlatOperand operand = new FlatOperand();
    long[] steps = new long[CACHED_STEP_COUNT];
    long[] stepResults = new long[CACHED_STEP_COUNT];
    // Step 0 belongs to slot 0, and step 1 does not, so no slot matches yet.
    steps[0] = 1;
    return (arguments, result) -> {
      long[] source = operand.getLongs(arguments[index]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (source[row] < minimum || source[row] > maximum) {
          if (!result.isNull(row)) {
            return false;
          }
          continue;
        }
        long step = Math.floorDiv(source[row], stepWidth);
        int slot = (int) step & (CACHED_STEP_COUNT - 1);
        if (steps[slot] != step) {
          stepResults[slot] = function.applyAsLong(source[row]);
          steps[slot] = step;
        }
        values[row] = stepResults[slot];
      }
      return true;
    };
  }

  /**
   * Declines the batches in which the argument at {@code index} leaves {@code [minimum, maximum]}.
   */
  public static FastPath restrictArgument(int index, long minimum, long maximum, FastPath path) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) ->
        isWithin((LongVector) operand.flatten(arguments[index]), minimum, maximum)
            && path.tryApply(arguments, result);
  }

  /** Returns the greatest ({@code sign} 1) or the least (-1) of the non-NULL arguments. */
  public static FastPath createExtremum(int sign) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      result.clear();
      result.appendAll(arguments[0]);
      long[] values = ((LongVector) result).getValues();
      boolean[] nulls = result.getNulls();
      for (int i = 1; i < arguments.length; i++) {
        LongVector other = (LongVector) operand.flatten(arguments[i]);
        long[] source = other.getValues();
        for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
          if (other.isNull(row)) {
            continue;
          }
          if (nulls != null && nulls[row]) {
            nulls[row] = false;
            values[row] = source[row];
          }
          values[row] =
              sign > 0 ? Math.max(values[row], source[row]) : Math.min(values[row], source[row]);
        }
      }
      return true;
    };
  }

  /** Divides values of at most 18 digits. {@code mode} is HALF_UP, DOWN, FLOOR or CEILING. */
  public static FastPath createRounding(long divisor, RoundingMode mode) {
    long half = mode == RoundingMode.HALF_UP ? divisor / 2 : 0;
    long positiveOffset = mode == RoundingMode.CEILING ? divisor - 1 : half;
    long negativeOffset = mode == RoundingMode.FLOOR ? 1 - divisor : -half;
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      long[] source = operand.getLongs(arguments[0]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        values[row] = (source[row] + (source[row] < 0 ? negativeOffset : positiveOffset)) / divisor;
      }
      return true;
    };
  }

  /** Applies {@code operator}, which cannot fail, to two arguments. */
  public static FastPath createCombination(LongBinaryOperator operator) {
    return createBinary(
        (left, right, result) -> {
          long[] values = result.getValues();
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            values[row] = operator.applyAsLong(left[row], right[row]);
          }
          return true;
        });
  }

  public static FastPath createNullIf() {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      result.clear();
      result.appendAll(arguments[0]);
      long[] values = ((LongVector) result).getValues();
      LongVector other = (LongVector) operand.flatten(arguments[1]);
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (values[row] == other.getValues()[row] && !other.isNull(row)) {
          result.setNull(row);
        }
      }
      return true;
    };
  }

  /** Returns 1 if {@code left < right}, else 0, without a branch. */
  public static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  private static FastPath createBinary(Loop loop) {
    FlatOperand left = new FlatOperand();
    FlatOperand right = new FlatOperand();
    return (arguments, result) ->
        loop.run(left.getLongs(arguments[0]), right.getLongs(arguments[1]), (LongVector) result);
  }

  private static boolean add(long[] left, long[] right, LongVector result) {
    long[] values = result.getValues();
    long overflow = 0;
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      long sum = left[row] + right[row];
      overflow |= (left[row] ^ sum) & (right[row] ^ sum);
      values[row] = sum;
    }
    return overflow >= 0;
  }

  private static boolean subtract(long[] left, long[] right, LongVector result) {
    long[] values = result.getValues();
    long overflow = 0;
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      long difference = left[row] - right[row];
      overflow |= (left[row] ^ right[row]) & (left[row] ^ difference);
      values[row] = difference;
    }
    return overflow >= 0;
  }

  private static boolean isWithin(LongVector vector, long minimum, long maximum) {
    if (minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE) {
      return true;
    }
    long[] values = vector.getValues();
    long violations = 0;
    for (int row = 0, rowCount = vector.getRowCount(); row < rowCount; row++) {
      violations |= isLess(values[row], minimum) | isLess(maximum, values[row]);
    }
    return violations == 0;
  }
}
