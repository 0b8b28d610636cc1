package dev.convoy.types.kernel;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.util.Arrays;

/**
 * Comparisons of vectors that have one representation. A comparison is a mask of the orders for
 * which it is true.
 */
public final class ComparisonPaths {
  public static final int LESS = 1;
  public static final int EQUAL = 2;
  public static final int GREATER = 4;

  private ComparisonPaths() {}

  /** Returns a fast path that never declines. */
  public static FastPath create(PhysicalType type, int orderMask) {
    return switch (type) {
      case LONG -> createForLongs(orderMask);

      case TEXT ->
          testOrder(orderMask, -1) == testOrder(orderMask, 1)
              ? createTextEquality(testOrder(orderMask, 1))
              : createGeneral(orderMask);
      case DOUBLE -> createForDoubles(orderMask);
      case INTERVAL -> createForIntervals(orderMask);
      case NUMERIC, OBJECT, BINARY -> createGeneral(orderMask);
    };
  }

  /** Returns 1 if the sign of {@code order} is in {@code orderMask}, else 0. */
  public static int testOrder(int orderMask, int order) {
    return (orderMask >> (Integer.signum(order) + 1)) & 1;
  }

  private static FastPath createForLongs(int orderMask) {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    long whenEqual = testOrder(orderMask, 0);
    long flipIfLess = testOrder(orderMask, -1) ^ whenEqual;
    long flipIfGreater = testOrder(orderMask, 1) ^ whenEqual;
    return (arguments, result) -> {
      long[] left = leftOperand.getLongs(arguments[0]);
      long[] right = rightOperand.getLongs(arguments[1]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        values[row] =
            whenEqual
                ^ (LongPaths.isLess(left[row], right[row]) & flipIfLess)
                ^ (LongPaths.isLess(right[row], left[row]) & flipIfGreater);
      }
      return true;
    };
  }

  private static FastPath createForIntervals(int orderMask) {
    FlatOperand[] operands = {new FlatOperand(), new FlatOperand()};
    LongVector[] spans = {new LongVector(SqlType.BIGINT), new LongVector(SqlType.BIGINT)};
    FastPath spanComparison = createForLongs(orderMask);
    FastPath general = createGeneral(orderMask);
    return (arguments, result) -> {
      for (int i = 0; i < spans.length; i++) {
        spans[i].reset(result.getRowCount());
        IntervalVector intervals = (IntervalVector) operands[i].flatten(arguments[i]);
        if (!intervals.tryComputeSpans(result.getRowCount(), spans[i].getValues())) {
          return general.tryApply(arguments, result);
        }
      }
      return spanComparison.tryApply(spans, result);
    };
  }

  private static FastPath createForDoubles(int orderMask) {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    return (arguments, result) -> {
      double[] left = leftOperand.getDoubles(arguments[0]);
      double[] right = rightOperand.getDoubles(arguments[1]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        long leftKey = DoubleVector.toOrderedLong(left[row] + 0.0);
        long rightKey = DoubleVector.toOrderedLong(right[row] + 0.0);
        values[row] =
            (orderMask
                    >> (1
                        + LongPaths.isLess(rightKey, leftKey)
                        - LongPaths.isLess(leftKey, rightKey)))
                & 1;
      }
      return true;
    };
  }

  private static FastPath createTextEquality(int inversion) {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    return (arguments, result) -> {
      TextVector left = (TextVector) leftOperand.flatten(arguments[0]);
      int stride = arguments[1] instanceof ConstantVector ? 0 : 1;
      TextVector right =
          (TextVector)
              (arguments[1] instanceof ConstantVector constant
                  ? constant.getSingleRow()
                  : rightOperand.flatten(arguments[1]));
      int[] leftOffsets = left.getOffsets();
      int[] rightOffsets = right.getOffsets();
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        boolean isEqual =
            Arrays.equals(
                left.getBytes(),
                leftOffsets[row],
                leftOffsets[row + 1],
                right.getBytes(),
                rightOffsets[row * stride],
                rightOffsets[row * stride + 1]);
        values[row] = (isEqual ? 1 : 0) ^ inversion;
      }
      return true;
    };
  }

  private static FastPath createGeneral(int orderMask) {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    return (arguments, result) -> {
      FlatVector left = leftOperand.flatten(arguments[0]);
      boolean isRightConstant = arguments[1] instanceof ConstantVector;
      FlatVector right =
          arguments[1] instanceof ConstantVector constant
              ? constant.getSingleRow()
              : rightOperand.flatten(arguments[1]);
      long[] values = ((LongVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (!result.isNull(row)) {
          values[row] =
              testOrder(orderMask, left.compareRows(row, right, isRightConstant ? 0 : row));
        }
      }
      return true;
    };
  }
}
