package dev.convoy.storage.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many values from a narrow range, as a bitmap. It replaces a sort or a hash table for the keys of
 * a load.
 */
public final class DenseValues {
  private static final int MIN_COUNT = 512;
  private static final int MAX_MEAN_DISTANCE = 256;

  private final long minimum;
  private final long[] words;
  // For each word, the number of bits in the words before it. Then the total.
  private final int[] ranks;

  private DenseValues(long[] values, int count, long minimum, int wordCount) {
    this.minimum = minimum;
    words = new long[wordCount];
    for (int i = 0; i < count; i++) {
      long distance = values[i] - minimum;
      words[(int) (distance >>> 6)] |= 1L << distance;
    }
    ranks = new int[wordCount + 1];
    for (int word = 0; word < wordCount; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(words[word]);
    }
  }

  /** Returns null if {@code values[0, count)} are too few or too far apart. */
  public static @Nullable DenseValues tryCreate(long[] values, int count) {
    if (count < MIN_COUNT) {
      return null;
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    return Long.compareUnsigned(maximum - minimum, (long) MAX_MEAN_DISTANCE * count) < 0
        ? new DenseValues(
            values, count, minimum, Math.toIntExact((maximum - minimum) / Long.SIZE + 1))
        : null;
  }

  /** Returns the distinct values of {@code values[0, count)} in ascending order. */
  static long[] sortDistinct(long[] values, int count) {
    DenseValues dense = tryCreate(values, count);
    if (dense != null) {
      long[] sorted = new long[dense.getDistinctCount()];
      for (int i = 0; i < count; i++) {
        sorted[dense.getRank(values[i])] = values[i];
      }
      return sorted;
    }
    long[] sorted = Arrays.copyOf(values, count);
    Arrays.sort(sorted);
    int distinctCount = 0;
    for (long value : sorted) {
      if (distinctCount == 0 || value != sorted[distinctCount - 1]) {
        sorted[distinctCount++] = value;
      }
    }
    return distinctCount == count ? sorted : Arrays.copyOf(sorted, distinctCount);
  }

  public int getDistinctCount() {
    return ranks[words.length];
  }

  /** Returns the number of distinct values below {@code value}, which is one of them. */
  int getRank(long value) {
    long distance = value - minimum;
    int word = (int) (distance >>> 6);
    return ranks[word] + Long.bitCount(words[word] & ~(-1L << distance));
  }
}
