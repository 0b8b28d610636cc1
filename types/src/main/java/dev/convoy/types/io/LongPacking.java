package dev.convoy.types.io;

import org.jspecify.annotations.Nullable;

/**
 * Packs longs for exchanges, where a byte costs several times more CPU than packing a value. Each
 * block of 64 values is stored against its own minimum, so sorted keys are narrow and an outlier
 * widens one block. Wide values that are all multiples of 1,000 or 1,000,000, such as most
 * timestamps, are divided first.
 */
final class LongPacking {
  private static final int BLOCK_SIZE = 64;
  // One unaligned 8-byte access covers a value of up to 56 bits at any bit offset.
  private static final int MAX_PACKED_WIDTH = 56;
  private static final long MIN_DIVIDED_MAGNITUDE = 1L << 40;

  private LongPacking() {}

  static void write(long[] values, boolean @Nullable [] nulls, int count, ByteWriter output) {
    long[] source = nulls == null ? values : fillNulls(values, nulls, count);
    long divisor = 1;
    while (divisor < 1_000_000
        && count > 0
        && Math.abs(values[0]) > MIN_DIVIDED_MAGNITUDE
        && isDivisible(source, count)) {
      long[] quotients = new long[count];
      for (int i = 0; i < count; i++) {
        quotients[i] = source[i] / 1000;
      }
      source = quotients;
      divisor *= 1000;
    }
    output.writeVarLong(divisor);
    long previousMinimum = 0;
    for (int start = 0; start < count; start += BLOCK_SIZE) {
      int end = Math.min(count, start + BLOCK_SIZE);
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      for (int i = start; i < end; i++) {
        minimum = Math.min(minimum, source[i]);
        maximum = Math.max(maximum, source[i]);
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
      output.writeByte(width);
      output.writeVarLong(minimum - previousMinimum);
      previousMinimum = minimum;
      writeBlock(source, start, end, minimum, width, output);
    }
    // Lets the reader load 8 bytes at the last value.
    output.writeLong(0);
  }

  static void read(ByteReader input, long[] values, int count) {
    long divisor = input.readVarLong();
    long minimum = 0;
    for (int start = 0; start < count; start += BLOCK_SIZE) {
      int width = input.readByte();
      minimum += input.readVarLong();
      readBlock(input, values, start, Math.min(count, start + BLOCK_SIZE), minimum, width);
    }
    input.skip(Long.BYTES);
    for (int i = 0; divisor != 1 && i < count; i++) {
      values[i] *= divisor;
    }
  }

  /** Gives each NULL the value of a neighbour, so that it widens no block. */
  private static long[] fillNulls(long[] values, boolean[] nulls, int count) {
    long[] filled = new long[count];
    int first = 0;
    while (first < count && nulls[first]) {
      first++;
    }
    long previous = first < count ? values[first] : 0;
    for (int i = 0; i < count; i++) {
      previous = nulls[i] ? previous : values[i];
      filled[i] = previous;
    }
    return filled;
  }

  private static boolean isDivisible(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      if (values[i] % 1000 != 0) {
        return false;
      }
    }
    return true;
  }

  private static void writeBlock(
      long[] values, int start, int end, long minimum, int width, ByteWriter output) {
    if (width > MAX_PACKED_WIDTH) {
      for (int i = start; i < end; i++) {
        output.writeLong(values[i]);
      }
    } else if (width > 0) {
      int position = output.extend(Math.ceilDiv((end - start) * width, Byte.SIZE));
      byte[] bytes = output.getBuffer();
      long pending = 0;
      int pendingBitCount = 0;
      for (int i = start; i < end; i++) {
        pending |= (values[i] - minimum) << pendingBitCount;
        pendingBitCount += width;
        ByteWriter.LONGS.set(bytes, position, pending);
        position += pendingBitCount >>> 3;
        pending >>>= pendingBitCount & ~7;
        pendingBitCount &= 7;
      }
    }
  }

  private static void readBlock(
      ByteReader input, long[] values, int start, int end, long minimum, int width) {
    if (width > MAX_PACKED_WIDTH) {
      for (int i = start; i < end; i++) {
        values[i] = input.readLong();
      }
      return;
    }
    byte[] bytes = input.getBuffer();
    int offset = input.skip(Math.ceilDiv((end - start) * width, Byte.SIZE));
    long mask = (1L << width) - 1;
    for (int i = start, bit = 0; i < end; i++, bit += width) {
      values[i] =
          minimum
              + (((long) ByteWriter.LONGS.get(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }
}
