package dev.convoy.execution.sort;

import dev.convoy.types.vector.ScratchArrays;
import java.util.Arrays;

/** A stable sort of row indexes by signed long keys, which move with them. */
final class RadixSorter {
  private static final int INSERTION_SORT_LIMIT = 32;
  private static final int MIN_REVERSED_COUNT = 4;
  private static final int MAX_DIGIT_BITS = 11;

  private int[] counts = new int[0];
  private long[] spareKeys = new long[0];
  private int[] spareRows = new int[0];

  void sort(long[] keys, int[] rows, int from, int to) {
    int count = to - from;
    if (tryReverse(keys, rows, from, to)) {
      return;
    }
    if (count <= INSERTION_SORT_LIMIT) {
      sortByInsertion(keys, rows, from, to);
      return;
    }
    long minimum = keys[from];
    long maximum = minimum;
    long differingBits = 0;
    int descentCount = 0;
    for (int i = from + 1; i < to; i++) {
      minimum = Math.min(minimum, keys[i]);
      maximum = Math.max(maximum, keys[i]);
      differingBits |= keys[i] - keys[from];
      descentCount += keys[i] < keys[i - 1] ? 1 : 0;
    }
    if (descentCount == 0) {
      return;
    }
    // One pass on the leading digit; the buckets are small enough for the cache and are sorted
    // recursively.
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int shift = Math.max(0, rangeBits - digitBits);
    distribute(keys, rows, from, to, minimum, shift, 1 << digitBits);
    if (shift > Long.numberOfTrailingZeros(differingBits)) {
      sortBuckets(keys, rows, from, to, minimum, shift);
    }
  }

  /**
   * Reverses the range and returns true if its keys descend strictly, as stored times do in a
   * descending sort.
   */
  private static boolean tryReverse(long[] keys, int[] rows, int from, int to) {
    if (to - from < MIN_REVERSED_COUNT) {
      return false;
    }
    for (int i = from + 1; i < to; i++) {
      if (keys[i] >= keys[i - 1]) {
        return false;
      }
    }
    for (int low = from, high = to - 1; low < high; low++, high--) {
      long key = keys[low];
      keys[low] = keys[high];
      keys[high] = key;
      int row = rows[low];
      rows[low] = rows[high];
      rows[high] = row;
    }
    return true;
  }

  private void distribute(
      long[] keys, int[] rows, int from, int to, long minimum, int shift, int bucketCount) {
    int count = to - from;
    if (spareKeys.length < count) {
      spareKeys = new long[count];
      spareRows = new int[count];
    }
    long[] sourceKeys = spareKeys;
    int[] sourceRows = spareRows;
    System.arraycopy(keys, from, sourceKeys, 0, count);
    System.arraycopy(rows, from, sourceRows, 0, count);
    counts = ScratchArrays.reserveRows(counts, bucketCount + 1);
    Arrays.fill(counts, 0, bucketCount + 1, 0);
    for (int i = 0; i < count; i++) {
      counts[(int) ((sourceKeys[i] - minimum) >>> shift) + 1]++;
    }
    counts[0] = from;
    for (int bucket = 1; bucket < bucketCount; bucket++) {
      counts[bucket] += counts[bucket - 1];
    }
    for (int i = 0; i < count; i++) {
      int target = counts[(int) ((sourceKeys[i] - minimum) >>> shift)]++;
      keys[target] = sourceKeys[i];
      rows[target] = sourceRows[i];
    }
  }

  private void sortBuckets(long[] keys, int[] rows, int from, int to, long minimum, int shift) {
    int start = from;
    while (start < to) {
      long bucket = (keys[start] - minimum) >>> shift;
      int end = start + 1;
      while (end < to && (keys[end] - minimum) >>> shift == bucket) {
        end++;
      }
      if (end - start > 1) {
        sort(keys, rows, start, end);
      }
      start = end;
    }
  }

  private static void sortByInsertion(long[] keys, int[] rows, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int row = rows[i];
      int target = i;
      for (; target > from && keys[target - 1] > key; target--) {
        keys[target] = keys[target - 1];
        rows[target] = rows[target - 1];
      }
      keys[target] = key;
      rows[target] = row;
    }
  }
}
