package dev.convoy.execution.join;

import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/**
 * The runtime filter of a build side that has spilled: the range of a key that is stored as longs.
 */
final class KeyRange implements KeyFilter {
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private boolean hasNull;

  /** Widens the range. Not called once the filter is published. */
  void includeKeys(Vector keys) {
    LongVector longs = (LongVector) keys.flatten();
    for (int row = 0; row < longs.getRowCount(); row++) {
      if (longs.isNull(row)) {
        hasNull = true;
      } else {
        minimum = Math.min(minimum, longs.getValues()[row]);
        maximum = Math.max(maximum, longs.getValues()[row]);
      }
    }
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
