package dev.convoy.storage.segment;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;

/** Stable sorting of row indexes by one column. NULLs sort last. */
public final class RowSorter {
  private static final int MAX_DIGIT_BITS = 11;

  private RowSorter() {}

  /** Sorts {@code rows[start, end)} by their values in {@code vector}. */
  public static void sortRows(FlatVector vector, int[] rows, int start, int end) {
    int nonNullEnd = vector.mayHaveNulls() ? moveNullsLast(vector, rows, start, end) : end;
    if (vector instanceof LongVector longs) {
      sortByRadix(longs.getValues(), rows, start, nonNullEnd);
      return;
    }
    int[] sorted =
        Arrays.stream(rows, start, nonNullEnd)
            .boxed()
            .sorted((left, right) -> vector.compareRows(left, vector, right))
            .mapToInt(Integer::intValue)
            .toArray();
    System.arraycopy(sorted, 0, rows, start, sorted.length);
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

  private static void sortByRadix(long[] keys, int[] rows, int start, int end) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    boolean isSorted = true;
    for (int i = start; i < end; i++) {
      long key = keys[rows[i]];
      isSorted &= key >= maximum;
      minimum = Math.min(minimum, key);
      maximum = Math.max(maximum, key);
    }
    if (isSorted) {
      return;
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int digitBits = Math.ceilDiv(width, Math.ceilDiv(width, MAX_DIGIT_BITS));
    int[] source = Arrays.copyOfRange(rows, start, end);
    int[] target = new int[source.length];
    for (int shift = 0; shift < width; shift += digitBits) {
      sortByDigit(keys, minimum, shift, (1 << digitBits) - 1, source, target);
      int[] previous = source;
      source = target;
      target = previous;
    }
    System.arraycopy(source, 0, rows, start, source.length);
  }

  private static void sortByDigit(
      long[] keys, long minimum, int shift, int mask, int[] source, int[] target) {
    int[] offsets = new int[mask + 2];
    for (int row : source) {
      offsets[((int) ((keys[row] - minimum) >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int row : source) {
      target[offsets[(int) ((keys[row] - minimum) >>> shift) & mask]++] = row;
    }
  }
}
