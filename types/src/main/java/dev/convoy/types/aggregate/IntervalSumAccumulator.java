package dev.convoy.types.aggregate;

import dev.convoy.types.Interval;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sums and averages of intervals. */
final class IntervalSumAccumulator implements Accumulator {
  private static final int GROUP_BYTES = 44;

  private final boolean isAverage;
  private @Nullable Interval[] sums = new Interval[0];
  private long[] counts = new long[0];

  IntervalSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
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
    for (int row = 0; row < arguments.getRowCount(); row++) {
      addSum(groupIds[row], (Interval) arguments.getVector(0).getValue(row), 1);
    }
  }

  private void addSum(int groupId, @Nullable Interval value, long count) {
    if (value != null) {
      Interval sum = sums[groupId];
      sums[groupId] = sum == null ? value : Intervals.add(sum, value);
      counts[groupId] += count;
    }
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    IntervalSumAccumulator other = (IntervalSumAccumulator) source;
    addSum(groupId, other.sums[sourceGroupId], other.counts[sourceGroupId]);
  }

  @Override
  public void resetGroup(int groupId) {
    sums[groupId] = null;
    counts[groupId] = 0;
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
      Interval sum = sums[groupId];
      output.appendValue(
          sum != null && isAverage ? Intervals.divide(sum, (double) counts[groupId]) : sum);
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) GROUP_BYTES * sums.length;
  }
}
