package dev.convoy.storage.table;

import dev.convoy.types.Tag;

/**
 * The distribution of the versions in a {@link MarkFile}, so that planning reads no file.
 *
 * @param cumulativeCounts the number of versions up to the end of each interval. The intervals
 *     start at {@code minimum}, and their length is a power of two.
 */
@Tag("VersionHistogram")
public record VersionHistogram(long minimum, long maximum, int[] cumulativeCounts) {
  private static final int INTERVAL_COUNT_BITS = 5;

  /** {@code count} is positive. */
  static VersionHistogram compute(long[] versions, int count) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, versions[i]);
      maximum = Math.max(maximum, versions[i]);
    }
    int shift = computeShift(maximum - minimum);
    int[] counts = new int[(int) ((maximum - minimum) >> shift) + 1];
    for (int i = 0; i < count; i++) {
      counts[(int) ((versions[i] - minimum) >> shift)]++;
    }
    for (int interval = 1; interval < counts.length; interval++) {
      counts[interval] += counts[interval - 1];
    }
    return new VersionHistogram(minimum, maximum, counts);
  }

  private static int computeShift(long range) {
    return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(range) - INTERVAL_COUNT_BITS);
  }

  /**
   * Returns a lower bound of the number of versions through {@code version}. It is the number of
   * all exactly if all are included.
   */
  int estimateCountThrough(long version) {
    if (version >= maximum) {
      return cumulativeCounts[cumulativeCounts.length - 1];
    }
    long intervalCount = (version + 1 - minimum) >> computeShift(maximum - minimum);
    return intervalCount <= 0 ? 0 : cumulativeCounts[(int) intervalCount - 1];
  }
}
