package dev.convoy.types.format;

import dev.convoy.types.io.ByteWriter;
/** Writes decimal digits, eight at a time. */
final class Digits {
  private static final int GROUP_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

  private Digits() {}

  /** Writes the non-negative {@code value}, with leading zeros up to {@code minDigitCount} digits. */
  static void writeDigits(long value, int minDigitCount, ByteWriter output) {
    if (value < GROUP_LIMIT && minDigitCount <= Long.BYTES) {
      writeGroup(value, minDigitCount, output);
    } else {
      long upper = value / GROUP_LIMIT;
      writeDigits(upper, minDigitCount - Long.BYTES, output);
      writeGroup(value - upper * GROUP_LIMIT, Long.BYTES, output);
    }
  }

  /** Halves the digits three times, in the lanes of one long. The lowest byte gets the first digit. */
  private static void writeGroup(long value, int minDigitCount, ByteWriter output) {
    long upper = value / 10_000;
    long quadruples = upper | ((value - 10_000 * upper) << 32);
    long hundreds = ((quadruples * 10_486) >>> 20) & 0x7F_0000_007FL;
    long pairs = hundreds | ((quadruples - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    long digits = tens | ((pairs - 10 * tens) << 8);
    int digitCount = Math.max(minDigitCount, Long.BYTES - Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    output.writeLowBytes((digits | ASCII_ZEROS) >>> (Long.SIZE - Byte.SIZE * digitCount), digitCount);
  }
}
