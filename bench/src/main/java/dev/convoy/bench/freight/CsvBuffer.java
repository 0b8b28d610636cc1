package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.Arrays;

/**
 * Formats CSV fields that need no quoting into a growing byte array, without allocating. Each
 * method writes one field.
 */
final class CsvBuffer {
  static final long MILLISECONDS_PER_DAY = 86_400_000;

  /** Stands for NULL in a numeric argument. */
  static final long NULL = Long.MIN_VALUE;

  private static final int MAX_ROW_BYTE_COUNT = 512;
  private static final int DATE_CACHE_SIZE = 128;

  private final int[] cachedDays = new int[DATE_CACHE_SIZE];
  private final byte[][] cachedDates = new byte[DATE_CACHE_SIZE][];
  private byte[] bytes = new byte[2 * MAX_ROW_BYTE_COUNT];
  private int byteCount;

  byte[] getBytes() {
    return bytes;
  }

  int getByteCount() {
    return byteCount;
  }

  void clear() {
    byteCount = 0;
  }

  void endRow() {
    bytes[byteCount - 1] = '\n';
    if (bytes.length - byteCount < MAX_ROW_BYTE_COUNT) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
  }

  void writeText(byte[] text) {
    appendBytes(text);
    bytes[byteCount++] = ',';
  }

  /** Writes {@code prefix} and {@code number}, padded with zeros to {@code digitCount}. */
  void writeLabel(byte[] prefix, long number, int digitCount) {
    appendBytes(prefix);
    appendDigits(number, Math.max(digitCount, countDigits(number)), ',');
  }

  void writeInteger(long value) {
    appendDigits(value, value == NULL ? 0 : countDigits(value), ',');
  }

  /**
   * Writes {@code unscaledValue}, which is not negative, with {@code scale} (1 or 2) fraction
   * digits.
   */
  void writeDecimal(long unscaledValue, int scale) {
    if (unscaledValue != NULL) {
      long whole = scale == 1 ? unscaledValue / 10 : unscaledValue / 100;
      appendDigits(whole, countDigits(whole), '.');
    }
    appendDigits(unscaledValue, unscaledValue == NULL ? 0 : scale, ',');
  }

  void writeDate(long epochDay) {
    if (epochDay != NULL) {
      appendDate((int) epochDay);
    }
    bytes[byteCount++] = ',';
  }

  void writeTimestamp(long epochMilliseconds) {
    if (epochMilliseconds == NULL) {
      bytes[byteCount++] = ',';
      return;
    }
    appendDate((int) Math.floorDiv(epochMilliseconds, MILLISECONDS_PER_DAY));
    bytes[byteCount++] = ' ';
    int milliseconds = (int) Math.floorMod(epochMilliseconds, MILLISECONDS_PER_DAY);
    appendDigits(milliseconds / 3_600_000, 2, ':');
    appendDigits(milliseconds / 60_000 % 60, 2, ':');
    int fraction = milliseconds % 1000;
    appendDigits(milliseconds / 1000 % 60, 2, fraction == 0 ? ',' : '.');
    if (fraction != 0) {
      appendDigits(fraction, 3, ',');
    }
  }

  private void appendDate(int epochDay) {
    int slot = epochDay & (DATE_CACHE_SIZE - 1);
    if (cachedDates[slot] == null || cachedDays[slot] != epochDay) {
      cachedDays[slot] = epochDay;
      cachedDates[slot] = LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8);
    }
    appendBytes(cachedDates[slot]);
  }

  private void appendBytes(byte[] source) {
    System.arraycopy(source, 0, bytes, byteCount, source.length);
    byteCount += source.length;
  }

  /** Appends the last {@code digitCount} digits of {@code value}, then {@code terminator}. */
  private void appendDigits(long value, int digitCount, char terminator) {
    long rest = value;
    for (int index = byteCount + digitCount - 1; index >= byteCount; index--) {
      bytes[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    byteCount += digitCount;
    bytes[byteCount++] = (byte) terminator;
  }

  private static int countDigits(long value) {
    int count = 1;
    for (long limit = 10; count < 19 && value >= limit; limit *= 10) {
      count++;
    }
    return count;
  }

  @Override
  public String toString() {
    return new String(bytes, 0, byteCount, UTF_8);
  }
}
