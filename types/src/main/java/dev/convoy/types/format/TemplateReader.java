package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.time.Timestamps;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads one text by the template of {@code to_date} or {@code to_timestamp}. */
final class TemplateReader {
  private static final Pattern INTEGER = Pattern.compile("\\s*+([+-]?\\d++)");
  private static final Pattern NON_NUMERIC_FIELD =
      Pattern.compile("[AP]\\.?M\\.?|A\\.?D\\.?|B\\.?C\\.?|DAY|DY|MON(TH)?|RM|FX|TZH?|OF");
  private static final long MICROSECONDS_UNTIL_2000 = 10_957 * Timestamps.MICROSECONDS_PER_DAY;
  private static final int MAX_OFFSET_HOURS = 15;

  /** As in PostgreSQL, a component of zero counts as absent. */
  private enum Component {
    IS_BC,
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,

    IS_PM,
    HOUR,
    MINUTE,
    SECOND,
    MILLISECOND,
    MICROSECOND,
    OFFSET_HOUR,
    OFFSET_MINUTE
  }

  private final List<TemplateToken> tokens;
  private final String text;
  private final Map<Component, Long> components = new EnumMap<>(Component.class);
  private int tokenIndex;
  private int index;

  /** Whether FX has ended the skipping of spaces. */
  private boolean isFixed;

  /** The characters skipped since the last field, less the template's separators. */
  private int extraSkipCount;

  private boolean hasWeekday;
  private boolean hasTwelveHours;
  private int offsetSign;
  private int fractionDigitCount = 6;

  /** Raises 22007, 22008 or 0A000. */
  TemplateReader(List<TemplateToken> tokens, String text) {
    this.tokens = tokens;
    this.text = text;
    for (; tokenIndex < tokens.size() && index < text.length(); tokenIndex++) {
      TemplateToken token = tokens.get(tokenIndex);
      if (token.field().equals("FX")) {
        isFixed = true;
        continue;
      }
      if (tokenIndex == 0 || !token.isLiteral()) {
        skipSpaces();
      }
      if (token.isLiteral()) {
        skipLiteral(token);
      } else {
        readField(token);
        extraSkipCount = 0;
        skipSpaces();
      }
    }
  }

  /** Returns the date, after checking the time too. */
  long getDate() {
    var _ = getTime();
    long date = computeDate();
    var _ = getOffset();
    return date;
  }

  /** Returns a timestamptz. {@code zone} applies if the text has no offset. */
  long getInstant(ZoneId zone) {
    long local = getTime() + Timestamps.fromDate(computeDate());
    long instant = offsetSign == 0 ? Timestamps.toInstant(local, zone) : local - getOffset();
    long step = ScaledLongs.getPowerOfTen(6 - fractionDigitCount);
    // PostgreSQL rounds a half away from the year 2000.
    return Timestamps.checkTimestamp(
        ScaledLongs.divideRounded(instant - MICROSECONDS_UNTIL_2000, step) * step
            + MICROSECONDS_UNTIL_2000);
  }

  private void skipSpaces() {
    for (; !isFixed && isSpace(peek()); index++) {
      extraSkipCount++;
    }
  }

  private void skipLiteral(TemplateToken token) {
    if (!isFixed && !token.isQuoted() && isSeparator(token.text().charAt(0))) {
      if (isSeparator(peek())) {
        index++;
      } else {
        extraSkipCount--;
      }
      return;
    }
    for (int count = Strings.getLength(token.text()); count > 0; count--) {
      if (!isFixed && extraSkipCount > 0) {
        extraSkipCount--;
      } else {
        skipCharacter();
      }
    }
  }

  private void skipCharacter() {
    index = index < text.length() ? text.offsetByCodePoints(index, 1) : index;
  }

  private char peek() {
    return index < text.length() ? text.charAt(index) : 0;
  }

  private static boolean isSpace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isSeparator(char character) {
    return isSpace(character)
        || (character > ' ' && character < 0x7F && !Character.isLetterOrDigit(character));
  }

