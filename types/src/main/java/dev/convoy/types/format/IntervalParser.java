package dev.convoy.types.format;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses intervals in PostgreSQL's style, and in the SQL and ISO 8601 styles. */
public final class IntervalParser {
  private static final String NUMBER = "(?:\\d++(?:\\.\\d*+)?|\\.\\d++)";
  private static final Pattern PART =
      Pattern.compile(
          "\\G[\\s,]*+(?:(?<sign>[+-])\\s*+(?=\\d))?"
              + "(?:(?<clock>\\d++:\\d++(?::\\d++)?(?:\\.\\d*+)?)|(?<years>\\d++)-(?<months>\\d++)"
              + ("|(?<count>" + NUMBER + ")(?:\\s*+(?<!\\.)(?<unit>[a-z]++))?)")
              // Only a short unit may be followed by a number without a space, as in 1h30m.
              + "(?:(?=[\\s,]|$)|(?<=[\\d\\s](?:[dhmsy]|mon|dec))(?=\\d))");
  private static final Pattern ISO_PART =
      Pattern.compile("\\G(?<time>T?)(?<count>-?" + NUMBER + ")(?<unit>[YMWDHS])");
  private static final Pattern ISO_FIELDS =
      Pattern.compile("(\\d{4})(-?)(\\d\\d)\\2(\\d\\d)T(\\d\\d)(:?)(\\d\\d)\\6(\\d\\d)");
  private static final Set<TimeField> SECOND_UNITS =
      EnumSet.range(TimeField.MICROSECOND, TimeField.SECOND);
  private static final int MAX_LENGTH = 256;

  private final boolean isIso;
  private final Set<TimeField> usedUnits = EnumSet.noneOf(TimeField.class);
  private Interval total = Intervals.ZERO;
  private boolean isRounded;

  private IntervalParser(boolean isIso) {
    this.isIso = isIso;
  }

  static Interval parse(String text) {
    return runParser(text).total;
  }

  /** Returns whether {@code text} is valid, but loses a fraction of a month or microsecond. */
  public static boolean needsRounding(String text) {
    try {
      return runParser(text).isRounded;
    } catch (SqlException _) {
      return false;
    }
  }

