package dev.convoy.storage.table;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A hash index over one column of the recent rows, or over their composite key. A lookup first adds
 * the rows that were appended since the last.
 */
final class RecentKeyIndex {
  private static final int MIN_CAPACITY = 64;
  // With more matches for each key, a scan is faster.
  private static final int MAX_MATCHES_PER_KEY = 64;

  // An entry has 32 bits of a hash, and then a link: a row plus 1, or 0. It links to the previous
  // row of its bucket.
  private long[] entries = new long[0];
  private int[] lastLinks = new int[0];
  private int rowCount;

  /**
   * Returns the ascending rows, of {@code totalRowCount}, that have one of {@code hashes}, and a
   * few others. Returns null if they are many. No row may be appended meanwhile.
   */
  synchronized int @Nullable [] findRows(
      int totalRowCount, IntToLongFunction hashRow, long[] hashes) {
    addRows(totalRowCount, hashRow);
    int[] rows = new int[hashes.length];
    int count = 0;
    for (long hash : hashes) {
      for (int link = lastLinks[(int) hash & (lastLinks.length - 1)];
          link != 0;
          link = (int) entries[link - 1]) {
        if ((int) (entries[link - 1] >>> Integer.SIZE) == (int) hash) {
          rows = Ints.ensureCapacity(rows, count + 1, count);
          rows[count++] = link - 1;
        }
        if (count / MAX_MATCHES_PER_KEY > hashes.length) {
          return null;
        }
      }
    }
    return sortDistinct(rows, count);
  }

  private static int[] sortDistinct(int[] rows, int count) {
    Arrays.sort(rows, 0, count);
    int distinctCount = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || rows[i] != rows[distinctCount - 1]) {
        rows[distinctCount++] = rows[i];
      }
    }
    return Arrays.copyOf(rows, distinctCount);
  }

  private void addRows(int totalRowCount, IntToLongFunction hashRow) {
    if (totalRowCount >= entries.length) {
      entries =
          Arrays.copyOf(entries, Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(totalRowCount)));
      lastLinks = new int[entries.length];
      for (int row = 0; row < rowCount; row++) {
        linkRow(row, (int) (entries[row] >>> Integer.SIZE));
      }
    }
    for (; rowCount < totalRowCount; rowCount++) {
      linkRow(rowCount, (int) hashRow.applyAsLong(rowCount));
    }
  }

  private void linkRow(int row, int hash) {
    int bucket = hash & (lastLinks.length - 1);
    entries[row] = ((long) hash << Integer.SIZE) | lastLinks[bucket];
    lastLinks[bucket] = row + 1;
  }

  synchronized long estimateHeapBytes() {
    return (long) (Long.BYTES + Integer.BYTES) * entries.length;
  }
}
