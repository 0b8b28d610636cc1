package dev.convoy.types.aggregate;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;

/** Sums and averages of floating-point values. A sum of reals rounds to real at each step. */
final class DoubleSumAccumulator implements Accumulator {
  private final boolean isAverage;
  private final boolean isReal;
  private double[] sums = new double[0];
  private long[] counts = new long[0];

  DoubleSumAccumulator(boolean isAverage, SqlType resultType) {
    this.isAverage = isAverage;
    this.isReal = resultType.kind() == TypeKind.REAL;
  }

  static SqlException createOverflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > sums.length) {
      sums = Arrays.copyOf(sums, GroupCapacity.grow(sums.length, groupCount));
      counts = Arrays.copyOf(counts, sums.length);
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    DoubleVector vector = (DoubleVector) arguments.getVector(0).flatten();
    double[] values = vector.getValues();
    boolean[] nulls = vector.getNulls();
    for (int row = 0; row < arguments.getRowCount(); row++) {
      if (nulls == null || !nulls[row]) {
        addSum(groupIds[row], values[row], 1);
      }
    }
  }

  private void addSum(int groupId, double value, long count) {
    // The sum of a single -0 is -0, but its average is 0.
    double previous = counts[groupId] == 0 && !isAverage ? -0.0 : sums[groupId];
    double sum = isReal ? (double) (float) (previous + value) : previous + value;
    if (Double.isInfinite(sum) && Double.isFinite(previous) && Double.isFinite(value)) {
      throw createOverflow();
    }
    sums[groupId] = sum;
    counts[groupId] += count;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    DoubleSumAccumulator other = (DoubleSumAccumulator) source;
    if (other.counts[sourceGroupId] > 0) {
      addSum(groupId, other.sums[sourceGroupId], other.counts[sourceGroupId]);
    }
  }

  @Override
  public void resetGroup(int groupId) {
    sums[groupId] = 0;
    counts[groupId] = 0;
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
      if (counts[groupId] == 0) {
        output.appendNull();
      } else {
        ((DoubleVector) output)
            .appendDouble(isAverage ? sums[groupId] / (double) counts[groupId] : sums[groupId]);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return 16L * sums.length;
  }
}
