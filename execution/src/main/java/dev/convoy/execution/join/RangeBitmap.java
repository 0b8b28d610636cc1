package dev.convoy.execution.join;

import dev.convoy.types.vector.LongVector;

/**
 * A bitmap over the range of the keys. It is exact if the range is small. Otherwise a bit stands
 * for a power of two of values, which still prunes blocks.
 */
final class RangeBitmap {
  static final int MAX_BIT_COUNT = 1 << 27;
  private static final int ALWAYS_EXACT_BIT_COUNT = 1 << 20;
  private static final int MAX_BITS_PER_KEY = 128;
  private static final int MAX_FLAG_COUNT = 1 << 15;

  private final long minimum;
  private final long maximum;
  private final int shift;
  private final int bitCount;
  // Bit bitCount is never set. Values outside the range are clamped to it.
  private final long[] words;
  // The bits as bytes, which are faster to test, if they fit the first-level cache.
  private final byte[] flags;

  /** Creates an empty bitmap. An exact one may span at most {@link #MAX_BIT_COUNT} values. */
  RangeBitmap(long minimum, long maximum, boolean isExact) {
    this.minimum = minimum;
    this.maximum = maximum;
    long span = minimum > maximum ? 0 : maximum - minimum;
    shift =
        isExact
            ? 0
            : Long.numberOfLeadingZeros(ALWAYS_EXACT_BIT_COUNT - 1)
                - Long.numberOfLeadingZeros(span);
    bitCount = (int) (span >>> shift) + 1;
    words = new long[bitCount / Long.SIZE + 1];
    flags = new byte[bitCount < MAX_FLAG_COUNT ? bitCount + 1 : 0];
  }

  static RangeBitmap create(LongVector keys) {
    KeyRange range = new KeyRange();
    range.includeKeys(keys);
    RangeBitmap bitmap =
        new RangeBitmap(
            range.getMinimum(),
            range.getMaximum(),
            range.isSpanBelow(
                Math.clamp(
                    (long) MAX_BITS_PER_KEY * keys.getRowCount(),
                    ALWAYS_EXACT_BIT_COUNT,
                    MAX_BIT_COUNT)));
    bitmap.addKeys(keys);
    return bitmap;
  }

  /** Adds the non-NULL {@code keys} that lie in the range. */
  void addKeys(LongVector keys) {
    long[] values = keys.getValues();
    boolean[] nulls = keys.getNulls();
    for (int row = 0; row < keys.getRowCount(); row++) {
      long value = values[row];
      if (value >= minimum && value <= maximum && (nulls == null || !nulls[row])) {
        int bit = (int) ((value - minimum) >>> shift);
        words[bit >>> 6] |= 1L << bit;
        if (flags.length > 0) {
          flags[bit] = 1;
        }
      }
    }
  }

  boolean isExact() {
    return shift == 0;
  }

  boolean mayOverlap(long low, long high) {
    long first = Math.max(low, minimum);
    long last = Math.min(high, maximum);
    return first <= last && containsBit(first, last, 0);
  }

  /**
   * Returns whether every value from {@code low} through {@code high} is a key. The bitmap must be
   * exact.
   */
  boolean containsRange(long low, long high) {
    return minimum <= low && low <= high && high <= maximum && !containsBit(low, high, -1);
  }

  /**
   * Returns whether a bit for the values {@code first} through {@code last} is set after the XOR
   * with {@code inversion}.
   */
  private boolean containsBit(long first, long last, long inversion) {
    int firstBit = (int) ((first - minimum) >>> shift);
    int lastBit = (int) ((last - minimum) >>> shift);
    int index = firstBit >>> 6;
    long word = (words[index] ^ inversion) & (-1L << firstBit);
    while (word == 0 && index < lastBit >>> 6) {
      word = words[++index] ^ inversion;
    }
    return word != 0 && index * Long.SIZE + Long.numberOfTrailingZeros(word) <= lastBit;
  }

  /** Writes the rows whose value may be a key to {@code rows}, and returns their count. */
  int selectRows(long[] values, int rowCount, int[] rows) {
    computeBitIndexes(values, rowCount, rows);
    return flags.length > 0
        ? selectByFlags(flags, rowCount, rows)
        : selectByBits(words, rowCount, rows);
  }

  /**
   * Writes 1 to {@code results} for each row that may be a key, and 0 for the others and for NULL.
   */
  void testKeys(LongVector keys, int[] results) {
    int rowCount = keys.getRowCount();
    computeBitIndexes(keys.getValues(), rowCount, results);
    long[] words = this.words;
    for (int row = 0; row < rowCount; row++) {
      results[row] = (int) (words[results[row] >>> 6] >>> results[row]) & 1;
    }
    boolean[] nulls = keys.getNulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      results[row] &= nulls[row] ? 0 : 1;
    }
  }

  /**
   * Replaces the results of {@link #testKeys} by the rows that are keys, or by those that are not,
   * and returns their count.
   */
  static int selectByResult(int[] rows, int rowCount, boolean isKey) {
    int inversion = isKey ? 0 : 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int result = rows[row];
      rows[count] = row;
      count += result ^ inversion;
    }
    return count;
  }

  /** This loop is vectorized. */
  private void computeBitIndexes(long[] values, int rowCount, int[] bitIndexes) {
    long minimum = this.minimum;
    int shift = this.shift;
    long bitCount = this.bitCount;
    for (int row = 0; row < rowCount; row++) {
      long offset = (values[row] - minimum) >>> shift;
      long insideMask = ((offset - bitCount) & ~offset) >> 63;
      bitIndexes[row] = (int) (bitCount + ((offset - bitCount) & insideMask));
    }
  }

  private static int selectByFlags(byte[] flags, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int bit = rows[row];
      rows[count] = row;
      count += flags[bit];
    }
    return count;
  }

  private static int selectByBits(long[] words, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int bit = rows[row];
      rows[count] = row;
      count += (int) (words[bit >>> 6] >>> bit) & 1;
    }
    return count;
  }
}
