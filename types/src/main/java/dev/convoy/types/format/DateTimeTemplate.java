package dev.convoy.types.format;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A template of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
public final class DateTimeTemplate {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<fill>FM|fm)?(?:TM)?(?<field>(?i:HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|Y,YYY|IYYY|IYY|IY|IW|IDDD|ID|I|YYYY|YYY|YY|Y|MM|DDD|DD|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|[AP]M|[AP]\\.M\\.|BC|AD)"
              + "|MONTH|[Mm]onth|MON|[Mm]on|DAY|[Dd]ay|DY|[Dd]y|[Dd])(?<ordinal>TH|th)?|FX|FM|\"(?<quoted>[^\"]*)\"?|\\\\(?<escaped>\")|(?<other>(?s:.))");
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
  private static final Pattern NUMBER = Pattern.compile("\\s*(\\d{1,9})");
  private static final Pattern TIME_FIELD =
      Pattern.compile("(HH|MI|SS|MS|US|FF|TZ|OF|[AP]\\.?M).*");
  private static final int NAME_WIDTH = 9;

  /**
   * A field, or literal text if {@code field} is empty. {@code text} is spelled as in the template.
   */
  private record Token(String field, String text, boolean isPadded, String ordinal) {}

  private final List<Token> tokens = new ArrayList<>();
  private final boolean[] readsTime;
  // The last formatted date, and the text of each token and of the template for it.
  private long formattedDate = Long.MIN_VALUE;
  private final String[] tokenTexts;
  private @Nullable String dateText;

  public DateTimeTemplate(String template) {
    Matcher token = TOKEN.matcher(template);
    while (token.find()) {
      String field = token.group("field");
      if (field != null) {
        tokens.add(
            new Token(
                field.toUpperCase(Locale.ROOT),
                field,
                token.group("fill") == null,
                Objects.requireNonNullElse(token.group("ordinal"), "")));
      } else {
        Stream.of("quoted", "escaped", "other")
            .map(token::group)
            .filter(Objects::nonNull)
            .forEach(text -> tokens.add(new Token("", text, false, "")));
      }
    }
    tokenTexts = tokens.stream().map(Token::text).toArray(String[]::new);
    readsTime = new boolean[tokens.size()];
    for (int i = 0; i < readsTime.length; i++) {
      readsTime[i] = TIME_FIELD.matcher(tokens.get(i).field()).matches();
    }
  }

  /** Formats a timestamp, or a timestamptz if {@code zone} is given. Infinity gives NULL. */
  public @Nullable String formatTimestamp(long timestamp, @Nullable ZoneId zone, String zoneName) {
    if (Timestamps.isInfinite(timestamp)) {
      return null;
    }
    long local = zone == null ? timestamp : Timestamps.toLocal(timestamp, zone);
    boolean isNewDate = Timestamps.toDate(local) != formattedDate;
    if (!isNewDate && dateText != null) {
      return dateText;
    }
    StringBuilder result = new StringBuilder();
    boolean hasTime = false;
    for (int i = 0; i < tokenTexts.length; i++) {
      Token token = tokens.get(i);
      if (readsTime[i] || (isNewDate && !token.field().isEmpty())) {
        tokenTexts[i] =
            switch (token.field()) {
              case "TZ" ->
                  zone == null
                      ? ""
                      : matchCase(TimeZones.getAbbreviation(zoneName, timestamp), token.text());
              case "TZH", "TZM", "OF" ->
                  formatOffset(
                      token.field(),
                      (int) ((local - timestamp) / Timestamps.MICROSECONDS_PER_SECOND));
              default ->
                  readsTime[i]
                      ? formatTimeField(token, Timestamps.getTime(local))
                      : formatDateField(token, local);
            };
      }
      hasTime |= readsTime[i];
      result.append(tokenTexts[i]);
    }
    String text = tokens.isEmpty() ? null : result.toString();
    formattedDate = Timestamps.toDate(local);
    dateText = hasTime ? null : text;
    return text;
  }

  public @Nullable String formatInterval(Interval interval) {
    return formatTokens(
        token ->
            switch (token.field()) {
              case "YYYY", "YYY", "YY", "Y" ->
                  formatNumber(token, interval.months() / 12, token.field().length());
              case "MM" -> formatNumber(token, interval.months() % 12, 2);
              case "DD" -> formatNumber(token, interval.days(), interval.days() < 0 ? 1 : 2);
              default -> formatTimeField(token, interval.microseconds());
            });
  }

  /** Returns a timestamptz if {@code zone} is given, else the local timestamp. */
  public long parse(String text, @Nullable ZoneId zone) {
    Map<String, Integer> fields = new HashMap<>();
    int index = 0;
    for (int i = 0; i < tokens.size() && index < text.length(); i++) {
      Token token = tokens.get(i);
      if (token.field().isEmpty()) {
        boolean isSeparator = token.text().chars().noneMatch(Character::isLetterOrDigit);
        boolean isOffsetSign =
            i + 1 < tokens.size()
                && tokens.get(i + 1).field().equals("TZH")
                && text.charAt(index) == '-';
        index +=
            isSeparator && (isOffsetSign || Character.isLetterOrDigit(text.charAt(index)))
                ? 0
                : token.text().length();
      } else {
        boolean isFixedWidth =
            token.isPadded() && i + 1 < tokens.size() && !tokens.get(i + 1).field().isEmpty();
        index = parseField(token, text, index, isFixedWidth, fields) + token.ordinal().length();
      }
    }
    int year = fields.getOrDefault("YYYY", 0);
    long date =
        fields.containsKey("DDD")
            ? getDateOfDay(year, fields.get("DDD"))
            : Timestamps.createDate(
                year, fields.getOrDefault("MM", 1), fields.getOrDefault("DD", 1));
    int hour =
        fields.getOrDefault(
            "HH24", fields.getOrDefault("HH", 0) % 12 + fields.getOrDefault("AM", 0) * 12);
    long local =
        Timestamps.fromDate(date)
            + Timestamps.createTime(
                hour,
                fields.getOrDefault("MI", 0),
                fields.getOrDefault("SS", 0) * Timestamps.MICROSECONDS_PER_SECOND
                    + fields.getOrDefault("US", 0));
    if (zone == null) {
      return local;
    }
    return fields.containsKey("TZH")
        ? local
            - fields.getOrDefault("SIGN", 1)
                * (fields.get("TZH") * 60L + fields.getOrDefault("TZM", 0))
                * Timestamps.MICROSECONDS_PER_MINUTE
        : Timestamps.toInstant(local, zone);
  }

  private static long getDateOfDay(int year, int dayOfYear) {
    long date = Timestamps.createDate(year, 1, 1) + dayOfYear - 1;
    if (dayOfYear < 1 || date > Timestamps.createDate(year, 12, 31)) {
      throw Timestamps.createOutOfRange("day " + dayOfYear + " of year " + year);
    }
    return date;
  }

  private static int parseField(
      Token token, String text, int start, boolean isFixedWidth, Map<String, Integer> fields) {
    String field = token.field();
    int index = start;
    while (index < text.length() && text.charAt(index) == ' ') {
      index++;
    }
    List<String> names =
        switch (field) {
          case "MONTH", "MON" ->
              Arrays.stream(Month.values()).map(month -> abbreviate(month.name(), field)).toList();
          case "DAY", "DY" ->
              Arrays.stream(DayOfWeek.values()).map(day -> abbreviate(day.name(), field)).toList();
          case "AM", "PM" -> List.of("AM", "PM");
          default -> List.of();
        };
    for (int i = 0; i < names.size(); i++) {
      if (text.regionMatches(true, index, names.get(i), 0, names.get(i).length())) {
        if (field.startsWith("MON")) {
          fields.put("MM", i + 1);
        }
        if (field.endsWith("M")) {
          fields.put("AM", i);
        }
        return index + names.get(i).length();
      }
    }
    if (field.equals("TZH") && (text.startsWith("-", index) || text.startsWith("+", index))) {
      fields.put("SIGN", text.charAt(index++) == '-' ? -1 : 1);
    }
    int width =
        switch (field) {
          case "YYYY" -> 4;
          case "DDD", "MS" -> 3;
          case "US" -> 6;
          default -> 2;
        };
    Matcher number =
        NUMBER
            .matcher(text)
            .region(index, isFixedWidth ? Math.min(text.length(), index + width) : text.length());
    if (!names.isEmpty() || !number.lookingAt()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid value \"" + text.substring(index) + "\" for \"" + token.text() + "\"");
    }
    int value = Integer.parseInt(number.group(1));
    switch (field) {
      case "YYYY", "MM", "DD", "DDD", "HH24", "MI", "SS", "TZH", "TZM" -> fields.put(field, value);
      case "YY" -> fields.put("YYYY", value >= 100 ? value : value + (value < 70 ? 2000 : 1900));
      case "MS", "US" ->
          fields.put("US", new BigDecimal("0." + number.group(1)).movePointRight(6).intValue());
      case "HH", "HH12" -> {
        if (value < 1 || value > 12) {
          throw new SqlException(
              SqlState.INVALID_DATETIME_FORMAT,
              "hour \"" + value + "\" is invalid for the 12-hour clock");
        }
        fields.put("HH", value);
      }
      default -> throw SqlException.createUnsupported("parsing the template field " + field);
    }
    return number.end();
  }

  private @Nullable String formatTokens(Function<Token, String> formatter) {
    return tokens.isEmpty()
        ? null
        : tokens.stream()
            .map(token -> token.field().isEmpty() ? token.text() : formatter.apply(token))
            .collect(Collectors.joining());
  }

  private static String formatDateField(Token token, long local) {
    LocalDate date = Timestamps.toLocalDate(local);
    String field = token.field();
    long year = Math.abs(TimeField.YEAR.extractInteger(local));
    return switch (field) {
      case "YYYY", "YYY", "YY", "Y" -> formatYear(token, year);
      case "IYYY", "IYY", "IY", "I" ->
          formatYear(token, Math.abs(TimeField.ISOYEAR.extractInteger(local)));
      case "Y,YYY" -> String.format(Locale.ROOT, "%d,%03d", year / 1000, year % 1000);
      case "BC", "AD" -> matchCase(date.getYear() > 0 ? "AD" : "BC", token.text());
      case "CC" -> formatNumber(token, TimeField.CENTURY.extractInteger(local), 2);
      case "Q" -> formatNumber(token, TimeField.QUARTER.extractInteger(local), 1);
      case "MM" -> formatNumber(token, date.getMonthValue(), 2);
      case "MONTH", "MON" ->
          formatName(
              token,
              abbreviate(date.getMonth().name(), field),
              field.equals("MON") ? 0 : NAME_WIDTH);
      case "RM" -> formatName(token, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
      case "DAY", "DY" ->
          formatName(
              token,
              abbreviate(date.getDayOfWeek().name(), field),
              field.equals("DY") ? 0 : NAME_WIDTH);
      case "DDD" -> formatNumber(token, date.getDayOfYear(), 3);
      case "IDDD" ->
          formatNumber(
              token,
              (TimeField.WEEK.extractInteger(local) - 1) * 7 + date.getDayOfWeek().getValue(),
              3);
      case "DD" -> formatNumber(token, date.getDayOfMonth(), 2);
      case "D" -> formatNumber(token, TimeField.DOW.extractInteger(local) + 1, 1);
      case "ID" -> formatNumber(token, date.getDayOfWeek().getValue(), 1);
      case "W" -> formatNumber(token, (date.getDayOfMonth() + 6) / 7, 1);
      case "WW" -> formatNumber(token, (date.getDayOfYear() + 6) / 7, 2);
      case "IW" -> formatNumber(token, TimeField.WEEK.extractInteger(local), 2);
      case "J" -> formatNumber(token, date.toEpochDay() + Timestamps.EPOCH_JULIAN_DAY, 1);
      default -> formatTimeField(token, Timestamps.getTime(local));
    };
  }

  private static String formatTimeField(Token token, long time) {
    long seconds = time / Timestamps.MICROSECONDS_PER_SECOND;
    long hours = seconds / 3600;
    return switch (token.field()) {
      case "HH24" -> formatNumber(token, hours, 2);
      case "HH", "HH12" -> formatNumber(token, hours % 12 == 0 ? 12 : hours % 12, 2);
      case "MI" -> formatNumber(token, seconds / 60 % 60, 2);
      case "SS" -> formatNumber(token, seconds % 60, 2);
      case "SSSS", "SSSSS" -> formatNumber(token, seconds, 1);
      case "MS" -> formatFraction(time, 3);
      case "US" -> formatFraction(time, 6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          formatFraction(time, token.field().charAt(2) - '0');
      case "AM", "PM", "A.M.", "P.M." ->
          matchCase((hours % 24 < 12 ? "A" : "P") + token.field().substring(1), token.text());
      default ->
          throw new SqlException(
              SqlState.INVALID_DATETIME_FORMAT,
              "template field " + token.text() + " is invalid for an interval");
    };
  }

  private static String formatOffset(String field, int offsetSeconds) {
    String hours =
        (offsetSeconds < 0 ? "-" : "+") + padWithZeros(Math.abs(offsetSeconds) / 3600, 2);
    String minutes = padWithZeros(Math.abs(offsetSeconds) / 60 % 60, 2);
    if (field.equals("TZM")) {
      return minutes;
    }
    return field.equals("OF") && offsetSeconds % 3600 != 0 ? hours + ":" + minutes : hours;
  }

  private static String formatYear(Token token, long year) {
    int width = token.field().length();
    return formatNumber(token, width == 4 ? year : year % ScaledLongs.getPowerOfTen(width), width);
  }

  private static String formatFraction(long time, int digitCount) {
    return padWithZeros(
        time % Timestamps.MICROSECONDS_PER_SECOND / ScaledLongs.getPowerOfTen(6 - digitCount),
        digitCount);
  }

  private static String formatNumber(Token token, long value, int width) {
    String digits = padWithZeros(value, token.isPadded() ? width : 1);
    return token.ordinal().isEmpty()
        ? digits
        : digits + matchCase(getOrdinalSuffix(value), token.ordinal());
  }

  static String getOrdinalSuffix(long value) {
    int lastDigit = (int) Math.abs(value % 10);
    return Math.abs(value % 100) / 10 == 1 || lastDigit > 3
        ? "TH"
        : List.of("TH", "ST", "ND", "RD").get(lastDigit);
  }

  private static String padWithZeros(long value, int width) {
    String digits = Long.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  private static String abbreviate(String name, String field) {
    return field.equals("MON") || field.equals("DY") ? name.substring(0, 3) : name;
  }

  private static String formatName(Token token, String name, int width) {
    return matchCase(name, token.text())
        + " ".repeat(token.isPadded() ? Math.max(0, width - name.length()) : 0);
  }

  /** Gives an upper-case {@code name} the capitalization of {@code example}. */
  private static String matchCase(String name, String example) {
    if (Character.isLowerCase(example.charAt(0))) {
      return name.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(example.charAt(1))
        ? name.charAt(0) + name.substring(1).toLowerCase(Locale.ROOT)
        : name;
  }
}
