package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.nio.charset.StandardCharsets;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates and timestamps: ISO 8601, month/day/year, and forms with month names. */
final class DateTimeParser {
  static final int ISO_DATE_LENGTH = 10;
  private static final int ISO_TIMESTAMP_LENGTH = 19;
  // Every repetition is possessive, so that no number is divided between two fields.
  private static final String DATE_FIELD = "\\d{1,7}+(?!\\d)|[a-z]{3,9}+";
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?:(?:(?:sun|mon|tues|wednes|thurs|fri|satur)day|sun|mon|tues?|weds?|thu(?:rs?)?|fri|sat)[,\\s]++)?"
              + "(?:(?:(?<compact>\\d{8}|\\d{6})|(?<year>\\d{4})-(?<dayOfYear>\\d{3}))(?![-/.\\d])"
              + ("|(?<first>" + DATE_FIELD + ")(?:(?<separator>[-/.])|[,\\s]++(?:/\\s++)?)")
              + ("(?<second>" + DATE_FIELD + ")(?:(?<secondSeparator>[-/.])|[,\\s]++(?:/\\s++)?)")
              + ("(?<third>" + DATE_FIELD + "))")
              + "(?<earlyEra>\\s++(?:bc|ad)(?!-))?"
              + "(?:(?:(?<=\\d)t|\\s++t|[,\\s]++)(?:(?<clock>\\d++:\\d++(?::\\d++)?(?:\\.\\d*+)?)"
              + "|(?<compactClock>\\d{4}(?:\\d\\d)?(?:\\.\\d++|(?!\\d|-\\d+:))))(?:\\s*+(?<meridiem>[ap]m)(?![-a-z]))?)?"
              + "(?:\\s*+(?<zone>[+-]\\d[\\d:]*+|z(?:[+-]\\d[\\d:]*+)?|w-su|(?!(?:am|pm|bc|ad)(?![a-z]))[a-z]{2}[\\w/+-]*+(?:(?<=\\d):\\d++)*+)(?![a-z]))?"
              + "(?:\\s*+(?<era>bc|ad))?");
  private static final Pattern CLOCK_START =
      Pattern.compile("t?(?:\\d++:|\\d{4}(?:\\d\\d)?(?!\\d|[-/.]\\w++[-/.]))");

  /** PostgreSQL reads a time after a date only if no T separates them. */
  private static final Pattern ISO_TIMESTAMP_START = Pattern.compile("\\d++-\\d++-\\d++t");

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

  /** Parses the forms that drivers send, else returns {@link NumberText#NOT_PARSED}. */
  private static long tryParseIso(SqlType type, byte[] bytes, ZoneId zone) {
    if (type.kind() == TypeKind.TIMESTAMPTZ) {
      return tryParseIsoTimestamp(bytes, 0, bytes.length, zone);
    }
    // The other types ignore an offset.
    int offsetIndex = bytes.length - 3;
    boolean hasOffset =
        offsetIndex > ISO_DATE_LENGTH
            && tryApplyOffset(0, bytes, offsetIndex, 3) != NumberText.NOT_PARSED;
    if (type.kind() == TypeKind.TIMESTAMP) {
      return tryParseIsoTimestamp(bytes, 0, hasOffset ? offsetIndex : bytes.length, null);
    }
    return bytes.length == ISO_DATE_LENGTH
            || (hasOffset && offsetIndex == ISO_DATE_LENGTH + 1 && bytes[ISO_DATE_LENGTH] == ' ')
        ? tryParseIsoDate(bytes, 0)
        : NumberText.NOT_PARSED;
  }

  static long parse(SqlType type, String text, EvaluationContext context) {
    long isoValue =
        text.length() > MAX_LENGTH || text.endsWith(".Z")
            ? NumberText.NOT_PARSED
            : tryParseIso(type, text.getBytes(StandardCharsets.UTF_8), context.getZone());
    if (isoValue != NumberText.NOT_PARSED) {
      return isoValue;
    }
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
      default -> parseFields(type, text, input, context);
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

  private static long parseFields(
      SqlType type, String text, String input, EvaluationContext context) {
    Matcher fields = DATE_TIME.matcher(input);
    if (input.length() > MAX_LENGTH
        || !fields.matches()
        || !hasDistinctFields(fields, input)
        || (type.kind() == TypeKind.TIME
            && fields.group("clock") == null
            && fields.group("compactClock") == null)) {
      throw TextFormat.createSyntaxError(type, text);
    }
    String zoneName = fields.group("zone");
    try {
      long date = parseDate(fields);
      long time = parseTime(fields);
      ZoneId zone = zoneName == null ? context.getZone() : TimeZones.resolveLiteralZone(zoneName);
      if (type.kind() == TypeKind.TIME) {
        return time;
      }
      if (context.allowsOutOfRangeTimes()) {
        return type.kind() == TypeKind.DATE
            ? Math.toIntExact(date)
            : Timestamps.convertLocal(
                Math.addExact(Math.multiplyExact(date, Timestamps.MICROSECONDS_PER_DAY), time),
                type,
                zone);
      }
      return type.kind() == TypeKind.DATE
          ? Timestamps.checkDate(date)
          : Timestamps.checkTimestamp(
              Timestamps.convertLocal(Timestamps.fromDate(date) + time, type, zone));
    } catch (ArithmeticException _) {
      throw Timestamps.createOutOfRange(type.toString());
    } catch (NumberFormatException e) {
      throw TextFormat.createSyntaxError(type, text);
    } catch (SqlException e) {
      if (e.getState() == SqlState.DATETIME_FIELD_OVERFLOW) {
        throw new SqlException(
            e.getState(), "date/time field value out of range: \"" + text + "\"", e);
      }
      throw Timestamps.isRangeError(e) || (zoneName != null && zoneName.matches("[+-].*|.*/.*"))
          ? e
          : TextFormat.createSyntaxError(type, text);
    }
  }

  /** Parses a time of day. A date before it and a zone after it are checked, and ignored. */
  static long parseTimeOfDay(String text, EvaluationContext context) {
    String input = text.strip().toLowerCase(Locale.ROOT);
    if (input.equals("allballs")) {
      return 0;
    }
    if (input.equals("now")) {
      return Timestamps.getTime(parse(SqlType.TIMESTAMP, input, context));
    }
    if (ISO_TIMESTAMP_START.matcher(input).lookingAt()) {
      throw TextFormat.createSyntaxError(SqlType.TIME, text);
    }
    return parseFields(
        SqlType.TIME,
        text,
        CLOCK_START.matcher(input).lookingAt() ? "2000-01-01 " + input : input,
        context);
  }

  /** Returns false if PostgreSQL would join two of the fields, or divide one in another way. */
  private static boolean hasDistinctFields(Matcher fields, String input) {
    String separator = fields.group("separator");
    String secondSeparator = fields.group("secondSeparator");
    int monthIndex = findNamedMonth(fields);
    // In "March 4-2026" the numbers are one field; with a period they would be a fraction.
    boolean hasSeparateMonth =
        monthIndex == 0
            && fields.start("first") == 0
            && separator == null
            && fields.group("second").length() <= 2
            && !".".equals(secondSeparator);
    if (!Objects.equals(separator, secondSeparator) && !hasSeparateMonth) {
      return false;
    }
    int dateEnd = fields.end("third");
    if (dateEnd >= 0 && dateEnd < input.length()) {
      char next = input.charAt(dateEnd);
      // A field that starts with a word may be a zone, and so continues over a plus sign.
      String terminators = monthIndex == 0 ? ", " : ", +";
      if (next == '-' || (monthIndex >= 0 && separator != null && terminators.indexOf(next) < 0)) {
        return false;
      }
    }
    boolean touchesWord =
        fields.group("zone") != null
            && input.substring(fields.start("zone") - 1).matches("[a-z.]{2}.*");
    return !touchesWord && (fields.group("earlyEra") == null || fields.group("era") == null);
  }

  /** Returns the index of the date field that is a word, or -1. */
  private static int findNamedMonth(Matcher fields) {
    return fields.group("first") == null
        ? -1
        : listDateFields(fields).stream()
            .map(field -> Character.isLetter(field.charAt(0)))
            .toList()
            .indexOf(true);
  }

  private static List<String> listDateFields(Matcher fields) {
    return List.of(fields.group("first"), fields.group("second"), fields.group("third"));
  }

  private static long parseDate(Matcher fields) {
    boolean isBeforeChrist =
        Objects.toString(fields.group("earlyEra"), fields.group("era") + "").endsWith("bc");
    String compact = fields.group("compact");
    if (compact != null) {
      int yearEnd = compact.length() - 4;
      return Timestamps.createUnboundedDate(
          parseYear(compact.substring(0, yearEnd), isBeforeChrist),
          Integer.parseInt(compact.substring(yearEnd, yearEnd + 2)),
          Integer.parseInt(compact.substring(yearEnd + 2)));
    }
    if (fields.group("year") != null) {
      int dayOfYear = Integer.parseInt(fields.group("dayOfYear"));
      if (dayOfYear < 1 || dayOfYear > 366) {
        throw new NumberFormatException("day of the year " + dayOfYear);
      }
      return Timestamps.createUnboundedDate(parseYear(fields.group("year"), isBeforeChrist), 1, 1)
          + dayOfYear
          - 1;
    }
    List<String> numbers = new ArrayList<>(listDateFields(fields));
    boolean isYearFirst = numbers.getFirst().length() > 2;
    int monthIndex = findNamedMonth(fields);
    int month;
    if (monthIndex >= 0) {
      month = parseMonthName(numbers.remove(monthIndex));
      isYearFirst = numbers.getFirst().length() > 2;
    } else {
      month = parseShortField(numbers.remove(isYearFirst ? 1 : 0));
    }
    String year = numbers.remove(isYearFirst ? 0 : 1);
    // Between spaces, six digits are a date or a time.
    if ((monthIndex == 2 && !isYearFirst)
        || (fields.group("separator") == null && year.length() > 5)) {
      throw new NumberFormatException("ambiguous year " + year);
    }
    return Timestamps.createUnboundedDate(
        parseYear(year, isBeforeChrist), month, parseShortField(numbers.getFirst()));
  }

  /** Parses a month or a day. Three digits would be a day of the year. */
  private static int parseShortField(String text) {
    if (text.length() > 2) {
      throw Timestamps.createOutOfRange("date");
    }
    return Integer.parseInt(text);
  }

  private static int parseMonthName(String name) {
    int month = findMonth(name);
    if (month == 0
        || (name.length() != 3
            && name.length() != Month.of(month).name().length()
            && !name.equals("sept"))) {
      throw new NumberFormatException("month " + name);
    }
    return month;
  }

  /** Returns the ISO year, in which 0 is 1 BC. */
  private static int parseYear(String text, boolean isBeforeChrist) {
    int year = Integer.parseInt(text);
    if (text.length() <= 2 && !isBeforeChrist) {
      year += year < 70 ? 2000 : 1900;
    }
    if (year == 0) {
      throw Timestamps.createOutOfRange("year");
    }
    return isBeforeChrist ? 1 - year : year;
  }

  private static long parseTime(Matcher fields) {
    String compact = fields.group("compactClock");
    String clock =
        compact == null ? fields.group("clock") : compact.replaceFirst("(..)(..)(.*)", "$1:$2:0$3");
    if (clock == null) {
      return 0;
    }
    List<String> parts = splitClock(clock);
    long hour = Integer.parseInt(parts.get(0));
    if (fields.group("meridiem") != null) {
      if (hour > 12) {
        throw Timestamps.createOutOfRange("hour");
      }
      hour = hour % 12 + (fields.group("meridiem").equals("pm") ? 12 : 0);
    }
    return Timestamps.createTime(hour, Integer.parseInt(parts.get(1)), parseSeconds(parts.get(2)));
  }

  /** Returns the hours, minutes and seconds. With a fraction, two fields lack the hours. */
  static List<String> splitClock(String clock) {
    List<String> parts = new ArrayList<>(List.of(clock.split(":")));
    if (parts.size() == 2) {
      parts.add(clock.contains(".") ? 0 : 2, "0");
    }
    return parts;
  }

  /** Returns microseconds. The fraction is rounded by itself, which decides ties. */
  static long parseSeconds(String text) {
    int point = text.contains(".") ? text.indexOf('.') : text.length();
    return Integer.parseInt(text.substring(0, point)) * Timestamps.MICROSECONDS_PER_SECOND
        + (long) Math.rint(Double.parseDouble("0" + text.substring(point)) * 1e6);
  }

  /** Returns a negative value unless both bytes are digits. */
  private static int readTwoDigits(byte[] bytes, int offset) {
    int tens = bytes[offset] - '0';
    int ones = bytes[offset + 1] - '0';
    return (tens * 10 + ones) | ((tens | ones | (9 - tens) | (9 - ones)) >> 31);
  }
}
