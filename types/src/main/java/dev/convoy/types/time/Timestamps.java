package dev.convoy.types.time;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * Dates (days since 1970) and timestamps (microseconds since 1970). Values are infinite, or lie
 * between 4714 BC and the year 5874897 for a date or 294000 for a timestamp. That leaves room in a
 * long for adding two centuries before the range is checked.
 */
public final class Timestamps {
  public static final long MICROSECONDS_PER_SECOND = 1_000_000;
  public static final long MICROSECONDS_PER_MINUTE = 60 * MICROSECONDS_PER_SECOND;
  public static final long MICROSECONDS_PER_HOUR = 60 * MICROSECONDS_PER_MINUTE;
  public static final long MICROSECONDS_PER_DAY = Interval.MICROSECONDS_PER_DAY;
  public static final long MIN_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
  public static final long MAX_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();
  public static final long MIN_TIMESTAMP = MIN_DATE * MICROSECONDS_PER_DAY;
  public static final long MAX_TIMESTAMP =
      LocalDate.of(294_001, 1, 1).toEpochDay() * MICROSECONDS_PER_DAY - 1;

  /** Exceeds the offset from UTC of every time zone, in microseconds. */
  public static final long MAX_ZONE_OFFSET = MICROSECONDS_PER_DAY;

  /** A date whose midnight is after the last instant in every time zone. */
  private static final long MAX_LOCAL_DATE =
      (MAX_TIMESTAMP + MAX_ZONE_OFFSET) / MICROSECONDS_PER_DAY + 1;

  /** The date {@code infinity}; its negation is {@code -infinity}. */
  public static final long INFINITE_DATE = Integer.MAX_VALUE;

  /** The timestamp {@code infinity}; its negation is {@code -infinity}. */
  public static final long INFINITE_TIMESTAMP = Long.MAX_VALUE;

  /** The Julian day number of 1970-01-01. */
  public static final long EPOCH_JULIAN_DAY = 2_440_588;

  /** The date of PostgreSQL's last timestamp. Its microseconds since 1970 exceed a long. */
  private static final long MAX_POSTGRES_DATE = LocalDate.of(294_276, 12, 31).toEpochDay();

  private static final String UNSUPPORTED_YEAR =
      "a timestamp after the year 294000 is not supported";

  private Timestamps() {}

  public static boolean isInfiniteDate(long date) {
    return Math.abs(date) == INFINITE_DATE;
  }

  public static boolean isInfinite(long timestamp) {
    return Math.abs(timestamp) == INFINITE_TIMESTAMP;
  }

  /** Returns {@code date}. Raises 22008 outside the finite range. */
  public static long checkDate(long date) {
    if (date < MIN_DATE || date > MAX_DATE) {
      throw createOutOfRange("date");
    }
    return date;
  }

