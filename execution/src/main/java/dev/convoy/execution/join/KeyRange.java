package dev.convoy.execution.join;

import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/**
 * The range of a key that is stored as longs. It is the runtime filter of a build side that has
 * spilled.
 */
final class KeyRange implements KeyFilter {
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private boolean hasNull;

  /** Widens the range. Not called once the filter is published. */
  void includeKeys(Vector keys) {
    LongVector longs = (LongVector) keys.flatten();
    long[] values = longs.getValues();
    boolean[] nulls = longs.getNulls();
    long low = minimum;
    long high = maximum;
    for (int row = 0; row < longs.getRowCount(); row++) {
      if (nulls != null && nulls[row]) {
        hasNull = true;
      } else {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
    }
    minimum = low;
    maximum = high;
  }

  void includeRange(long low, long high) {
    minimum = Math.min(minimum, low);
    maximum = Math.max(maximum, high);
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  /**
   * Returns whether the maximum exceeds the minimum by less than {@code limit}, or there is no key.
   */
  boolean isSpanBelow(long limit) {
    return minimum > maximum || Long.compareUnsigned(maximum - minimum, limit) < 0;
  }

  boolean hasNull() {
    return hasNull;
  }

  @Override
  public boolean mayOverlap(long low, long high) {
    return Math.max(low, minimum) <= Math.min(high, maximum);
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    LongVector longs = (LongVector) keys.flatten();
    long[] values = longs.getValues();
    int count = 0;
    for (int row = 0; row < longs.getRowCount(); row++) {
      rows[count] = row;
      count += values[row] >= minimum && values[row] <= maximum && !longs.isNull(row) ? 1 : 0;
    }
    return count;
  }
}