  private static IntervalParser runParser(String text) {
    IntervalParser parser = new IntervalParser(text.startsWith("P"));
    boolean isValid;
    try {
      isValid =
          text.length() <= MAX_LENGTH
              && (parser.isIso
                  ? parser.addIsoParts(text.substring(1))
                  : parser.addParts(text.strip().toLowerCase(Locale.ROOT)));
    } catch (ArithmeticException | NumberFormatException | SqlException e) {
      throw new SqlException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: \"" + text + "\"",
          e);
    }
    if (!isValid) {
      throw TextFormat.createSyntaxError(SqlType.INTERVAL, text);
    }
    return parser;
  }

  /** Reads from the right, because the unit of a bare number depends on what follows it. */
  private boolean addParts(String input) {
    boolean isPast = input.endsWith(" ago");
    String text =
        input
            .substring(input.startsWith("@") ? 1 : 0, input.length() - (isPast ? 4 : 0))
            .replaceFirst("[\\s,]+$", "");
    List<MatchResult> parts = PART.matcher(text).results().toList();
    if (parts.isEmpty() || parts.getLast().end() < text.length()) {
      return false;
    }
    TimeField defaultUnit = isPast ? null : TimeField.SECOND;
    for (MatchResult part : parts.reversed()) {
      String sign = Objects.requireNonNullElse(part.group("sign"), "");
      boolean isValid;
      if (part.group("clock") != null) {
        isValid = addClock(sign, part.group("clock"));
        defaultUnit = TimeField.DAY;
      } else if (part.group("years") != null) {
        isValid = addYearsAndMonths(sign, part.group("years"), part.group("months"));
        defaultUnit = TimeField.MONTH;
      } else {
        TimeField unit =
            part.group("unit") == null ? defaultUnit : TimeField.findField(part.group("unit"));
        if (unit == null || !unit.isUnit() || unit == TimeField.QUARTER) {
          return false;
        }
        isValid = addCount(unit, sign + part.group("count"));
        defaultUnit = unit == TimeField.HOUR ? TimeField.DAY : unit;
      }
      if (!isValid) {
        return false;
      }
    }
    total = isPast ? Intervals.negate(total) : total;
    return true;
  }

  private boolean addClock(String sign, String clock) {
    List<String> fields = DateTimeParser.splitClock(clock);
    long time =
        Math.addExact(
            Math.multiplyExact(
                Long.parseLong(sign + fields.get(0)), Timestamps.MICROSECONDS_PER_HOUR),
            (sign.equals("-") ? -1 : 1)
                * Timestamps.createTime(
                    0,
                    Integer.parseInt(fields.get(1)),
                    DateTimeParser.parseSeconds(fields.get(2))));
    // PostgreSQL discards the time of a fraction of days or months that follows a clock.
    boolean isValid =
        total.microseconds() == 0 && useUnits(EnumSet.range(TimeField.MICROSECOND, TimeField.HOUR));
    total = Intervals.add(total, new Interval(0, 0, time));
    return isValid;
  }

  private boolean addYearsAndMonths(String sign, String years, String months) {
    if (Integer.parseInt(months) > 11) {
      throw Timestamps.createOutOfRange("interval");
    }
    addUnits(TimeField.YEAR, sign + years);
    return addCount(TimeField.MONTH, sign + months);
  }

  private boolean addCount(TimeField unit, String count) {
    addUnits(unit, count);
    boolean hasFractionalSeconds =
        unit == TimeField.SECOND && new BigDecimal(count).stripTrailingZeros().scale() > 0;
    return useUnits(hasFractionalSeconds ? SECOND_UNITS : EnumSet.of(unit));
  }

  /** Returns false if one of {@code units} has occurred before. */
  private boolean useUnits(Set<TimeField> units) {
    return Collections.disjoint(usedUnits, units) && usedUnits.addAll(units);
  }

  private boolean addIsoParts(String input) {
    Matcher fields = ISO_FIELDS.matcher(input);
    String text = fields.matches() ? fields.replaceFirst("$1Y$3M$4DT$5H$7M$8S") : input;
    Matcher part = ISO_PART.matcher(text);
    boolean isTime = false;
    int end = 0;
    while (part.find()) {
      end = part.end();
      boolean startsTime = !part.group("time").isEmpty();
      String name = part.group("unit");
      if ((isTime && startsTime) || !(isTime || startsTime ? "HMS" : "YMWD").contains(name)) {
        return false;
      }
      isTime |= startsTime;
      addUnits(
          name.equals("M") && !isTime ? TimeField.MONTH : requireNonNull(TimeField.findField(name)),
          part.group("count"));
    }
    return !text.isEmpty() && text.substring(end).matches("T?");
  }

  /**
   * A fraction of a year rounds to months; other fractions cascade to the smaller fields. They are
   * doubles, as in PostgreSQL, which decides the last microsecond.
   */
  private void addUnits(TimeField unit, String countText) {
    BigDecimal count = new BigDecimal(countText);
    long whole = count.toBigInteger().longValueExact();
    double fraction =
        isIso ? count.doubleValue() - whole : count.remainder(BigDecimal.ONE).doubleValue();
    Interval length = unit.getLength();
    boolean isYears = length.months() > 1;
    if (count.scale() > 0) {
      long dayCount = (long) length.months() * Intervals.DAYS_PER_MONTH + length.days();
      long factor =
          isYears
              ? length.months()
              : dayCount * Interval.MICROSECONDS_PER_DAY + length.microseconds();
      isRounded |= count.multiply(BigDecimal.valueOf(factor)).stripTrailingZeros().scale() > 0;
    }
    double days =
        isYears ? 0 : fraction * (length.months() * Intervals.DAYS_PER_MONTH + length.days());
    double microseconds =
        fraction * length.microseconds() + (days - (long) days) * Interval.MICROSECONDS_PER_DAY;
    long roundedMicroseconds = (long) microseconds + (long) Math.rint(microseconds % 1);
    total =
        Intervals.add(
            total,
            Intervals.create(
                Math.multiplyExact(whole, length.months())
                    + (isYears ? (long) Math.rint(fraction * length.months()) : 0),
                Math.multiplyExact(whole, length.days()) + (long) days,
                Math.addExact(
                    Math.multiplyExact(whole, length.microseconds()), roundedMicroseconds)));
  }
}
