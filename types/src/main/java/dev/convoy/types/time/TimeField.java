package dev.convoy.types.time;

import dev.convoy.types.Interval;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of {@code extract}, {@code date_trunc} and interval literals. */
public enum TimeField {
  MICROSECOND(0, 0, 1, "microsecond microseconds microsecon us usec usecs usecond useconds"),
  MILLISECOND(0, 0, 1000, "millisecond milliseconds millisecon ms msec msecs msecond mseconds"),
  SECOND(0, 0, Timestamps.MICROSECONDS_PER_SECOND, "second seconds s sec secs"),
  MINUTE(0, 0, Timestamps.MICROSECONDS_PER_MINUTE, "minute minutes m min mins"),
  HOUR(0, 0, Timestamps.MICROSECONDS_PER_HOUR, "hour hours h hr hrs"),
  DAY(0, 1, 0, "day days d"),
  WEEK(0, 7, 0, "week weeks w"),
  MONTH(1, 0, 0, "month months mon mons"),
  QUARTER(3, 0, 0, "quarter qtr"),
  YEAR(12, 0, 0, "year years y yr yrs"),
  DECADE(120, 0, 0, "decade decades dec decs"),
  CENTURY(1200, 0, 0, "century centuries c cent"),
  MILLENNIUM(12_000, 0, 0, "millennium millennia mil mils"),
  DOW(0, 0, 0, "dow"),
  ISODOW(0, 0, 0, "isodow"),
  DOY(0, 0, 0, "doy"),
  ISOYEAR(0, 0, 0, "isoyear"),
  EPOCH(0, 0, 0, "epoch"),
  JULIAN(0, 0, 0, "julian"),
  TIMEZONE(0, 0, 0, "timezone"),
  TIMEZONE_HOUR(0, 0, 0, "timezone_hour"),
  TIMEZONE_MINUTE(0, 0, 0, "timezone_minute");

  private static final Map<String, TimeField> BY_NAME = new HashMap<>();

  static {
    for (TimeField field : values()) {
      for (String name : field.names.split(" ", -1)) {
        BY_NAME.put(name, field);
      }
    }
  }

  private final int months;
  private final int days;
  private final long microseconds;
  private final String names;

  TimeField(int months, int days, long microseconds, String names) {
    this.months = months;
    this.days = days;
    this.microseconds = microseconds;
    this.names = names;
  }

  public static @Nullable TimeField findField(String name) {
    return BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the length of the unit; zero for a field that is not a unit. */
  public Interval getLength() {
    return new Interval(months, days, microseconds);
  }

  public boolean isUnit() {
    return compareTo(MILLENNIUM) <= 0;
  }

  /** Returns whether the unit is shorter than a day. */
  public boolean isTimeOfDay() {
    return microseconds != 0;
  }

  /** Returns whether {@link #extractInteger} supports the field. */
  public boolean isInteger() {
    return this != MILLISECOND && this != SECOND && compareTo(ISOYEAR) <= 0;
  }

  /** Returns the field of a finite local timestamp. */
  public long extractInteger(long timestamp) {
    return switch (this) {
      case MICROSECOND -> Timestamps.getTime(timestamp) % Timestamps.MICROSECONDS_PER_MINUTE;
      case MINUTE -> Timestamps.getTime(timestamp) / microseconds % 60;
      case HOUR -> Timestamps.getTime(timestamp) / microseconds;
      default -> extractFromDate(Timestamps.toLocalDate(timestamp));
    };
  }

  /** Returns an integer field that is no time of day. */
  public long extractFromDate(LocalDate date) {
    return switch (this) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> skipZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY, MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), months / 12));
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw new IllegalStateException(this + " is not an integer field");
    };
  }

  /** Truncates a local timestamp to this unit. */
  public long truncate(long timestamp) {
    if (Timestamps.isInfinite(timestamp)) {
      return timestamp;
    }
    if (isTimeOfDay()) {
      return timestamp - Math.floorMod(timestamp, microseconds);
    }
    long day = Timestamps.toDate(timestamp);
    if (days != 0) {
      // Day -3, 1969-12-29, is a Monday.
      return Timestamps.fromDate(day - Math.floorMod(day + 3, days));
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    int monthIndex = date.getYear() * 12 + date.getMonthValue() - 1;
    int origin = this == CENTURY || this == MILLENNIUM ? 12 : 0;
    monthIndex -= Math.floorMod(monthIndex - origin, months);
    return Timestamps.fromDate(
        LocalDate.of(Math.floorDiv(monthIndex, 12), Math.floorMod(monthIndex, 12) + 1, 1)
            .toEpochDay());
  }

  /** The year before 1 is -1. */
  private static long skipZero(long value) {
    return value > 0 ? value : value - 1;
  }
}
