package dev.convoy.types.aggregate;

import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Variance and standard deviation of integers and numerics, from exact sums of values and squares.
 */
final class ExactVarianceAccumulator implements Accumulator {
  private final ExactSumAccumulator sums;
  private final ExactSumAccumulator squareSums =
      new ExactSumAccumulator(SqlType.NUMERIC, ExactSumAccumulator.Result.SUM);
  private final NumericVector squares = new NumericVector(SqlType.NUMERIC);
  private final boolean isSample;
  private final boolean isDeviation;

  ExactVarianceAccumulator(String name, SqlType argumentType) {
    this.sums = new ExactSumAccumulator(argumentType, ExactSumAccumulator.Result.SUM);
    this.isSample = !name.endsWith("_pop");
    this.isDeviation = name.startsWith("stddev");
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    sums.ensureGroupCount(groupCount);
    squareSums.ensureGroupCount(groupCount);
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    FlatVector vector = arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    squares.reset(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNull(row)) {
        squares.setNull(row);
      } else if (vector instanceof LongVector longs) {
        storeSquare(row, longs.getValues()[row], longs.getType().scale());
      } else if (vector instanceof NumericVector numerics) {
        if (numerics.getScales()[row] == NumericVector.WIDE) {
          squares.setDecimal(row, numerics.getDecimal(row).pow(2));
        } else {
          storeSquare(row, numerics.getUnscaled()[row], numerics.getScales()[row]);
        }
      }
    }
    sums.addRows(new Batch(rowCount, vector), groupIds);
    squareSums.addRows(new Batch(rowCount, squares), groupIds);
  }

  private void storeSquare(int row, long unscaled, int scale) {
    if (unscaled == (int) unscaled && 2 * scale <= Byte.MAX_VALUE) {
      squares.getUnscaled()[row] = unscaled * unscaled;
      squares.getScales()[row] = (byte) (2 * scale);
    } else {
      squares.setDecimal(row, BigDecimal.valueOf(unscaled, scale).pow(2));
    }
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    ExactVarianceAccumulator other = (ExactVarianceAccumulator) source;
    sums.mergeGroup(groupId, other.sums, sourceGroupId);
    squareSums.mergeGroup(groupId, other.squareSums, sourceGroupId);
  }

  @Override
  public void resetGroup(int groupId) {
    sums.resetGroup(groupId);
    squareSums.resetGroup(groupId);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
      output.appendValue(computeResult(groupId));
    }
  }

  private @Nullable BigDecimal computeResult(int groupId) {
    long count = sums.getCount(groupId);
    if (count < (isSample ? 2 : 1)) {
      return null;
    }
    BigDecimal valueCount = BigDecimal.valueOf(count);
    BigDecimal numerator =
        valueCount.multiply(squareSums.getSum(groupId)).subtract(sums.getSum(groupId).pow(2));
    if (numerator.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        Decimals.divide(
            numerator, valueCount.multiply(BigDecimal.valueOf(isSample ? count - 1 : count)));
    return isDeviation ? Decimals.sqrt(variance, variance.scale()) : variance;
  }

  @Override
  public long getRetainedBytes() {
    return sums.getRetainedBytes() + squareSums.getRetainedBytes();
  }
}
