package dev.convoy.types.format;

import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.Timestamps;
import java.time.LocalDate;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Writes dates and timestamps in the ISO style, also those outside the range of their type. */
final class DateTimeWriter {
  private DateTimeWriter() {}

  static void writeDate(long date, ByteWriter output) {
    if (Timestamps.isInfiniteDate(date)) {
      writeInfinity(date, output);
      return;
    }
    LocalDate fields = LocalDate.ofEpochDay(date);
    writeDateFields(fields, output);
    writeEra(fields, output);
  }

  /** Writes a timestamp, or a timestamptz if {@code zone} is given. */
  static void writeTimestamp(long timestamp, @Nullable ZoneId zone, ByteWriter output) {
    if (Timestamps.isInfinite(timestamp)) {
      writeInfinity(timestamp, output);
      return;
    }
    int offsetSeconds = zone == null ? 0 : Timestamps.getOffsetSeconds(timestamp, zone);
    long local = timestamp + offsetSeconds * Timestamps.MICROSECONDS_PER_SECOND;
    LocalDate fields = Timestamps.toLocalDate(local);
    writeDateFields(fields, output);
    long time = Timestamps.getTime(local);
    writeField(' ', time / Timestamps.MICROSECONDS_PER_HOUR, output);
    writeMinutesAndSeconds(time % Timestamps.MICROSECONDS_PER_HOUR, output);
    if (zone != null) {
      writeOffset(offsetSeconds, output);
    }
    writeEra(fields, output);
  }

  /** Writes {@code :MM:SS} and the fraction without trailing zeros. */
  static void writeMinutesAndSeconds(long microseconds, ByteWriter output) {
    writeField(':', microseconds / Timestamps.MICROSECONDS_PER_MINUTE, output);
    writeField(':', microseconds / Timestamps.MICROSECONDS_PER_SECOND % 60, output);
    long fraction = microseconds % Timestamps.MICROSECONDS_PER_SECOND;
    if (fraction != 0) {
      output.writeByte('.');
    }
    while (fraction != 0) {
      output.writeByte('0' + (int) (fraction / 100_000));
      fraction = fraction % 100_000 * 10;
    }
  }

  static void writeOffset(int offsetSeconds, ByteWriter output) {
    int seconds = Math.abs(offsetSeconds);
    writeField(offsetSeconds < 0 ? '-' : '+', seconds / 3600, output);
    if (seconds % 3600 != 0) {
      writeField(':', seconds / 60 % 60, output);
    }
    if (seconds % 60 != 0) {
      writeField(':', seconds % 60, output);
    }
  }

  private static void writeDateFields(LocalDate date, ByteWriter output) {
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    for (int limit = 1000; year < limit; limit /= 10) {
      output.writeByte('0');
    }
    NumberText.writeScaled(year, 0, output);
    writeField('-', date.getMonthValue(), output);
    writeField('-', date.getDayOfMonth(), output);
  }

  private static void writeField(char separator, long value, ByteWriter output) {
    int offset = output.extend(3);
    byte[] bytes = output.getBuffer();
    bytes[offset] = (byte) separator;
    bytes[offset + 1] = (byte) ('0' + value / 10);
    bytes[offset + 2] = (byte) ('0' + value % 10);
  }

  private static void writeEra(LocalDate date, ByteWriter output) {
    if (date.getYear() <= 0) {
      Strings.write(" BC", output);
    }
  }

  private static void writeInfinity(long value, ByteWriter output) {
    Strings.write(value < 0 ? "-infinity" : "infinity", output);
  }
}
