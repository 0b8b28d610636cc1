package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Bit-packed values of the form {@code base + step * n}, where {@code n} is unsigned and has {@code
 * width} bits.
 *
 * <p>The layout is vertical. The values are cut into equal <em>stripes</em>, and value {@code i} of
 * every stripe is packed into <em>lane</em> {@code i}. Word 0 of all lanes is stored first, then
 * word 1, and so on. A stripe is therefore unpacked from consecutive words with one shift, in a
 * loop that the JIT vectorizes.
 */
record PackedLongs(long base, long step, int width) {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_SEARCHED_WIDTH = 21;
  private static final int[] STRIPE_COUNTS =
      IntStream.rangeClosed(0, Long.SIZE).map(PackedLongs::chooseStripeCount).toArray();

  /** Returns the narrowest parameters for {@code values[0, count)}. */
  static PackedLongs fit(long[] values, int count) {
    long minimum = values[0];
    long maximum = minimum;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }

    long range = maximum - minimum;
    long step = range > 1 ? findCommonDivisor(values, count, minimum, range) : 1;
    return new PackedLongs(minimum, step, Long.SIZE - Long.numberOfLeadingZeros(range / step));
  }

  private static long findCommonDivisor(long[] values, int count, long minimum, long range) {
    long divisor = range;
    int index = 0;
    while (divisor > 1
        && (index = findIndivisible(values, index, count, minimum, divisor)) < count) {
      for (long remainder = (values[index] - minimum) % divisor; remainder != 0; ) {
        long next = divisor % remainder;
        divisor = remainder;
        remainder = next;
      }
    }
    return divisor;
  }

  // Tests divisibility without dividing (Granlund and Montgomery).
  private static int findIndivisible(
      long[] values, int start, int count, long minimum, long divisor) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long inverse = invertOdd(divisor >>> shift);
    long maxQuotient = Long.divideUnsigned(-1, divisor);
    for (int i = start; i < count; i++) {
      if (Long.compareUnsigned(
              Long.rotateRight((values[i] - minimum) * inverse, shift), maxQuotient)
          > 0) {
        return i;
      }
    }
    return count;
  }

  /** Returns the inverse of {@code odd} modulo 2^64, by Newton's method. */
  private static long invertOdd(long odd) {
    long inverse = odd;
    for (int i = 0; i < 5; i++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  void write(long[] values, int count, ByteWriter output) {
    output.writeVarLong(base);
    output.writeVarLong(step);
    output.writeByte(width);
    if (width == 0) {
      return;
    }
    int laneCount = getLaneCount(count);
    int position = output.extend(getByteCount(count));
    byte[] bytes = output.getBuffer();
    Arrays.fill(bytes, position, output.getSize(), (byte) 0);
    int stepShift = Long.numberOfTrailingZeros(step);
    long inverse = invertOdd(step >>> stepShift);
    for (int start = 0, bit = 0; start < count; start += laneCount, bit += width) {
      int shift = bit & 63;
      int wordOffset = position + (bit >>> 6) * laneCount * Long.BYTES;
      int end = Math.min(count, start + laneCount);
      for (int i = start; i < end; i++, wordOffset += Long.BYTES) {
        long number = ((values[i] - base) >>> stepShift) * inverse;
        LONGS.set(bytes, wordOffset, (long) LONGS.get(bytes, wordOffset) | (number << shift));
        if (shift + width > Long.SIZE) {
          LONGS.set(bytes, wordOffset + laneCount * Long.BYTES, number >>> -shift);
        }
      }
    }
  }

  static PackedLongs readParameters(ByteReader input) {
    return new PackedLongs(input.readVarLong(), input.readVarLong(), input.readByte());
  }

  /** Reads {@code count} values into the start of {@code values}. */
  void read(ByteReader input, long[] values, int count) {
    if (width == 0) {
      Arrays.fill(values, 0, count, base);
      return;
    }
    byte[] bytes = input.getBuffer();
    int position = input.skip(getByteCount(count));
    int laneCount = getLaneCount(count);
    long addend = step == 1 ? base : 0;
    for (int start = 0, bit = 0; start < count; start += laneCount, bit += width) {
      int shift = bit & 63;
      int wordOffset = position + (bit >>> 6) * laneCount * Long.BYTES;
      int length = Math.min(laneCount, count - start);
      if (shift + width <= Long.SIZE) {
        unpackStripe(bytes, wordOffset, shift, getMask(), addend, values, start, length);
      } else {
        unpackSplitStripe(
            bytes,
            wordOffset,
            wordOffset + laneCount * Long.BYTES,
            shift,
            getMask(),
            addend,
            values,
            start,
            length);
      }
    }
    if (step != 1) {
      scale(values, count, base, step);
    }
  }

  /**
   * Reads the values at {@code rows[offset, offset + count)}, of {@code totalCount}, into the same
   * range of {@code values}.
   */
  void readSelected(
      ByteReader input, int totalCount, int[] rows, int offset, int count, long[] values) {
    if (width == 0) {
      Arrays.fill(values, offset, offset + count, base);
      return;
    }
    byte[] bytes = input.getBuffer();
    int position = input.getPosition();
    int laneCount = getLaneCount(totalCount);
    long reciprocal = Math.ceilDiv(1L << 32, laneCount);
    for (int i = offset; i < offset + count; i++) {
      values[i] = readValue(bytes, position, laneCount, reciprocal, rows[i]);
    }
  }

  private long readValue(byte[] bytes, int position, int laneCount, long reciprocal, int index) {
    int stripe = (int) ((index * reciprocal) >>> 32);
    int lane = index - stripe * laneCount;
    int bit = stripe * width;
    long low = (long) LONGS.get(bytes, position + ((bit >>> 6) * laneCount + lane) * Long.BYTES);
    long high =
        (long)
            LONGS.get(
                bytes, position + (((bit + width - 1) >>> 6) * laneCount + lane) * Long.BYTES);
    return base + step * (((low >>> bit) | ((high << 1) << ~bit)) & getMask());
  }

  /** Random access to packed values. */
  record View(PackedLongs packed, byte[] bytes, int position, int laneCount, long reciprocal) {
    long getValue(int index) {
      return packed.width == 0
          ? packed.base
          : packed.readValue(bytes, position, laneCount, reciprocal, index);
    }

    /**
     * Returns the first index in the ascending {@code [start, end)} with at least {@code value}, or
     * {@code end}.
     */
    int findLowerBound(long value, int start, int end) {
      int low = start;
      for (int high = end; low < high; ) {
        int middle = (low + high) >>> 1;
        if (getValue(middle) < value) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    /** Returns the sum of the values {@code [start, end)}, modulo 2^64. */
    long sumValues(int start, int end) {
      long sum = 0;
      for (int index = start; index < end && packed.width > 0; ) {
        int stripe = index / laneCount;
        int lane = index - stripe * laneCount;
        int count = Math.min(end - index, laneCount - lane);
        int bit = stripe * packed.width;
        sum +=
            sumStripe(
                bytes,
                position + ((bit >>> 6) * laneCount + lane) * Long.BYTES,
                position + (((bit + packed.width - 1) >>> 6) * laneCount + lane) * Long.BYTES,
                bit & 63,
                packed.getMask(),
                count);
        index += count;
      }
      return packed.base * (end - start) + packed.step * sum;
    }
  }

  /** Reads the parameters, and skips the {@code count} values. */
  static View readView(ByteReader input, int count) {
    PackedLongs packed = readParameters(input);
    int laneCount = packed.getLaneCount(count);
    int position = input.skip(packed.getByteCount(count));
    return new View(
        packed, input.getBuffer(), position, laneCount, Math.ceilDiv(1L << 32, laneCount));
  }

  /**
   * Writes the ascending indexes of those of {@code count} values that equal {@code value} to
   * {@code rows}, and returns their count. Returns -1 if the values must be unpacked for that.
   */
  int trySelectEqual(ByteReader input, int count, long value, int[] rows) {
    return width == 0
            || width > MAX_SEARCHED_WIDTH
            || STRIPE_COUNTS[width] * width > Long.SIZE
            || step != 1
            || (value - base) >>> width != 0
        ? -1
        : PackedSearch.selectEqual(
            input.getBuffer(),
            input.getPosition(),
            getLaneCount(count),
            width,
            count,
            value - base,
            rows);
  }

  /**
   * Returns the fewest stripes whose lanes waste little of their last word: fewer stripes make
   * longer loops.
   */
  private static int chooseStripeCount(int width) {
    int stripeCount = 1;
    while (Math.ceilDiv(stripeCount * width, Long.SIZE) * Long.SIZE * 100
        > stripeCount * (100 * width + Math.max(50, 4 * width))) {
      stripeCount++;
    }
    return stripeCount;
  }

  private int getLaneCount(int count) {
    return Math.ceilDiv(count, STRIPE_COUNTS[width]);
  }

  private int getByteCount(int count) {
    int laneCount = getLaneCount(count);
    return Math.ceilDiv(Math.ceilDiv(count, laneCount) * width, Long.SIZE) * laneCount * Long.BYTES;
  }

  private long getMask() {
    return -1L >>> -width;
  }

  private static void scale(long[] values, int count, long base, long step) {
    for (int i = 0; i < count; i++) {
      values[i] = base + step * values[i];
    }
  }

  private static long sumStripe(
      byte[] bytes, int lowOffset, int highOffset, int shift, long mask, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long low = (long) LONGS.get(bytes, lowOffset + i * Long.BYTES) >>> shift;
      long high = (long) LONGS.get(bytes, highOffset + i * Long.BYTES) << 1 << (63 - shift);
      sum += (low | high) & mask;
    }
    return sum;
  }

  private static void unpackStripe(
      byte[] bytes,
      int offset,
      int shift,
      long mask,
      long base,
      long[] values,
      int start,
      int count) {
    for (int i = 0; i < count; i++) {
      values[start + i] =
          base + (((long) LONGS.get(bytes, offset + i * Long.BYTES) >>> shift) & mask);
    }
  }

  private static void unpackSplitStripe(
      byte[] bytes,
      int lowOffset,
      int highOffset,
      int shift,
      long mask,
      long base,
      long[] values,
      int start,
      int count) {
    for (int i = 0; i < count; i++) {
      long low = (long) LONGS.get(bytes, lowOffset + i * Long.BYTES) >>> shift;
      long high = (long) LONGS.get(bytes, highOffset + i * Long.BYTES) << -shift;
      values[start + i] = base + ((low | high) & mask);
    }
  }
}
