package dev.convoy.types.format;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of intervals: PostgreSQL's style, and SQL and ISO 8601 styles on input. */
final class IntervalText {
  private static final String NUMBER = "(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern PART =
      Pattern.compile(
          "\\G[\\s,]*(?<sign>[+-]?)\\s*(?:(?<hours>\\d+):(?<minutes>"
              + NUMBER
              + ")(?::(?<seconds>"
              + NUMBER
              + "))?"
              + "|(?<years>\\d+)-(?<months>\\d+)|(?<count>"
              + NUMBER
              + ")\\s*(?<unit>[a-z]*))");
  private static final Pattern ISO_PART = Pattern.compile("\\G(t?)(-?" + NUMBER + ")([ymwdhs])");
  private static final int MAX_LENGTH = 256;

  private IntervalText() {}

  static Interval parse(String text) {
    String input = text.strip().toLowerCase(Locale.ROOT);
    Interval value = null;
    try {
      if (input.length() <= MAX_LENGTH) {
        value = input.startsWith("p") ? parseIso(input.substring(1)) : parseParts(input);
      }
    } catch (ArithmeticException | SqlException e) {
      throw new SqlException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: \"" + text + "\"",
          e);
    }
    if (value == null) {
      throw TextFormat.createSyntaxError(SqlType.INTERVAL, text);
    }
    return value;
  }

  private static @Nullable Interval parseParts(String input) {
    boolean isPast = input.endsWith(" ago");
    String parts =
        input.substring(input.startsWith("@") ? 1 : 0, input.length() - (isPast ? 4 : 0)).strip();
    Matcher part = PART.matcher(parts);
    Set<TimeField> units = EnumSet.noneOf(TimeField.class);
    Interval total = Intervals.ZERO;
    int end = 0;
    while (part.find()) {
      end = part.end();
      // Each count gets the sign, because the most negative values have no positive counterpart.
      String sign = part.group("sign").equals("-") != isPast ? "-" : "";
      Interval value;
      if (part.group("hours") != null) {
        value = parseTime(part, sign);
      } else if (part.group("years") != null) {
        value =
            Intervals.add(
                multiplyUnit(TimeField.YEAR, sign + part.group("years")),
                multiplyUnit(TimeField.MONTH, sign + part.group("months")));
      } else {
        // A number without a unit counts days before a time, and seconds at the end.
        TimeField defaultUnit = end < parts.length() ? TimeField.DAY : TimeField.SECOND;
        TimeField unit =
            part.group("unit").isEmpty() ? defaultUnit : TimeField.findField(part.group("unit"));
        if (unit == null || !unit.isUnit() || unit == TimeField.QUARTER || !units.add(unit)) {
          return null;
        }
        value = multiplyUnit(unit, sign + part.group("count"));
      }
      total = Intervals.add(total, value);
    }
    return end > 0 && end == parts.length() ? total : null;
  }

  private static Interval parseTime(Matcher part, String sign) {
    String first = part.group("hours");
    String second = part.group("minutes");
    String third = Objects.requireNonNullElse(part.group("seconds"), "0");
    if (Double.parseDouble(second) >= 60 || Double.parseDouble(third) >= 61) {
      throw Timestamps.createOutOfRange("interval");
    }
    if (second.contains(".")) {
      return Intervals.add(
          multiplyUnit(TimeField.MINUTE, sign + first),
          multiplyUnit(TimeField.SECOND, sign + second));
    }
    return Intervals.add(
        multiplyUnit(TimeField.HOUR, sign + first),
        Intervals.add(
            multiplyUnit(TimeField.MINUTE, sign + second),
            multiplyUnit(TimeField.SECOND, sign + third)));
  }

  private static @Nullable Interval parseIso(String parts) {
    Matcher part = ISO_PART.matcher(parts);
    Interval total = Intervals.ZERO;
    boolean isTime = false;
    int end = 0;
    while (part.find()) {
      end = part.end();
      isTime |= !part.group(1).isEmpty();
      TimeField unit =
          part.group(3).equals("m") && !isTime
              ? TimeField.MONTH
              : requireNonNull(TimeField.findField(part.group(3)));
      total = Intervals.add(total, multiplyUnit(unit, part.group(2)));
    }
    return end > 0 && end == parts.length() ? total : null;
  }

  /** A fraction of a year rounds to months; other fractions cascade to the smaller fields. */
  private static Interval multiplyUnit(TimeField unit, String countText) {
    BigDecimal count = new BigDecimal(countText);
    Interval length = unit.getLength();
    BigDecimal months = count.multiply(BigDecimal.valueOf(length.months()));
    if (length.months() > 1) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days =
        count
            .multiply(BigDecimal.valueOf(length.days()))
            .add(
                months
                    .remainder(BigDecimal.ONE)
                    .multiply(BigDecimal.valueOf(Intervals.DAYS_PER_MONTH)));
    BigDecimal microseconds =
        count
            .multiply(BigDecimal.valueOf(length.microseconds()))
            .add(
                days.remainder(BigDecimal.ONE)
                    .multiply(BigDecimal.valueOf(Interval.MICROSECONDS_PER_DAY)));
    return Intervals.create(
        months.toBigInteger().longValueExact(),
        days.toBigInteger().longValueExact(),
        microseconds.setScale(0, RoundingMode.HALF_EVEN).longValueExact());
  }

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
