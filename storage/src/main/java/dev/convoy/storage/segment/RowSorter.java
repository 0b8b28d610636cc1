package dev.convoy.storage.segment;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** Stable sorting of row indexes. NULLs sort last. */
public final class RowSorter {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_SORT_COUNT = 32;

  private RowSorter() {}

  /** Sorts {@code rows[start, end)} by the first of {@code keys}, and its ties by the others. */
  static void sortRows(List<FlatVector> keys, int[] rows, int start, int end) {
    if (keys.isEmpty()) {
      return;
    }
    FlatVector key = keys.getFirst();
    sortRows(key, rows, start, end);
    List<FlatVector> otherKeys = keys.subList(1, keys.size());
    for (int first = start, next; first < end && !otherKeys.isEmpty(); first = next) {
      next = findTieEnd(key, rows, first, end);
      if (next - first > 1) {
        sortRows(otherKeys, rows, first, next);
      }
    }
  }

  private static int findTieEnd(FlatVector key, int[] rows, int start, int end) {
    if (key.isNull(rows[start])) {
      return end;
    }
    int next = start + 1;
    while (next < end
        && !key.isNull(rows[next])
        && key.compareRows(rows[start], key, rows[next]) == 0) {
      next++;
    }
    return next;
  }

  /** Sorts {@code rows[start, end)} by their values in {@code vector}. */
  public static void sortRows(FlatVector vector, int[] rows, int start, int end) {
    int nonNullEnd = vector.mayHaveNulls() ? moveNullsLast(vector, rows, start, end) : end;
    if (nonNullEnd - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(vector, rows, start, nonNullEnd);
    } else if (vector instanceof LongVector longs) {
      sortByRadix(longs.getValues(), rows, start, nonNullEnd);
    } else {
      int[] sorted =
          Arrays.stream(rows, start, nonNullEnd)
              .boxed()
              .sorted((left, right) -> vector.compareRows(left, vector, right))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(sorted, 0, rows, start, sorted.length);
    }
  }

  private static void sortByInsertion(FlatVector vector, int[] rows, int start, int end) {
    for (int next = start + 1; next < end; next++) {
      int row = rows[next];
      int index = next;
      for (; index > start && vector.compareRows(rows[index - 1], vector, row) > 0; index--) {
        rows[index] = rows[index - 1];
      }
      rows[index] = row;
    }
  }

  private static int moveNullsLast(FlatVector vector, int[] rows, int start, int end) {
    int[] nullRows = new int[end - start];
    int nullCount = 0;
    for (int i = start; i < end; i++) {
      if (vector.isNull(rows[i])) {
        nullRows[nullCount++] = rows[i];
      } else {
        rows[i - nullCount] = rows[i];
      }
    }
    System.arraycopy(nullRows, 0, rows, end - nullCount, nullCount);
    return end - nullCount;
  }

  /** Sorts by only the bits in which the keys, or else their distances from the minimum, differ. */
  private static void sortByRadix(long[] keys, int[] rows, int start, int end) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long differingBits = 0;
    int rowBits = 0;
    boolean isSorted = true;
    for (int i = start; i < end; i++) {
      long key = keys[rows[i]];
      isSorted &= key >= maximum;
      minimum = Math.min(minimum, key);
      maximum = Math.max(maximum, key);
      differingBits |= key ^ keys[rows[start]];
      rowBits |= rows[i];
    }
    if (isSorted) {
      return;
    }
    long distanceBits =
        (-1L >>> Long.numberOfLeadingZeros(maximum - minimum)) & -Long.lowestOneBit(differingBits);
    boolean usesDistance = Long.bitCount(distanceBits) <= Long.bitCount(differingBits);
    long base = usesDistance ? minimum : Long.MIN_VALUE;
    int rowWidth = Integer.SIZE - Integer.numberOfLeadingZeros(rowBits);
    long[] entries = new long[end - start];
    // An entry has as many of the lowest remaining bits as fit beside its row.
    for (long remaining = usesDistance ? distanceBits : differingBits, mask;
        remaining != 0;
        remaining ^= mask) {
      mask = Long.expand(-1L >>> rowWidth, remaining);
      for (int i = start; i < end; i++) {
        entries[i - start] = (Long.compress(keys[rows[i]] - base, mask) << rowWidth) | rows[i];
      }
      entries = sortEntries(entries, rowWidth, Long.bitCount(mask));
      for (int i = start; i < end; i++) {
        rows[i] = (int) entries[i - start] & rowBits;
      }
    }
  }

  /**
   * Returns {@code entries}, which it overwrites, sorted by {@code width} bits from {@code
   * firstBit} on.
   */
  private static long[] sortEntries(long[] entries, int firstBit, int width) {
    int digitBits = Math.ceilDiv(width, Math.ceilDiv(width, MAX_DIGIT_BITS));
    long[] source = entries;
    long[] target = new long[entries.length];
    for (int shift = firstBit; shift < firstBit + width; shift += digitBits) {
      sortByDigit(shift, (1 << digitBits) - 1, source, target);
      long[] previous = source;
      source = target;
      target = previous;
    }
    return source;
  }

  private static void sortByDigit(int shift, int mask, long[] source, long[] target) {
    int[] offsets = new int[mask + 2];
    for (long entry : source) {
      offsets[((int) (entry >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (long entry : source) {
      target[offsets[(int) (entry >>> shift) & mask]++] = entry;
    }
  }
}
