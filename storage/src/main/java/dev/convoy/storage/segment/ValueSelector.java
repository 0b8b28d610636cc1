package dev.convoy.storage.segment;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowFlags;
import java.util.Arrays;

/** Finds the rows of a vector that are in a {@link ValueSet}. Not thread-safe. */
public final class ValueSelector {
  private byte[] flags = new byte[0];

  /**
   * Writes the ascending indexes of the rows in {@code set} to {@code rows}, and returns their
   * count. All non-NULL values lie in the inclusive range from {@code minimum} to {@code maximum}.
   */
  public int selectRows(ValueSet set, LongVector vector, long minimum, long maximum, int[] rows) {
    long[] values = vector.getValues();
    boolean[] nulls = vector.getNulls();
    int rowCount = vector.getRowCount();
    if (flags.length < rowCount) {
      flags = new byte[Math.max(rowCount, Batch.MAX_ROW_COUNT)];
    }
    boolean isExact = flagValues(set, values, rowCount, minimum, maximum);
    for (int row = 0; nulls != null && set.containsNull() && row < rowCount; row++) {
      flags[row] |= (byte) (nulls[row] ? 1 : 0);
    }
    int count = RowFlags.collectRows(flags, rowCount, rows);
    if (!isExact) {
      count = retainMembers(set, vector, rows, count);
    }
    return nulls == null || set.containsNull() ? count : retainNonNull(nulls, rows, count);
  }

  /**
   * Flags the members of {@code set} among {@code values}. Returns false if other values may be
   * flagged too.
   */
  private boolean flagValues(
      ValueSet set, long[] values, int rowCount, long minimum, long maximum) {
    if (!set.overlaps(minimum, maximum)) {
      Arrays.fill(flags, 0, rowCount, (byte) 0);
      return true;
    }
    if (maximum - minimum < 0) {
      // Differences would overflow.
      Arrays.fill(flags, 0, rowCount, (byte) 1);
      return false;
    }
    long low = set.findFirst(minimum);
    long high = set.findLast(maximum);
    boolean isOneRange = set.containsAll(low, high);
    if (!isOneRange && maximum - minimum < Long.SIZE && minimum <= Long.MAX_VALUE - Long.SIZE) {
      flagByMask(values, rowCount, minimum, set.toBitMask(minimum), flags);
      return true;
    }
    flagRange(values, rowCount, low, high, flags);
    return isOneRange;
  }

  private static void flagRange(long[] values, int rowCount, long low, long high, byte[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) (~((values[row] - low) | (high - values[row])) >>> 63);
    }
  }

  private static void flagByMask(long[] values, int rowCount, long base, long mask, byte[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) ((mask >>> (values[row] - base)) & 1);
    }
  }

  private static int retainMembers(ValueSet set, LongVector vector, int[] rows, int count) {
    long[] values = vector.getValues();
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += vector.isNull(row) || set.overlaps(values[row], values[row]) ? 1 : 0;
    }
    return retainedCount;
  }

  private static int retainNonNull(boolean[] nulls, int[] rows, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += nulls[row] ? 0 : 1;
    }
    return retainedCount;
  }
}