  private void readField(TemplateToken token) {
    String field = token.field();
    switch (field) {
      case "AM", "PM", "A.M.", "P.M." -> {
        hasTwelveHours = true;
        setComponent(Component.IS_PM, readName(token, Stream.of("AM", "PM")));
      }
      case "AD", "BC", "A.D.", "B.C." ->
          setComponent(Component.IS_BC, readName(token, Stream.of("AD", "BC")));
      case "MONTH", "MON" ->
          setComponent(
              Component.MONTH, readName(token, Stream.of(Month.values()).map(Month::name)) + 1);
      case "DAY", "DY" -> {
        if (hasWeekday) {
          throw SqlException.createUnsupported("parsing two days of the week");
        }
        hasWeekday = true;
        var _ = readName(token, Stream.of(DayOfWeek.values()).map(DayOfWeek::name));
      }
      default -> {
        readNumericField(token);
        if (token.isOrdinal() && !field.startsWith("TZ")) {
          skipCharacter();
          skipCharacter();
        }
      }
    }
  }

  private void readNumericField(TemplateToken token) {
    String field = token.field();
    int start = index;
    switch (field) {
      case "YYYY", "YYY", "YY", "Y" -> {
        long year = readInteger(token, field.length());
        setComponent(Component.YEAR, year);
        if (field.length() < 4 && index - start < 4) {
          components.put(Component.YEAR, completeYear(year));
        }
      }
      case "MM" -> setComponent(Component.MONTH, readInteger(token, 2));
      case "DD" -> setComponent(Component.DAY, readInteger(token, 2));
      case "DDD" -> setComponent(Component.DAY_OF_YEAR, readInteger(token, 3));
      case "HH", "HH12", "HH24" -> {
        hasTwelveHours |= !field.equals("HH24");
        setComponent(Component.HOUR, readInteger(token, 2));
      }
      case "MI" -> setComponent(Component.MINUTE, readInteger(token, 2));
      case "SS" -> setComponent(Component.SECOND, readInteger(token, 2));
      case "MS" -> readFraction(token, Component.MILLISECOND, 3, 3);
      case "US" -> readFraction(token, Component.MICROSECOND, 6, 6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        fractionDigitCount = field.charAt(2) - '0';
        readFraction(token, Component.MICROSECOND, fractionDigitCount, 6);
      }
      case "TZH" -> {
        if ("+- ".indexOf(peek()) >= 0) {
          offsetSign = text.charAt(index++) == '-' ? -1 : 1;
        } else {
          // A minus is a sign if it was skipped in addition to the template's separators.
          offsetSign = extraSkipCount > 0 && text.charAt(index - 1) == '-' ? -1 : 1;
        }
        setComponent(Component.OFFSET_HOUR, readInteger(token, 2));
      }
      case "TZM" -> {
        offsetSign = offsetSign == 0 ? 1 : offsetSign;
        setComponent(Component.OFFSET_MINUTE, readInteger(token, 2));
      }
      default -> throw SqlException.createUnsupported("parsing the template field " + field);
    }
  }

  /** Returns the year near 2020 that ends with {@code digits}. */
  private static long completeYear(long digits) {
    if (digits >= 70 && digits < 100) {
      return digits + 1900;
    }
    return digits + (digits < 520 ? 2000 : 1000);
  }

  private void readFraction(TemplateToken token, Component component, int width, int scale) {
    int start = index;
    long digits = readInteger(token, width);
    setComponent(component, digits);
    components.put(
        component, digits * ScaledLongs.getPowerOfTen(Math.max(0, scale - (index - start))));
  }

