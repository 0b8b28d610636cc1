package dev.convoy.types.aggregate;

import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.NumericVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Exact sums by group. A sum is a {@link Decimal128} plus, after an overflow, a BigDecimal. No
 * memory is allocated before the first addition.
 */
final class WideSums {
  // The state of a group is the adjacent longs at these offsets.
  private static final int LOW = 0;
  private static final int HIGH = 1;
  private static final int SCALE = 2;
  private static final int STATE_LENGTH = 3;

  // A value of 74 bits times a factor of 40 bits, added to a sum of 124 bits, fits a Decimal128.
  private static final int VALUE_HIGH_BITS = 10;
  private static final int SUM_HIGH_BITS = 60;
  private static final int MAX_SCALE_DIFFERENCE = 12;
  private static final int OVERFLOW_BYTES = 160;

  private final Map<Integer, BigDecimal> overflows = new HashMap<>();
  private final Decimal128 addend = new Decimal128();
  private final Decimal128 total = new Decimal128();
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  private long[] states = new long[0];
  private int groupCapacity;

  void setGroupCapacity(int capacity) {
    groupCapacity = capacity;
    if (!isEmpty()) {
      allocateStates();
    }
  }

  private void allocateStates() {
    if (states.length / STATE_LENGTH < groupCapacity) {
      states = Arrays.copyOf(states, Math.multiplyExact(STATE_LENGTH, groupCapacity));
    }
  }

  /** Returns whether nothing was ever added. */
  boolean isEmpty() {
    return states.length == 0;
  }

  /** Copies the sum to {@code target}. Returns false if it does not fit. */
  boolean tryLoadSum(int groupId, Decimal128 target) {
    loadState(groupId, target);
    return overflows.isEmpty() || !overflows.containsKey(groupId);
  }

  private void loadState(int groupId, Decimal128 target) {
    int index = STATE_LENGTH * groupId;
    target.setValue(states[index + HIGH], states[index + LOW], (int) states[index + SCALE]);
  }

  BigDecimal getSum(int groupId) {
    loadState(groupId, total);
    return total.toBigDecimal().add(overflows.getOrDefault(groupId, BigDecimal.ZERO));
  }

  void resetSum(int groupId) {
    if (!isEmpty()) {
      Arrays.fill(states, STATE_LENGTH * groupId, STATE_LENGTH * (groupId + 1), 0);
      overflows.remove(groupId);
    }
  }

  /** Adds the non-NULL rows of {@code source}, which must not be compact. */
  void addRows(NumericVector source, int[] groupIds, int rowCount) {
    allocateStates();
    prefetcher.prefetchStates(states, STATE_LENGTH, groupIds, rowCount);
    for (int row = 0; (row = addSmallRows(source, groupIds, row, rowCount)) < rowCount; row++) {
      if (source.tryLoad(row, addend)) {
        addValue(groupIds[row], addend);
      } else {
        overflows.merge(groupIds[row], source.getDecimal(row), BigDecimal::add);
      }
    }
  }

  /** Returns the first row from {@code start} that is large, or raises the scale of its sum. */
  private int addSmallRows(NumericVector source, int[] groupIds, int start, int end) {
    long[] lowHalves = source.getUnscaled();
    boolean[] nulls = source.getNulls();
    long[] states = this.states;
    for (int row = start; row < end; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int index = STATE_LENGTH * groupIds[row];
      int scale = source.getWideScale(row);
      int shift = (int) states[index + SCALE] - scale;
      long high = source.getHighHalf(row);
      long sumLow = states[index + LOW];
      long sumHigh = states[index + HIGH];
      if ((scale | shift) < 0
          || shift > MAX_SCALE_DIFFERENCE
          || high >> VALUE_HIGH_BITS != high >> 63
          || sumHigh >> SUM_HIGH_BITS != sumHigh >> 63) {
        return row;
      }
      long factor = ScaledLongs.getPowerOfTen(shift);
      long low = lowHalves[row];
      states[index + LOW] = sumLow + low * factor;
      states[index + HIGH] =
          sumHigh
              + high * factor
              + Math.unsignedMultiplyHigh(low, factor)
              + Decimal128.getCarry(sumLow, low * factor);
    }
    return end;
  }

  void addValue(int groupId, long unscaled, int scale) {
    addend.setValue(unscaled, scale);
    addValue(groupId, addend);
  }

  void mergeSum(int groupId, WideSums source, int sourceGroupId) {
    if (source.isEmpty()) {
      return;
    }
    if (source.tryLoadSum(sourceGroupId, addend)) {
      addValue(groupId, addend);
    } else {
      allocateStates();
      overflows.merge(groupId, source.getSum(sourceGroupId), BigDecimal::add);
    }
  }

  private void addValue(int groupId, Decimal128 value) {
    allocateStates();
    long high = value.getHigh();
    long low = value.getLow();
    int scale = value.getScale();
    loadState(groupId, total);
    if (!total.tryAdd(value)) {
      loadState(groupId, total);
      overflows.merge(groupId, total.toBigDecimal(), BigDecimal::add);
      total.setValue(high, low, scale);
    }
    int index = STATE_LENGTH * groupId;
    states[index + LOW] = total.getLow();
    states[index + HIGH] = total.getHigh();
    states[index + SCALE] = total.getScale();
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * states.length + (long) OVERFLOW_BYTES * overflows.size();
  }
}
