package dev.convoy.types.aggregate;

import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sums and averages of intervals. */
final class IntervalSumAccumulator implements CountingAccumulator {
  /** A state is the sums of the months, days and microseconds, and the count. */
  private static final int STATE_LENGTH = 4;

  // A prefix sum over a batch holds the count in its low bits, and the days above them.
  private static final int COUNT_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(Batch.MAX_ROW_COUNT);

  private final boolean isAverage;
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  private long[] states = new long[0];
  // For each row, the days with the count, and the microseconds, of the rows before it.
  private long[] prefixSums = new long[0];

  IntervalSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > states.length / STATE_LENGTH) {
      states =
          Arrays.copyOf(
              states,
              Math.multiplyExact(
                  STATE_LENGTH, GroupCapacity.grow(states.length / STATE_LENGTH, groupCount)));
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    IntervalVector values = (IntervalVector) arguments.getVector(0).flatten();
    prefetcher.prefetchStates(states, STATE_LENGTH, groupIds, arguments.getRowCount());
    for (int row = 0; row < arguments.getRowCount(); row++) {
      if (!values.isNull(row)) {
        addSum(
            groupIds[row],
            values.getMonths()[row],
            values.getDays()[row],
            values.getMicroseconds()[row],
            1);
      }
    }
  }

  /** Runs are differences of prefix sums, so that no branch depends on their length. */
  @Override
  public void addRuns(Batch arguments, GroupRuns runs) {
    IntervalVector values = (IntervalVector) arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    if (!values.hasOnlySmallFields(rowCount, Integer.SIZE - COUNT_BITS, Long.SIZE - COUNT_BITS)) {
      addRows(new Batch(rowCount, values), runs.getRowGroupIds());
      return;
    }
    computePrefixSums(values.getDays(), values.getMicroseconds(), values.getNulls(), rowCount);
    int[] starts = runs.getStarts();
    int[] groupIds = runs.getGroupIds();
    long[] sums = prefixSums;
    for (int run = 0; run < runs.getRunCount(); run++) {
      int start = 2 * starts[run];
      int end = 2 * starts[run + 1];
      long days = sums[end] - sums[start];
      addSum(
          groupIds[run],
          0,
          days >> COUNT_BITS,
          sums[end + 1] - sums[start + 1],
          days & ((1 << COUNT_BITS) - 1));
    }
  }

  private void computePrefixSums(
      long[] days, long[] microseconds, boolean @Nullable [] nulls, int rowCount) {
    if (prefixSums.length == 0) {
      prefixSums = new long[2 * (Batch.MAX_ROW_COUNT + 1)];
    }
    long[] sums = prefixSums;
    long daySum = 0;
    long microsecondSum = 0;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        daySum += (days[row] << COUNT_BITS) + 1;
        microsecondSum += microseconds[row];
      }
      sums[2 * row + 2] = daySum;
      sums[2 * row + 3] = microsecondSum;
    }
  }

  private void addSum(int groupId, long months, long days, long microseconds, long count) {
    int index = STATE_LENGTH * groupId;
    try {
      states[index] = Math.addExact((int) states[index], (int) months);
      states[index + 1] = Math.addExact((int) states[index + 1], (int) days);
      states[index + 2] = Math.addExact(states[index + 2], microseconds);
    } catch (ArithmeticException overflow) {
      throw Timestamps.createOutOfRange("interval");
    }
    states[index + 3] += count;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    long[] other = ((IntervalSumAccumulator) source).states;
    int index = STATE_LENGTH * sourceGroupId;
    addSum(groupId, other[index], other[index + 1], other[index + 2], other[index + 3]);
  }

  @Override
  public void resetGroup(int groupId) {
    Arrays.fill(states, STATE_LENGTH * groupId, STATE_LENGTH * (groupId + 1), 0);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
      int index = STATE_LENGTH * groupId;
      if (states[index + 3] == 0) {
        output.appendNull();
      } else if (isAverage) {
        output.appendValue(
            Intervals.divide(
                Intervals.create(states[index], states[index + 1], states[index + 2]),
                (double) states[index + 3]));
      } else {
        ((IntervalVector) output)
            .setInterval(output.extend(1), states[index], states[index + 1], states[index + 2]);
      }
    }
  }

  @Override
  public void appendCounts(int firstGroupId, int count, LongVector output) {
    int start = output.extend(count);
    for (int i = 0; i < count; i++) {
      output.getValues()[start + i] = states[STATE_LENGTH * (firstGroupId + i) + 3];
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * states.length;
  }
}
