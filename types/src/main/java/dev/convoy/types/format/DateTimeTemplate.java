package dev.convoy.types.format;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A template of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
public final class DateTimeTemplate {
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
  private static final Pattern TIME_FIELD =
      Pattern.compile("(HH|MI|SS|MS|US|FF|TZ|OF|[AP]\\.?M).*");
  private static final int NAME_WIDTH = 9;

  private final List<TemplateToken> tokens;
  private final boolean isEmpty;
  private final boolean[] readsTime;
  // The last formatted date, and the text of each token and of the template for it.
  private long formattedDate = Long.MIN_VALUE;
  private final String[] tokenTexts;
  private @Nullable String dateText;

  public DateTimeTemplate(String template) {
    tokens = TemplateToken.splitTemplate(template);
    isEmpty = template.isEmpty();
    tokenTexts = tokens.stream().map(TemplateToken::text).toArray(String[]::new);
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
      TemplateToken token = tokens.get(i);
      if (readsTime[i] || (isNewDate && !token.field().isEmpty())) {
        tokenTexts[i] =
            switch (token.field()) {
              case "TZ" ->
                  zone == null
                      ? ""
                      : matchCase(TimeZones.getAbbreviation(zoneName, timestamp), token.text());
              case "TZH", "TZM", "OF" ->
                  formatOffset(
                      token, (int) ((local - timestamp) / Timestamps.MICROSECONDS_PER_SECOND));
              default ->
                  readsTime[i]
                      ? formatTimeField(token, Timestamps.getTime(local))
                      : formatDateField(token, local);
            };
      }
      hasTime |= readsTime[i];
      result.append(tokenTexts[i]);
    }
    String text = isEmpty ? null : result.toString();
    formattedDate = Timestamps.toDate(local);
    dateText = hasTime ? null : text;
    return text;
  }

  /** Raises 22007 for a field of the calendar, and 0A000 for an ISO or Julian one. */
  public @Nullable String formatInterval(Interval interval) {
    return isEmpty
        ? null
        : tokens.stream()
            .map(token -> token.isLiteral() ? token.text() : formatIntervalField(token, interval))
            .collect(Collectors.joining());
  }

  public long parseDate(String text) {
    return new TemplateReader(tokens, text).getDate();
  }

  /** Returns a timestamptz. {@code zone} applies if {@code text} has no offset. */
  public long parseInstant(String text, ZoneId zone) {
    return new TemplateReader(tokens, text).getInstant(zone);
  }

  private static String formatIntervalField(TemplateToken token, Interval interval) {
    int years = interval.months() / 12;
    int months = interval.months() % 12;
    long dayCount = interval.months() * 30L + interval.days();
    return switch (token.field()) {
      case "YYYY", "YYY", "YY", "Y", "Y,YYY" -> formatYear(token, years);
      case "CC" -> formatNumber(token, years / 100, 2);
      case "Q" -> months == 0 ? "" : formatNumber(token, (months - 1) / 3 + 1, 1);
      case "MM" -> formatNumber(token, months, 2);
      case "RM" -> {
        int month = months != 0 ? Math.floorMod(months, 13) : years > 0 ? 12 : 1;
        yield interval.months() == 0 ? "" : formatName(token, ROMAN_MONTHS.get(month - 1), 4);
      }
      case "DDD" -> formatWithinWidth(token, dayCount, 3);
      case "DD" -> formatWithinWidth(token, interval.days(), 2);
      case "WW" -> formatWithinWidth(token, (dayCount - 1) / 7 + 1, 2);
      case "W" -> formatNumber(token, (interval.days() - 1L) / 7 + 1, 1);
      case "IYYY", "IYY", "IY", "I", "IW", "IDDD", "J" ->
          throw SqlException.createUnsupported(
              "the template field " + token.text() + " of an interval");
      default -> formatTimeField(token, interval.microseconds());
    };
  }

  private static String formatDateField(TemplateToken token, long local) {
    LocalDate date = Timestamps.toLocalDate(local);
    String field = token.field();
    long year = Math.abs(TimeField.YEAR.extractInteger(local));
    return switch (field) {
      case "YYYY", "YYY", "YY", "Y", "Y,YYY" -> formatYear(token, year);
      case "IYYY", "IYY", "IY", "I" ->
          formatYear(token, Math.abs(TimeField.ISOYEAR.extractInteger(local)));
      case "BC", "AD" -> matchCase(date.getYear() > 0 ? "AD" : "BC", token.text());
      case "B.C.", "A.D." -> matchCase(date.getYear() > 0 ? "A.D." : "B.C.", token.text());
      case "CC" -> formatNumber(token, TimeField.CENTURY.extractInteger(local), 2);
      case "Q" -> formatNumber(token, TimeField.QUARTER.extractInteger(local), 1);
      case "MM" -> formatNumber(token, date.getMonthValue(), 2);
      case "MONTH", "MON" ->
          formatName(
              token,
              abbreviate(date.getMonth().name(), field),
              field.equals("MON") ? 0 : getNameWidth(token));
      case "RM" -> formatName(token, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
      case "DAY", "DY" ->
          formatName(
              token,
              abbreviate(date.getDayOfWeek().name(), field),
              field.equals("DY") ? 0 : getNameWidth(token));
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

  private static String formatTimeField(TemplateToken token, long time) {
    long seconds = time / Timestamps.MICROSECONDS_PER_SECOND;
    long hours = seconds / 3600;
    return switch (token.field()) {
      case "FX" -> "";
      case "HH24" -> formatNumber(token, hours, 2);
      case "HH", "HH12" ->
          formatWithinWidth(token, hours % 12 == 0 ? 12 : hours % 12, hours < 0 ? 3 : 2);
      case "MI" -> formatNumber(token, seconds / 60 % 60, 2);
      case "SS" -> formatNumber(token, seconds % 60, 2);
      case "SSSS", "SSSSS" -> formatNumber(token, seconds, 1);
      case "MS" -> formatFraction(token, time, 3);
      case "US" -> formatFraction(token, time, 6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          formatFraction(token, time, token.field().charAt(2) - '0');
      case "AM", "PM", "A.M.", "P.M." ->
          matchCase((hours % 24 < 12 ? "A" : "P") + token.field().substring(1), token.text());
      default ->
          throw new SqlException(
              SqlState.INVALID_DATETIME_FORMAT,
              "template field " + token.text() + " is invalid for an interval");
    };
  }

  private static String formatOffset(TemplateToken token, int offsetSeconds) {
    String field = token.field();
    String hours =
        (offsetSeconds < 0 ? "-" : "+")
            + padWithZeros(
                Math.abs(offsetSeconds) / 3600, field.equals("OF") && !token.isPadded() ? 1 : 2);
    String minutes = padWithZeros(Math.abs(offsetSeconds) / 60 % 60, 2);
    if (field.equals("TZM")) {
      return minutes;
    }
    return field.equals("OF") && offsetSeconds % 3600 != 0 ? hours + ":" + minutes : hours;
  }

  private static String formatYear(TemplateToken token, long year) {
    int width = token.field().length();
    return switch (token.field()) {
      case "Y,YYY" -> appendOrdinal(token, year / 1000 + "," + padWithZeros(year % 1000, 3), year);
      case "YYYY", "IYYY" -> formatNumber(token, year, width);
      default ->
          formatWithinWidth(
              token,
              year % ScaledLongs.getPowerOfTen(width),
              year < 0 && width > 1 ? width + 1 : width);
    };
  }

  private static String formatFraction(TemplateToken token, long time, int digitCount) {
    long digits =
        time % Timestamps.MICROSECONDS_PER_SECOND / ScaledLongs.getPowerOfTen(6 - digitCount);
    return appendOrdinal(token, padWithZeros(digits, digitCount), digits);
  }

  /** A sign is written in addition to {@code digitCount} digits. */
  private static String formatNumber(TemplateToken token, long value, int digitCount) {
    return formatWithinWidth(token, value, value < 0 ? digitCount + 1 : digitCount);
  }

  private static String formatWithinWidth(TemplateToken token, long value, int width) {
    return appendOrdinal(token, padWithZeros(value, token.isPadded() ? width : 1), value);
  }

  private static String appendOrdinal(TemplateToken token, String digits, long value) {
    return token.isOrdinal() ? digits + matchCase(getOrdinalSuffix(value), token.suffix()) : digits;
  }

  /** A translated name, which in locale C is the English one, is not padded. */
  private static int getNameWidth(TemplateToken token) {
    return token.prefix().equals("TM") ? 0 : NAME_WIDTH;
  }

  static String getOrdinalSuffix(long value) {
    int lastDigit = (int) Math.abs(value % 10);
    return Math.abs(value % 100) / 10 == 1 || lastDigit > 3
        ? "TH"
        : List.of("TH", "ST", "ND", "RD").get(lastDigit);
  }

  private static String padWithZeros(long value, int width) {
    String digits = Long.toString(Math.abs(value));
    String sign = value < 0 ? "-" : "";
    return sign + "0".repeat(Math.max(0, width - sign.length() - digits.length())) + digits;
  }

  static String abbreviate(String name, String field) {
    return field.equals("MON") || field.equals("DY") ? name.substring(0, 3) : name;
  }

  private static String formatName(TemplateToken token, String name, int width) {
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