  /** Returns the index of the name that is next, in the form that {@code token} stands for. */
  private int readName(TemplateToken token, Stream<String> fullNames) {
    List<String> names =
        fullNames
            .map(name -> token.field().contains(".") ? name.replaceAll("[A-Z]", "$0.") : name)
            .map(name -> DateTimeTemplate.abbreviate(name, token.field()))
            .toList();
    for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
      String name = names.get(nameIndex);
      if (text.regionMatches(true, index, name, 0, name.length())) {
        index += name.length();
        return nameIndex;
      }
    }
    throw createInvalidValue(token);
  }

  /** Reads exactly {@code width} characters if another number follows, else all digits. */
  private long readInteger(TemplateToken token, int width) {
    int start = index;
    while (isSpace(peek())) {
      index++;
    }
    boolean hasFixedWidth = token.isPadded() && !token.isOrdinal() && isBeforeNumber();
    int end = hasFixedWidth ? Math.min(text.length(), index + width) : text.length();
    Matcher number = INTEGER.matcher(text).region(index, end);
    if (!number.lookingAt() || (hasFixedWidth && number.end() < index + width)) {
      index = start;
      throw createInvalidValue(token);
    }
    index = number.end();
    try {
      return Integer.parseInt(number.group(1));
    } catch (NumberFormatException _) {
      throw Timestamps.createOutOfRange(
          "value " + number.group(1) + " for " + token.text() + " is");
    }
  }

  private boolean isBeforeNumber() {
    if (tokenIndex + 1 == tokens.size()) {
      return false;
    }
    TemplateToken next = tokens.get(tokenIndex + 1);
    return next.isLiteral()
        ? next.text().charAt(0) >= '0' && next.text().charAt(0) <= '9'
        : !NON_NUMERIC_FIELD.matcher(next.field()).matches();
  }

  private SqlException createInvalidValue(TemplateToken token) {
    return createFormatError(
        "invalid value \"" + text.substring(index) + "\" for \"" + token.text() + "\"");
  }

  private static SqlException createFormatError(String message) {
    return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
  }

  private long getComponent(Component component) {
    return components.getOrDefault(component, 0L);
  }

  private void setComponent(Component component, long value) {
    if (getComponent(component) != 0 && getComponent(component) != value) {
      throw createFormatError(
          "conflicting values for \"" + tokens.get(tokenIndex).text() + "\" in \"" + text + "\"");
    }
    components.put(component, value);
  }

  private long computeDate() {
    boolean isBc = getComponent(Component.IS_BC) != 0;
    long signedYear = isBc ? -getComponent(Component.YEAR) : getComponent(Component.YEAR);
    int year = (int) (signedYear < 0 ? signedYear + 1 : signedYear);
    int month = getComponent(Component.MONTH) == 0 ? 1 : (int) getComponent(Component.MONTH);
    int day = getComponent(Component.DAY) == 0 ? 1 : (int) getComponent(Component.DAY);
    long dayOfYear = getComponent(Component.DAY_OF_YEAR);
    if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
      if (year == 0 && !isBc) {
        throw createFormatError("cannot calculate day of year without year information");
      }
      if (dayOfYear < 1 || dayOfYear > (Year.isLeap(year) ? 366 : 365)) {
        throw Timestamps.createOutOfRange("day " + dayOfYear + " of year " + year);
      }
      LocalDate date = LocalDate.ofYearDay(Year.isLeap(year) ? 2000 : 2001, (int) dayOfYear);
      month = month <= 1 ? date.getMonthValue() : month;
      day = day <= 1 ? date.getDayOfMonth() : day;
    }
    return Timestamps.createDate(year, month, day);
  }

  private long getTime() {
    long hour = getComponent(Component.HOUR);
    if (hasTwelveHours) {
      if (hour < 1 || hour > 12) {
        throw createFormatError("hour \"" + hour + "\" is invalid for the 12-hour clock");
      }
      hour = hour % 12 + 12 * getComponent(Component.IS_PM);
    }
    long second = getComponent(Component.SECOND);
    long fraction =
        1000 * getComponent(Component.MILLISECOND) + getComponent(Component.MICROSECOND);
    if (hour > 23 || second < 0 || second > 59 || fraction < 0 || fraction > 999_999) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
    return Timestamps.createTime(
        hour,
        getComponent(Component.MINUTE),
        second * Timestamps.MICROSECONDS_PER_SECOND + fraction);
  }

  /** Returns the microseconds by which the text's zone is ahead of UTC. */
  private long getOffset() {
    long hours = getComponent(Component.OFFSET_HOUR);
    long minutes = getComponent(Component.OFFSET_MINUTE);
    if (hours < 0 || hours > MAX_OFFSET_HOURS || minutes < 0 || minutes > 59) {
      throw Timestamps.createOutOfRange("time zone displacement of \"" + text + "\"");
    }
    return offsetSign * (hours * 60 + minutes) * Timestamps.MICROSECONDS_PER_MINUTE;
  }
}
