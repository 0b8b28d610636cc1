package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Minimum, maximum and bitwise reductions of values that are stored as longs, booleans included.
 */
final class LongReductionAccumulator implements Accumulator {
  /** An associative operation. */
  enum Operation {
    MIN,
    MAX,
    AND,
    OR,
    XOR
  }

  private final Operation operation;
  private final long identity;
  // A minimum is held as the maximum of the inverted values, so that one loop computes both.
  private final long inversion;
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  private long[] states = new long[0];
  // Need not be set for a group whose state differs from the identity.
  private boolean[] hasValue = new boolean[0];

  LongReductionAccumulator(Operation operation) {
    this.operation = operation;
    this.inversion = operation == Operation.MIN ? -1 : 0;
    this.identity =
        switch (operation) {
          case MIN, MAX -> Long.MIN_VALUE;
          case AND -> -1;
          case OR, XOR -> 0;
        };
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    int capacity = states.length;
    if (groupCount > capacity) {
      states = Arrays.copyOf(states, GroupCapacity.grow(capacity, groupCount));
      Arrays.fill(states, capacity, states.length, identity);
      hasValue = Arrays.copyOf(hasValue, states.length);
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    LongVector vector = (LongVector) arguments.getVector(0).flatten();
    long[] values = vector.getValues();
    boolean[] nulls = vector.getNulls();
    int rowCount = arguments.getRowCount();
    prefetcher.prefetchStates(states, 1, groupIds, rowCount);
    switch (operation) {
      case MIN, MAX -> addExtremes(values, nulls, groupIds, rowCount);
      case AND, OR, XOR -> {
        for (int row = 0; row < rowCount; row++) {
          if (nulls == null || !nulls[row]) {
            addValue(groupIds[row], values[row]);
          }
        }
      }
    }
  }

  private void addExtremes(
      long[] values, boolean @Nullable [] nulls, int[] groupIds, int rowCount) {
    long[] states = this.states;
    long inversion = this.inversion;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        int groupId = groupIds[row];
        long value = values[row] ^ inversion;
        states[groupId] = Math.max(states[groupId], value);
        if (value == Long.MIN_VALUE) {
          hasValue[groupId] = true;
        }
      }
    }
  }

  @Override
  public void addRuns(Batch arguments, GroupRuns runs) {
    if (operation != Operation.MIN && operation != Operation.MAX) {
      addRows(arguments, runs.getRowGroupIds());
      return;
    }
    LongVector vector = (LongVector) arguments.getVector(0).flatten();
    int[] starts = runs.getStarts();
    int[] groupIds = runs.getGroupIds();
    for (int run = 0; run < runs.getRunCount(); run++) {
      addRunExtreme(
          groupIds[run], vector.getValues(), vector.getNulls(), starts[run], starts[run + 1]);
    }
  }

  private void addRunExtreme(
      int groupId, long[] values, boolean @Nullable [] nulls, int start, int end) {
    long inversion = this.inversion;
    long maximum = Long.MIN_VALUE;
    boolean hasRow = false;
    for (int row = start; row < end; row++) {
      if (nulls == null || !nulls[row]) {
        maximum = Math.max(maximum, values[row] ^ inversion);
        hasRow = true;
      }
    }
    states[groupId] = Math.max(states[groupId], maximum);
    hasValue[groupId] |= hasRow;
  }

  private boolean isEmpty(int groupId) {
    return states[groupId] == identity && !hasValue[groupId];
  }

  private void addValue(int groupId, long value) {
    long state = states[groupId];
    states[groupId] =
        switch (operation) {
          case MIN, MAX -> Math.max(state, value);
          case AND -> state & value;
          case OR -> state | value;
          case XOR -> state ^ value;
        };
    hasValue[groupId] = true;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    LongReductionAccumulator other = (LongReductionAccumulator) source;
    if (!other.isEmpty(sourceGroupId)) {
      addValue(groupId, other.states[sourceGroupId]);
    }
  }

  @Override
  public void mergeGroups(int groupId, Accumulator source, int start, int end) {
    LongReductionAccumulator other = (LongReductionAccumulator) source;
    long maximum = Long.MIN_VALUE;
    for (int sourceId = start; sourceId < end; sourceId++) {
      maximum = Math.max(maximum, other.states[sourceId]);
    }
    if ((operation == Operation.MIN || operation == Operation.MAX) && maximum != identity) {
      states[groupId] = Math.max(states[groupId], maximum);
    } else {
      Accumulator.super.mergeGroups(groupId, source, start, end);
    }
  }

  @Override
  public void resetGroup(int groupId) {
    states[groupId] = identity;
    hasValue[groupId] = false;
  }

  @Override
  public void resetGroups(int groupCount) {
    Arrays.fill(states, 0, groupCount, identity);
    Arrays.fill(hasValue, 0, groupCount, false);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    int start = output.extend(count);
    long[] values = ((LongVector) output).getValues();
    for (int i = 0; i < count; i++) {
      values[start + i] = states[firstGroupId + i] ^ inversion;
      if (isEmpty(firstGroupId + i)) {
        values[start + i] = 0;
        output.setNull(start + i);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return 9L * states.length;
  }
}