  /**
   * Returns {@code timestamp}. Raises 22008 outside the finite range, or 0A000 if PostgreSQL has
   * the value.
   */
  public static long checkTimestamp(long timestamp) {
    if (timestamp > MAX_TIMESTAMP && !isInfinite(timestamp)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, UNSUPPORTED_YEAR);
    }
    if (timestamp < MIN_TIMESTAMP || timestamp > MAX_TIMESTAMP) {
      throw createOutOfRange("timestamp");
    }
    return timestamp;
  }

  /** As {@link #checkTimestamp}, but accepts an infinite {@code timestamp}. */
  public static long checkUnlessInfinite(long timestamp) {
    return isInfinite(timestamp) ? timestamp : checkTimestamp(timestamp);
  }

  /** Returns whether {@code failure} reports a computed date or timestamp outside its range. */
  public static boolean isRangeError(SqlException failure) {
    return UNSUPPORTED_YEAR.equals(failure.getMessage())
        || (failure.getState() == SqlState.DATETIME_FIELD_OVERFLOW
            && failure.getMessage().matches("(date|timestamp) out of range.*"));
  }

  public static SqlException createOutOfRange(String typeName) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  /** Returns the date of an ISO year (0 is 1 BC), a month and a day. Raises 22008. */
  public static long createDate(int year, int month, int day) {
    return checkDate(createUnboundedDate(year, month, day));
  }

  /** As {@link #createDate}, for a date that may lie outside the range. */
  public static long createUnboundedDate(int year, int month, int day) {
    try {
      return LocalDate.of(year, month, day).toEpochDay();
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: year " + year + ", month " + month + ", day " + day,
          e);
    }
  }

  /** Returns the microseconds since midnight, allowing 24:00:00 and a leap second. Raises 22008. */
  public static long createTime(long hour, long minute, long microseconds) {
    long time = hour * MICROSECONDS_PER_HOUR + minute * MICROSECONDS_PER_MINUTE + microseconds;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || microseconds < 0
        || microseconds >= MICROSECONDS_PER_MINUTE + MICROSECONDS_PER_SECOND
        || time > MICROSECONDS_PER_DAY) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: hour "
              + hour
              + ", minute "
              + minute
              + ", second "
              + microseconds / MICROSECONDS_PER_SECOND);
    }
    return time;
  }

  /** Returns the date nearest to {@code date} that {@link #fromDate} accepts. */
  public static long clampDate(long date) {
    return isInfiniteDate(date) ? date : Math.clamp(date, -MAX_LOCAL_DATE, MAX_LOCAL_DATE);
  }

  /**
   * Returns a local timestamp. Raises 22008 for a date far after the last timestamp; the caller
   * checks the exact range after applying a zone's offset.
   */
  public static long fromDate(long date) {
    if (isInfiniteDate(date)) {
      return Long.signum(date) * INFINITE_TIMESTAMP;
    }
    if (date > MAX_LOCAL_DATE && date <= MAX_POSTGRES_DATE) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, UNSUPPORTED_YEAR);
    }
    if (Math.abs(date) > MAX_LOCAL_DATE) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range for timestamp");
    }
    return date * MICROSECONDS_PER_DAY;
  }

  public static long toDate(long timestamp) {
    return isInfinite(timestamp)
        ? Long.signum(timestamp) * INFINITE_DATE
        : Math.floorDiv(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Converts a local timestamp to a date, a timestamp or a timestamptz. */
  public static long convertLocal(long local, SqlType type, ZoneId zone) {
    return switch (type.kind()) {
      case DATE -> toDate(local);
      case TIMESTAMPTZ -> toInstant(local, zone);
      default -> local;
    };
  }

  public static LocalDate toLocalDate(long timestamp) {
    return LocalDate.ofEpochDay(toDate(timestamp));
  }

  /** Returns the microseconds since midnight. */
  public static long getTime(long timestamp) {
    return Math.floorMod(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Returns the seconds by which {@code zone} is ahead of UTC at {@code instant}. */
  public static int getOffsetSeconds(long instant, ZoneId zone) {
    return ZoneHistory.getOffset(zone, Math.floorDiv(instant, MICROSECONDS_PER_SECOND));
  }

  /** Converts a timestamptz to the local timestamp in {@code zone}. */
  public static long toLocal(long instant, ZoneId zone) {
    return isInfinite(instant)
        ? instant
        : instant + getOffsetSeconds(instant, zone) * MICROSECONDS_PER_SECOND;
  }

  /**
   * Converts a local timestamp to a timestamptz. A skipped or repeated local time gives the later
   * instant.
   */
  public static long toInstant(long local, ZoneId zone) {
    if (isInfinite(local)) {
      return local;
    }
    if (zone instanceof ZoneOffset offset) {
      return local - offset.getTotalSeconds() * MICROSECONDS_PER_SECOND;
    }
    return local
        - ZoneHistory.getOffsetOfLocal(zone, Math.floorDiv(local, MICROSECONDS_PER_SECOND))
            * MICROSECONDS_PER_SECOND;
  }

  /**
   * Adds months, then days, both in the local time of {@code zone}, then microseconds. The caller
   * checks the range of the result.
   */
  public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
    if (isInfinite(timestamp)) {
      return timestamp;
    }
    try {
      long result = timestamp;
      if (interval.months() != 0) {
        long local = toLocal(result, zone);
        long date = toLocalDate(local).plusMonths(interval.months()).toEpochDay();
        result = toInstant(Math.multiplyExact(date, MICROSECONDS_PER_DAY) + getTime(local), zone);
      }
      if (interval.days() != 0) {
        result =
            toInstant(
                Math.addExact(
                    toLocal(result, zone),
                    Math.multiplyExact(interval.days(), MICROSECONDS_PER_DAY)),
                zone);
      }
      return Math.addExact(result, interval.microseconds());
    } catch (ArithmeticException overflow) {
      throw createOutOfRange("timestamp");
    }
  }

  /** Returns {@code end - start} in days and microseconds. */
  public static Interval subtract(long end, long start) {
    if (isInfinite(end) || isInfinite(start)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
    }
    long difference = end - start;
    if (((end ^ start) & (end ^ difference)) < 0) {
      throw createOutOfRange("interval");
    }
    return new Interval(
        0, (int) (difference / MICROSECONDS_PER_DAY), difference % MICROSECONDS_PER_DAY);
  }

  /** Returns {@code end - start} in calendar months, days and microseconds, as {@code age} does. */
  public static Interval computeAge(long end, long start) {
    if (end < start) {
      return Intervals.negate(computeAge(start, end));
    }
    LocalDate endDate = toLocalDate(checkTimestamp(end));
    LocalDate startDate = toLocalDate(checkTimestamp(start));
    long time = getTime(end) - getTime(start);
    int days = endDate.getDayOfMonth() - startDate.getDayOfMonth();
    int months =
        (endDate.getYear() - startDate.getYear()) * 12
            + endDate.getMonthValue()
            - startDate.getMonthValue();
    if (time < 0) {
      time += MICROSECONDS_PER_DAY;
      days--;
    }
    if (days < 0) {
      days += startDate.lengthOfMonth();
      months--;
    }
    return new Interval(months, days, time);
  }
}
