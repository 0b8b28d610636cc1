package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.TextVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Strings that are a prefix and a decimal number, such as {@code INV-004711}.
 *
 * @param digitCount the fixed length of the number, or 0 if it has no leading zeros
 */
public record DigitPattern(byte[] prefix, int digitCount) {
  /** The result of {@link #parseRow} for a string outside the pattern. */
  public static final long NO_MATCH = -1;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final int MAX_PREFIX_BYTES = 256;
  private static final int GROUP_BASE = 10_000;
  // The four ASCII digits of each number, in little-endian order.
  private static final int[] DIGIT_GROUPS =
      IntStream.range(0, GROUP_BASE)
          .map(
              n ->
                  0x30303030
                      | (n / 1000)
                      | ((n / 100 % 10) << 8)
                      | ((n / 10 % 10) << 16)
                      | ((n % 10) << 24))
          .toArray();

  /**
   * Returns a pattern that all non-NULL rows match and writes their numbers to {@code codes}, or
   * returns null.
   */
  static @Nullable DigitPattern find(TextVector text, long[] codes) {
    int row = 0;
    while (row < text.getRowCount() - 1 && text.isNull(row)) {
      row++;
    }
    int start = text.getOffsets()[row];
    int end = text.getOffsets()[row + 1];
    int split = end;
    while (split > Math.max(start, end - MAX_DIGIT_COUNT) && isDigit(text.getBytes()[split - 1])) {
      split--;
    }
    if (split == end || split - start > MAX_PREFIX_BYTES) {
      return null;
    }
    byte[] prefix = Arrays.copyOfRange(text.getBytes(), start, split);
    for (int digitCount : new int[] {end - split, 0}) {
      DigitPattern pattern = new DigitPattern(prefix, digitCount);
      if (pattern.parseRows(text, codes)) {
        return pattern;
      }
    }
    return null;
  }

  public boolean isSameAs(DigitPattern other) {
    return digitCount == other.digitCount && Arrays.equals(prefix, other.prefix);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private boolean parseRows(TextVector text, long[] codes) {
    for (int row = 0; row < text.getRowCount(); row++) {
      if (!text.isNull(row) && (codes[row] = parseRow(text, row)) == NO_MATCH) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of a non-NULL row, or {@link #NO_MATCH}. */
  public long parseRow(TextVector text, int row) {
    byte[] bytes = text.getBytes();
    int start = text.getOffsets()[row];
    int end = text.getOffsets()[row + 1];
    int split = start + prefix.length;
    int length = end - split;
    boolean hasValidLength =
        digitCount > 0
            ? length == digitCount
            : length == 1 || (length > 1 && length <= MAX_DIGIT_COUNT && bytes[split] != '0');
    if (!hasValidLength || !Arrays.equals(bytes, start, split, prefix, 0, prefix.length)) {
      return NO_MATCH;
    }
    long number = 0;
    for (int position = split; position < end; position++) {
      if (!isDigit(bytes[position])) {
        return NO_MATCH;
      }
      number = number * 10 + (bytes[position] - '0');
    }
    return number;
  }

  /** Overwrites the rows of {@code text} with the strings of {@code codes}. */
  void formatRows(long[] codes, TextVector text) {
    int rowCount = text.getRowCount();
    byte[] bytes = text.reserveBytes(rowCount * (prefix.length + MAX_DIGIT_COUNT) + Long.BYTES);
    int[] offsets = text.getOffsets();
    long shortPrefix = (long) PackedLongs.LONGS.get(Arrays.copyOf(prefix, Long.BYTES), 0);
    int position = 0;
    for (int row = 0; row < rowCount; row++) {
      if (prefix.length <= Long.BYTES) {
        PackedLongs.LONGS.set(bytes, position, shortPrefix);
      } else {
        System.arraycopy(prefix, 0, bytes, position, prefix.length);
      }
      position =
          writeDigits(
              codes[row],
              digitCount > 0 ? digitCount : countDigits(codes[row]),
              bytes,
              position + prefix.length);
      offsets[row + 1] = position;
    }
  }

  private static int countDigits(long number) {
    int count = 1;
    for (long limit = 10; number >= limit && count < MAX_DIGIT_COUNT; limit *= 10) {
      count++;
    }
    return count;
  }

  /** Writes {@code count} digits at {@code position}, and returns their end. */
  private static int writeDigits(long number, int count, byte[] bytes, int position) {
    long remaining = number;
    int end = position + count;
    while (end - position >= 4) {
      long quotient = remaining / GROUP_BASE;
      end -= 4;
      PackedLongs.INTS.set(bytes, end, DIGIT_GROUPS[(int) (remaining - quotient * GROUP_BASE)]);
      remaining = quotient;
    }
    for (int digits = DIGIT_GROUPS[(int) remaining]; end > position; digits <<= 8) {
      bytes[--end] = (byte) (digits >>> 24);
    }
    return position + count;
  }

  void write(ByteWriter output) {
    output.writeByteArray(prefix);
    output.writeByte(digitCount);
  }

  static DigitPattern read(ByteReader input) {
    return new DigitPattern(input.readByteArray(), input.readByte());
  }
}
