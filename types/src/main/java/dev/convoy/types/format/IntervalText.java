package dev.convoy.types.format;

import dev.convoy.types.Interval;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.Timestamps;
import java.util.StringJoiner;

/** Writes intervals in PostgreSQL's style. */
final class IntervalText {
  private IntervalText() {}

  static void write(Interval value, ByteWriter output) {
    int[] counts = {value.months() / 12, value.months() % 12, value.days()};
    String[] units = {"year", "mon", "day"};
    StringJoiner text = new StringJoiner(" ");
    boolean isAfterNegative = false;
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != 0) {
        text.add(
            (isAfterNegative && counts[i] > 0 ? "+" : "")
                + counts[i]
                + " "
                + units[i]
                + (counts[i] == 1 ? "" : "s"));
        isAfterNegative = counts[i] < 0;
      }
    }
    long time = value.microseconds();
    boolean hasTime = time != 0 || text.length() == 0;
    if (hasTime) {
      long hours = Math.abs(time / Timestamps.MICROSECONDS_PER_HOUR);
      text.add((time < 0 ? "-" : isAfterNegative ? "+" : "") + (hours < 10 ? "0" : "") + hours);
    }
    Strings.write(text.toString(), output);
    if (hasTime) {
      DateTimeWriter.writeMinutesAndSeconds(
          Math.abs(time % Timestamps.MICROSECONDS_PER_HOUR), output);
    }
  }
}
