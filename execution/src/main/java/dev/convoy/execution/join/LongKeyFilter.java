package dev.convoy.execution.join;

import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import org.jspecify.annotations.Nullable;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;

/**
 * A bitmap over the range of the keys. It is exact if the range is small. Otherwise a bit stands for
 * a power of two of values, which still prunes blocks, and a Bloom filter tests the rows that pass.
 */
final class LongKeyFilter implements KeyFilter {
  private static final int ALWAYS_EXACT_BIT_COUNT = 1 << 20;
  private static final int MAX_BITS_PER_KEY = 128;
  private static final int MAX_BIT_COUNT = 1 << 27;

  private final long minimum;
  private final long maximum;
  private final int shift;
  private final int bitCount;
  // Bit bitCount is never set. Values outside the range are clamped to it.
  private final long[] words;
  private final @Nullable BloomKeyFilter bloomFilter;

  LongKeyFilter(LongVector keys) {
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
    boolean isExact = Long.compareUnsigned(span, Math.clamp((long) MAX_BITS_PER_KEY * keyCount, ALWAYS_EXACT_BIT_COUNT, MAX_BIT_COUNT)) < 0;
    shift = isExact ? 0 : Long.numberOfLeadingZeros(ALWAYS_EXACT_BIT_COUNT - 1) - Long.numberOfLeadingZeros(span);
    bitCount = (int) (span >>> shift) + 1;
    words = new long[bitCount / Long.SIZE + 1];
    for (int row = 0; row < keyCount; row++) {
      if (!keys.isNull(row)) {
        int bit = (int) ((values[row] - low) >>> shift);
        words[bit >>> 6] |= 1L << bit;
      }
    }
    bloomFilter = isExact || keyCount > KeyFilters.MAX_BLOOM_KEY_COUNT ? null : new BloomKeyFilter(keys);
  }

  @Override
  public boolean mayOverlap(long low, long high) {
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

  @Override
  public int selectRows(Vector keys, int[] rows) {
    long[] values = ((LongVector) keys.flatten()).getValues();
    int rowCount = keys.getRowCount();
    long[] words = this.words;
    long minimum = this.minimum;
    int shift = this.shift;
    long bitCount = this.bitCount;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long offset = (values[row] - minimum) >>> shift;
      long insideMask = ((offset - bitCount) & ~offset) >> 63;
      int bit = (int) (bitCount + ((offset - bitCount) & insideMask));
      rows[count] = row;
      count += (int) (words[bit >>> 6] >>> bit) & 1;
    }
    return BloomKeyFilter.removeNullRows(keys, rows, bloomFilter == null ? count : applyBloomFilter(bloomFilter, values, rows, count));
  }

  private static int applyBloomFilter(BloomKeyFilter filter, long[] values, int[] rows, int count) {
    int newCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[newCount] = row;
      newCount += filter.testHash(VectorHasher.hashLong(values[row]));
    }
    return newCount;
  }
}
