package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bit-packed values of the form {@code base + step * n}, where {@code n} is unsigned and has {@code
 * width} bits.
 */
record PackedLongs(long base, long step, int width) {
  /** How many readable bytes must follow packed data. */
  static final int PADDING_BYTES = 8;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  // One unaligned 8-byte load covers 56 bits at any bit offset. Wider values take 64 bits.
  private static final int MAX_UNALIGNED_WIDTH = 56;

  /** Returns the narrowest parameters for {@code values[0, count)}. */
  static PackedLongs fit(long[] values, int count) {
    long minimum = values[0];
    long maximum = minimum;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    return fit(values, count, minimum, maximum);
  }

  static PackedLongs fit(long[] values, int count, long minimum, long maximum) {
    long range = maximum - minimum;
    long step = range > 1 ? findCommonDivisor(values, count, minimum, range) : 1;
    int width = Long.SIZE - Long.numberOfLeadingZeros(range / step);
    return width > MAX_UNALIGNED_WIDTH
        ? new PackedLongs(minimum, 1, Long.SIZE)
        : new PackedLongs(minimum, step, width);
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
    int position = output.extend(getByteCount(count));
    byte[] bytes = output.getBuffer();
    if (width == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        LONGS.set(bytes, position + i * Long.BYTES, values[i] - base);
      }
      return;
    }
    int shift = Long.numberOfTrailingZeros(step);
    long inverse = invertOdd(step >>> shift);
    long pending = 0;
    int pendingBitCount = 0;
    for (int i = 0; width > 0 && i < count; i++) {
      pending |= (((values[i] - base) >>> shift) * inverse) << pendingBitCount;
      pendingBitCount += width;
      LONGS.set(bytes, position, pending);
      position += pendingBitCount >>> 3;
      pending >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  static PackedLongs readParameters(ByteReader input) {
    return new PackedLongs(input.readVarLong(), input.readVarLong(), input.readByte());
  }

  /** Reads {@code count} values into the start of {@code values}. */
  void read(ByteReader input, long[] values, int count) {
    byte[] bytes = input.getBuffer();
    int position = input.skip(getByteCount(count));
    if (width == 0) {
      Arrays.fill(values, 0, count, base);
    } else if (step == 1) {
      unpack(bytes, position, width, base, values, count);
    } else {
      unpack(bytes, position, width, 0, values, count);
      scale(values, count, base, step);
    }
  }

  /**
   * Reads the values at {@code rows[offset, offset + count)} into the same range of {@code values}.
   */
  void readSelected(ByteReader input, int[] rows, int offset, int count, long[] values) {
    byte[] bytes = input.getBuffer();
    int position = input.getPosition();
    long mask = getMask(width);
    for (int i = offset; i < offset + count; i++) {
      values[i] = base + step * (loadBits(bytes, position, rows[i] * width) & mask);
    }
  }

  private int getByteCount(int count) {
    return Math.toIntExact(((long) count * width + 7) >>> 3);
  }

  private static long getMask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  private static long loadBits(byte[] bytes, int position, int bitOffset) {
    return (long) LONGS.get(bytes, position + (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  private static void scale(long[] values, int count, long base, long step) {
    for (int i = 0; i < count; i++) {
      values[i] = base + step * values[i];
    }
  }

  // Each load yields as many values as it covers at every bit offset that their group can have.
  private static void unpack(
      byte[] bytes, int position, int width, long base, long[] values, int count) {
    int unpackedCount = 0;
    if (width <= 16) {
      unpackedCount = unpackQuadruples(bytes, position, width, base, values, count);
    } else if (width <= 19) {
      unpackedCount = unpackTriples(bytes, position, width, base, values, count);
    } else if (width <= 30) {
      unpackedCount = unpackPairs(bytes, position, width, base, values, count);
    }
    unpackSingles(bytes, position, width, base, values, unpackedCount, count);
  }

  private static int unpackQuadruples(
      byte[] bytes, int position, int width, long base, long[] values, int count) {
    long mask = getMask(width);
    int end = count & ~3;
    for (int i = 0; i < end; i += 4) {
      long bits = loadBits(bytes, position, i * width);
      values[i] = base + (bits & mask);
      bits >>>= width;
      values[i + 1] = base + (bits & mask);
      bits >>>= width;
      values[i + 2] = base + (bits & mask);
      values[i + 3] = base + ((bits >>> width) & mask);
    }
    return end;
  }

  private static int unpackTriples(
      byte[] bytes, int position, int width, long base, long[] values, int count) {
    long mask = getMask(width);
    int end = count - count % 3;
    for (int i = 0; i < end; i += 3) {
      long bits = loadBits(bytes, position, i * width);
      values[i] = base + (bits & mask);
      bits >>>= width;
      values[i + 1] = base + (bits & mask);
      values[i + 2] = base + ((bits >>> width) & mask);
    }
    return end;
  }

  private static int unpackPairs(
      byte[] bytes, int position, int width, long base, long[] values, int count) {
    long mask = getMask(width);
    int end = count & ~1;
    for (int i = 0; i < end; i += 2) {
      long bits = loadBits(bytes, position, i * width);
      values[i] = base + (bits & mask);
      values[i + 1] = base + ((bits >>> width) & mask);
    }
    return end;
  }

  private static void unpackSingles(
      byte[] bytes, int position, int width, long base, long[] values, int start, int end) {
    long mask = getMask(width);
    for (int i = start; i < end; i++) {
      values[i] = base + (loadBits(bytes, position, i * width) & mask);
    }
  }
}
