package dev.convoy.execution.join;

import dev.convoy.types.vector.LongVector;

/**
 * A bitmap over the range of the keys. It is exact if the range is small. Otherwise a bit stands
 * for a power of two of values, which still prunes blocks.
 */
final class RangeBitmap {
  private static final int ALWAYS_EXACT_BIT_COUNT = 1 << 20;
  private static final int MAX_BITS_PER_KEY = 128;
  private static final int MAX_BIT_COUNT = 1 << 27;
  private static final int MAX_FLAG_COUNT = 1 << 15;

  private final long minimum;
  private final long maximum;
  private final int shift;
  private final int bitCount;
  // Bit bitCount is never set. Values outside the range are clamped to it.
  private final long[] words;
  // The bits as bytes, which are faster to test, if they fit the first-level cache.
  private final byte[] flags;

  RangeBitmap(LongVector keys) {
    long[] values = keys.getValues();
    int keyCount = keys.getRowCount();
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int row = 0; row < keyCount; row++) {
      if (!keys.isNull(row)) {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
    }
    minimum = low;
    maximum = high;
    long span = low > high ? 0 : high - low;
    boolean isExact =
        Long.compareUnsigned(
                span,
                Math.clamp(
                    (long) MAX_BITS_PER_KEY * keyCount, ALWAYS_EXACT_BIT_COUNT, MAX_BIT_COUNT))
            < 0;
    shift =
        isExact
            ? 0
            : Long.numberOfLeadingZeros(ALWAYS_EXACT_BIT_COUNT - 1)
                - Long.numberOfLeadingZeros(span);
    bitCount = (int) (span >>> shift) + 1;
    words = new long[bitCount / Long.SIZE + 1];
    for (int row = 0; row < keyCount; row++) {
      if (!keys.isNull(row)) {
        int bit = (int) ((values[row] - low) >>> shift);
        words[bit >>> 6] |= 1L << bit;
      }
    }
    flags = new byte[bitCount < MAX_FLAG_COUNT ? bitCount + 1 : 0];
    for (int bit = 0; bit < flags.length; bit++) {
      flags[bit] = (byte) ((words[bit >>> 6] >>> bit) & 1);
    }
  }

  boolean isExact() {
    return shift == 0;
  }

  boolean mayOverlap(long low, long high) {
    long first = Math.max(low, minimum);
    long last = Math.min(high, maximum);
    if (first > last) {
      return false;
    }
    int firstBit = (int) ((first - minimum) >>> shift);
    int lastBit = (int) ((last - minimum) >>> shift);
    int index = firstBit >>> 6;
    long word = words[index] & (-1L << firstBit);
    while (word == 0 && index < lastBit >>> 6) {
      word = words[++index];
    }
    return word != 0 && index * Long.SIZE + Long.numberOfTrailingZeros(word) <= lastBit;
  }

  /** Writes the rows whose value may be a key to {@code rows}, and returns their count. */
  int selectRows(long[] values, int rowCount, int[] rows) {
    long minimum = this.minimum;
    int shift = this.shift;
    long bitCount = this.bitCount;
    // This loop is vectorized. It stores each row's bit index where the next loop reads it first.
    for (int row = 0; row < rowCount; row++) {
      long offset = (values[row] - minimum) >>> shift;
      long insideMask = ((offset - bitCount) & ~offset) >> 63;
      rows[row] = (int) (bitCount + ((offset - bitCount) & insideMask));
    }
    return flags.length > 0
        ? selectByFlags(flags, rowCount, rows)
        : selectByBits(words, rowCount, rows);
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
