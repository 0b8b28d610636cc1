package dev.convoy.execution.hash;

import dev.convoy.types.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * The bits of one key column in a packed key: the value's distance from a base, and a NULL flag
 * once the column has had a NULL. A value outside the field makes the packed key {@link
 * KeyPacker#ABSENT}.
 */
final class KeyField {
  // Each widening adds at least one bit, so a field is widened at most 63 times.
  private long base;
  private int valueBits;
  private boolean hasNullBit;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  int getBitCount() {
    return valueBits + (hasNullBit ? 1 : 0);
  }

  /** Adds this field at {@code shift} to each of {@code packed}. Returns whether all rows fit. */
  boolean packValues(
      long[] values, boolean @Nullable [] nulls, int rowCount, int shift, long[] packed) {
    long base = this.base;
    long outsideMask = -1L << valueBits;
    long outside = 0;
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        long offset = values[row] - base;
        outside |= offset;
        packed[row] |= offset << shift;
      }
    } else {
      long nullOffset = 1L << valueBits;
      long nullOutside = hasNullBit ? 0 : -1;
      for (int row = 0; row < rowCount; row++) {
        long offset = values[row] - base;
        outside |= nulls[row] ? nullOutside : offset;
        packed[row] |= (nulls[row] ? nullOffset : offset) << shift;
      }
    }
    if ((outside & outsideMask) == 0) {
      return true;
    }
    markOutsideRows(values, nulls, rowCount, packed);
    return false;
  }

  /** As {@link #packValues}, with row 0 of {@code singleRow} in every row. */
  boolean packConstant(LongVector singleRow, int rowCount, int shift, long[] packed) {
    long[] field = new long[1];
    boolean fits = packValues(singleRow.getValues(), singleRow.getNulls(), 1, shift, field);
    long bits = field[0];
    for (int row = 0; row < rowCount; row++) {
      packed[row] |= bits;
    }
    return fits;
  }

  /** Fills {@code output} with this field of each of {@code packed}. */
  void unpackValues(long[] packed, int rowCount, int shift, LongVector output) {
    output.reset(rowCount);
    long[] values = output.getValues();
    long mask = ~(-1L << valueBits);
    for (int row = 0; row < rowCount; row++) {
      values[row] = base + ((packed[row] >>> shift) & mask);
    }
    for (int row = 0; hasNullBit && row < rowCount; row++) {
      if (((packed[row] >>> (shift + valueBits)) & 1) != 0) {
        output.setNull(row);
      }
    }
  }

  private void markOutsideRows(
      long[] values, boolean @Nullable [] nulls, int rowCount, long[] packed) {
    long base = this.base;
    int valueBits = this.valueBits;
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        long excess = (values[row] - base) >>> valueBits;
        packed[row] |= (excess | -excess) >> 63;
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      if (nulls[row] ? !hasNullBit : (values[row] - base) >>> valueBits != 0) {
        packed[row] = KeyPacker.ABSENT;
      }
    }
  }

  /** Widens the field so that it holds {@code values} as well as everything it held before. */
  void includeValues(long[] values, boolean @Nullable [] nulls, int rowCount, int minAddedBits) {
    boolean isFirst = minimum > maximum;
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    long outside = 0;
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        hasNullBit = true;
      } else {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
        outside |= (values[row] - base) >>> valueBits;
      }
    }
    if (isFirst && low > high) {
      setRange(0, 0, true, 0);
    } else if (isFirst || outside != 0) {
      setRange(Math.min(low, minimum), Math.max(high, maximum), isFirst, minAddedBits);
    }
  }

  private void setRange(long low, long high, boolean isFirst, int minAddedBits) {
    int requiredBits = Long.SIZE - Long.numberOfLeadingZeros(high - low);
    valueBits = isFirst ? requiredBits : Math.max(requiredBits, valueBits + minAddedBits);
    if (valueBits >= Long.SIZE - 1) {
      valueBits = Long.SIZE;
      return;
    }
    long slack = (1L << valueBits) - 1 - (high - low);
    // Identifiers tend to start near 0, and to grow upward if they have grown upward so far.
    if (low >= 0 && low <= slack) {
      base = 0;
    } else {
      long slackBelow = !isFirst && low == minimum ? 0 : slack / 2;
      base = low < Long.MIN_VALUE + slackBelow ? Long.MIN_VALUE : low - slackBelow;
    }
    base = Math.min(base, Long.MAX_VALUE - ((1L << valueBits) - 1));
    minimum = base;
    maximum = base + ((1L << valueBits) - 1);
  }
}
