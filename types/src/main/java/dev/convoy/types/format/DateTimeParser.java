package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates and timestamps: ISO 8601, month/day/year, and forms with month names. */
final class DateTimeParser {
  static final int ISO_DATE_LENGTH = 10;
  private static final int ISO_TIMESTAMP_LENGTH = 19;
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\s+)?"
              + "(?:(?<first>\\d{1,7}|[a-z]{3,9})[-/.,\\s]+(?<second>\\d{1,4}|[a-z]{3,9})[-/.,\\s]+(?<third>\\d{1,7})|(?<compact>\\d{8}|\\d{6}))"
              + "(?<earlyEra>\\s+bc)?"
              + "(?:(?:t|,?\\s+)(?<hour>\\d{1,2}):?(?<minute>\\d{1,2})(?::?(?<seconds>\\d{1,2}(?:\\.\\d*)?))?\\s*(?<meridiem>[ap]m)?)?"
              + "\\s*(?<zone>[+-]\\d[\\d:]*|(?!bc|ad)[a-z][\\w/+:-]*)?(?:\\s*(?<era>bc|ad))?");
  private static final int MAX_LENGTH = 128;

  private DateTimeParser() {}

  /** Parses {@code YYYY-MM-DD} at {@code offset}, else returns {@link NumberText#NOT_PARSED}. */
  static long tryParseIsoDate(byte[] bytes, int offset) {
    int century = readTwoDigits(bytes, offset);
    int yearOfCentury = readTwoDigits(bytes, offset + 2);
    int month = readTwoDigits(bytes, offset + 5);
    int day = readTwoDigits(bytes, offset + 8);
    int year = century * 100 + yearOfCentury;
    if ((century | yearOfCentury) <= 0
        || month < 1
        || month > 12
        || day < 1
        || bytes[offset + 4] != '-'
        || bytes[offset + 7] != '-'
        || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))) {
      return NumberText.NOT_PARSED;
    }
    // Years start in March here, which puts the leap day last.
    int shiftedYear = month > 2 ? year : year - 1;
    int dayOfYear = (153 * (month > 2 ? month - 3 : month + 9) + 2) / 5 + day - 1;
    return shiftedYear * 365L
        + shiftedYear / 4
        - shiftedYear / 100
        + shiftedYear / 400
        + dayOfYear
        - 719_468;
  }

  /**
   * Parses {@code YYYY-MM-DD HH:MM:SS[.ffffff]}, followed by {@code Z}, {@code +HH} or {@code
   * +HH:MM} if {@code zone} is given, else returns {@link NumberText#NOT_PARSED}.
   */
  static long tryParseIsoTimestamp(byte[] bytes, int offset, int length, @Nullable ZoneId zone) {
    if (length < ISO_TIMESTAMP_LENGTH) {
      return NumberText.NOT_PARSED;
    }
    long date = tryParseIsoDate(bytes, offset);
    int hour = readTwoDigits(bytes, offset + 11);
    int minute = readTwoDigits(bytes, offset + 14);
    int second = readTwoDigits(bytes, offset + 17);
    if (date == NumberText.NOT_PARSED
        || (hour | minute | second) < 0
        || hour > 23
        || minute > 59
        || second > 59
        || (bytes[offset + 10] != ' ' && bytes[offset + 10] != 'T')
        || bytes[offset + 13] != ':'
        || bytes[offset + 16] != ':') {
      return NumberText.NOT_PARSED;
    }
    long local =
        (((date * 24 + hour) * 60 + minute) * 60 + second) * Timestamps.MICROSECONDS_PER_SECOND;
    int index = offset + ISO_TIMESTAMP_LENGTH;
    int end = offset + length;
    if (index < end && bytes[index] == '.') {
      index++;
      for (long weight = 100_000;
          weight > 0 && index < end && bytes[index] >= '0' && bytes[index] <= '9';
          weight /= 10) {
        local += (bytes[index++] - '0') * weight;
      }
    }
    if (index == end) {
      return zone == null ? local : Timestamps.toInstant(local, zone);
    }
    return zone == null ? NumberText.NOT_PARSED : tryApplyOffset(local, bytes, index, end - index);
  }

  private static long tryApplyOffset(long local, byte[] bytes, int index, int length) {
    if (length == 1 && bytes[index] == 'Z') {
      return local;
    }
    if ((length != 3 && (length != 6 || bytes[index + 3] != ':'))
        || (bytes[index] != '+' && bytes[index] != '-')) {
      return NumberText.NOT_PARSED;
    }
    int hours = readTwoDigits(bytes, index + 1);
    int minutes = length == 3 ? 0 : readTwoDigits(bytes, index + 4);
    if ((hours | minutes) < 0 || hours > 15 || minutes > 59) {
      return NumberText.NOT_PARSED;
    }
    long shift = (hours * 60L + minutes) * Timestamps.MICROSECONDS_PER_MINUTE;
    return bytes[index] == '+' ? local - shift : local + shift;
  }

  static long parse(SqlType type, String text, EvaluationContext context) {
    String input = text.strip().toLowerCase(Locale.ROOT);
    ZoneId zone = context.getZone();
    long now = Timestamps.toLocal(context.transactionStartMicroseconds(), zone);
    long today = TimeField.DAY.truncate(now);
    return switch (input) {
      case "infinity", "+infinity" ->
          Timestamps.convertLocal(Timestamps.INFINITE_TIMESTAMP, type, zone);
      case "-infinity" -> Timestamps.convertLocal(-Timestamps.INFINITE_TIMESTAMP, type, zone);
      case "epoch" -> 0;
      case "now" ->
          type.kind() == TypeKind.TIMESTAMPTZ
              ? context.transactionStartMicroseconds()
              : Timestamps.convertLocal(now, type, zone);
      case "today" -> Timestamps.convertLocal(today, type, zone);
      case "tomorrow" ->
          Timestamps.convertLocal(today + Timestamps.MICROSECONDS_PER_DAY, type, zone);
      case "yesterday" ->
          Timestamps.convertLocal(today - Timestamps.MICROSECONDS_PER_DAY, type, zone);
      default -> parseFields(type, text, input, zone);
    };
  }

  /**
   * Returns the number of the month whose English name starts with three or more letters; 0 if
   * there is none.
   */
  static int findMonth(String name) {
    for (Month month : Month.values()) {
      if (month.name().startsWith(name.toUpperCase(Locale.ROOT))) {
        return month.getValue();
      }
    }
    return 0;
  }

  private static long parseFields(SqlType type, String text, String input, ZoneId sessionZone) {
    Matcher fields = DATE_TIME.matcher(input);
    if (input.length() > MAX_LENGTH || !fields.matches()) {
      throw TextFormat.createSyntaxError(type, text);
    }
    try {
      long date = parseDate(fields);
      long time = fields.group("hour") == null ? 0 : parseTime(fields);
      ZoneId zone =
          fields.group("zone") == null
              ? sessionZone
              : TimeZones.resolveLiteralZone(fields.group("zone"));
      return type.kind() == TypeKind.DATE
          ? date
          : Timestamps.checkTimestamp(
              Timestamps.convertLocal(Timestamps.fromDate(date) + time, type, zone));
    } catch (NumberFormatException e) {
      throw TextFormat.createSyntaxError(type, text);
    } catch (SqlException e) {
      if (e.getState() == SqlState.DATETIME_FIELD_OVERFLOW) {
        throw new SqlException(
            e.getState(), "date/time field value out of range: \"" + text + "\"", e);
      }
      throw fields.group("zone").contains("/") ? e : TextFormat.createSyntaxError(type, text);
    }
  }

  private static long parseDate(Matcher fields) {
    boolean isBeforeChrist = fields.group("earlyEra") != null || "bc".equals(fields.group("era"));
    String compact = fields.group("compact");
    if (compact != null) {
      int yearEnd = compact.length() - 4;
      return createDate(
          compact.substring(0, yearEnd),
          compact.substring(yearEnd, yearEnd + 2),
          compact.substring(yearEnd + 2),
          isBeforeChrist);
    }
    String first = fields.group("first");
    String second = fields.group("second");
    String third = fields.group("third");
    if (first.length() > 2 && Character.isDigit(first.charAt(0))) {
      return createDate(first, second, third, isBeforeChrist);
    }
    return Character.isDigit(second.charAt(0))
        ? createDate(third, first, second, isBeforeChrist)
        : createDate(third, second, first, isBeforeChrist);
  }

  private static long createDate(
      String yearText, String monthText, String dayText, boolean isBeforeChrist) {
    int year = Integer.parseInt(yearText);
    if (yearText.length() <= 2 && !isBeforeChrist) {
      year += year < 70 ? 2000 : 1900;
    }
    if (year == 0) {
      throw Timestamps.createOutOfRange("year");
    }
    int namedMonth = findMonth(monthText);
    return Timestamps.createDate(
        isBeforeChrist ? 1 - year : year,
        namedMonth > 0 ? namedMonth : Integer.parseInt(monthText),
        Integer.parseInt(dayText));
  }

  private static long parseTime(Matcher fields) {
    int hour = Integer.parseInt(fields.group("hour"));
    if (fields.group("meridiem") != null) {
      if (hour > 12) {
        throw Timestamps.createOutOfRange("hour");
      }
      hour = hour % 12 + (fields.group("meridiem").equals("pm") ? 12 : 0);
    }
    double seconds =
        fields.group("seconds") == null ? 0 : Double.parseDouble(fields.group("seconds"));
    return Timestamps.createTime(
        hour, Integer.parseInt(fields.group("minute")), (long) Math.rint(seconds * 1e6));
  }

  /** Returns a negative value unless both bytes are digits. */
  private static int readTwoDigits(byte[] bytes, int offset) {
    int tens = bytes[offset] - '0';
    int ones = bytes[offset + 1] - '0';
    return (tens * 10 + ones) | ((tens | ones | (9 - tens) | (9 - ones)) >> 31);
  }
}
