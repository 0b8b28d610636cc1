package dev.convoy.types.aggregate;

import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import java.util.Arrays;

/** Sums and averages of intervals. */
final class IntervalSumAccumulator implements Accumulator {
  /** A state is the sums of the months, days and microseconds, and the count. */
  private static final int STATE_LENGTH = 4;

  private final boolean isAverage;
  private long[] states = new long[0];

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
  public long getRetainedBytes() {
    return (long) Long.BYTES * states.length;
  }
}
