package dev.convoy.cli.transfer.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites dates and timestamps so that the server need not guess the order of their fields, and
 * refuses every spelling for which it would.
 */
public final class DateNormalizer {
  public enum DateOrder {
    DMY,
    MDY
  }

  /** A date without an ambiguous field, and the text after it: a time, a zone or an era. */
  public record DateTime(String date, String suffix) {
    @Override
    public String toString() {
      return date + suffix;
    }
  }

  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\s+)?";
  private static final String SEPARATOR = "[-/.,\\s]+";
  private static final String SUFFIX = "(?<suffix>(?:[\\s,TZ+-].*)?)";

  private static final Pattern UNAMBIGUOUS_DATE =
      Pattern.compile(
          WEEKDAY
              + "(?<date>\\d{4,}%1$s(?:\\d\\d?|[a-z]{3,9})%1$s\\d\\d?|\\d{8}|(?:\\d\\d?%1$s[a-z]{3,9}|[a-z]{3,9}%1$s\\d\\d?)%1$s\\d{4,}|[+-]?infinity|epoch)"
                  .formatted(SEPARATOR)
              + SUFFIX,
          Pattern.CASE_INSENSITIVE);
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile(
          WEEKDAY
              + "(?<first>\\d\\d?)(?<separator>[./-]\\s?|\\s)(?<second>\\d\\d?)\\k<separator>(?<year>\\d{4}|\\d\\d)"
              + SUFFIX,
          Pattern.CASE_INSENSITIVE);

  private DateNormalizer() {}

  /** Returns whether {@code value} has the form of 01/02/2026. Three plain numbers do not count. */
  public static boolean isYearLastDate(String value) {
    Matcher matcher = YEAR_LAST_DATE.matcher(value);
    return matcher.matches() && !matcher.group("separator").isBlank();
  }

  /**
   * Returns false if {@code order} would give {@code value} a month above 12. A date with dots has
   * an order of its own, and so says nothing about the others.
   */
  public static boolean canRead(String value, DateOrder order) {
    Matcher matcher = YEAR_LAST_DATE.matcher(value);
    return !matcher.matches()
        || matcher.group("separator").startsWith(".")
        || Integer.parseInt(matcher.group(order == DateOrder.MDY ? "first" : "second")) <= 12;
  }

  /** With dots and without an {@code order}, the day comes first. */
  public static DateTime normalizeDate(String value, @Nullable DateOrder order) {
    Matcher matcher = UNAMBIGUOUS_DATE.matcher(value);
    if (matcher.matches()) {
      return new DateTime(matcher.group("date"), matcher.group("suffix"));
    }
    if (!matcher.usePattern(YEAR_LAST_DATE).matches()) {
      throw new IllegalArgumentException(
          "not a date with a year of four digits; write it as YYYY-MM-DD");
    }
    if (matcher.group("year").length() == 2) {
      throw new IllegalArgumentException("the year has two digits; write it with four");
    }
    if (order == null && !matcher.group("separator").startsWith(".")) {
      throw new AmbiguousValueException(
          "the order of day and month is unclear; use --date-order dmy or --date-order mdy");
    }
    boolean isMonthFirst = order == DateOrder.MDY;
    return new DateTime(
        String.join(
            "-",
            matcher.group("year"),
            matcher.group(isMonthFirst ? "first" : "second"),
            matcher.group(isMonthFirst ? "second" : "first")),
        matcher.group("suffix").replaceFirst("^,\\s*", " "));
  }
}
