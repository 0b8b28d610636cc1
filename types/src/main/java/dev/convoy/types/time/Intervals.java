package dev.convoy.types.time;

import dev.convoy.types.Interval;
import dev.convoy.types.numeric.Decimals;
import java.util.function.DoubleUnaryOperator;

/** Interval arithmetic. Overflow raises 22008. */
public final class Intervals {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;
  private static final double SECONDS_PER_DAY = 86_400;

  private Intervals() {}

  public static Interval create(long months, long days, long microseconds) {
    if (months != (int) months || days != (int) days) {
      throw Timestamps.createOutOfRange("interval");
    }
    return new Interval((int) months, (int) days, microseconds);
  }

  public static Interval add(Interval left, Interval right) {
    long microseconds = left.microseconds() + right.microseconds();
    if (((left.microseconds() ^ microseconds) & (right.microseconds() ^ microseconds)) < 0) {
      throw Timestamps.createOutOfRange("interval");
    }
    return create(
        (long) left.months() + right.months(), (long) left.days() + right.days(), microseconds);
  }

  public static Interval negate(Interval value) {
    if (value.microseconds() == Long.MIN_VALUE) {
      throw Timestamps.createOutOfRange("interval");
    }
    return create(-(long) value.months(), -(long) value.days(), -value.microseconds());
  }

  public static Interval multiply(Interval value, double factor) {
    return scale(value, field -> field * factor);
  }

  public static Interval divide(Interval value, double divisor) {
    if (divisor == 0) {
      throw Decimals.createDivisionByZero();
    }
    return scale(value, field -> field / divisor);
  }

  /** Moves whole periods of 24 hours to the days, and gives both fields one sign. */
  public static Interval justifyHours(Interval value) {
    Interval days = new Interval(0, value.days(), value.microseconds());
    boolean hasNegativeFraction = days.getSpanDays() < 0 && days.getSpanMicroseconds() != 0;
    return hasNegativeFraction
        ? create(
            value.months(),
            days.getSpanDays() + 1,
            days.getSpanMicroseconds() - Interval.MICROSECONDS_PER_DAY)
        : create(value.months(), days.getSpanDays(), days.getSpanMicroseconds());
  }

  /** Moves whole periods of 30 days to the months, and gives both fields one sign. */
  public static Interval justifyDays(Interval value) {
    long days = (long) value.months() * DAYS_PER_MONTH + value.days();
    return create(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, value.microseconds());
  }

  public static Interval justify(Interval value) {
    return justifyDays(
        justifyHours(
            create(
                0, (long) value.months() * DAYS_PER_MONTH + value.days(), value.microseconds())));
  }

  /**
   * Scales each field; fractions of months cascade to days, and fractions of days to microseconds.
   */
  private static Interval scale(Interval value, DoubleUnaryOperator operator) {
    double months = operator.applyAsDouble(value.months());
    double days = operator.applyAsDouble(value.days());
    double remainderDays = roundToMicro((months - (long) months) * DAYS_PER_MONTH);
    double remainderSeconds =
        roundToMicro((days - (long) days + remainderDays - (long) remainderDays) * SECONDS_PER_DAY);
    long carriedDays = (long) (remainderSeconds / SECONDS_PER_DAY);
    double microseconds =
        Math.rint(
            operator.applyAsDouble((double) value.microseconds())
                + (remainderSeconds - carriedDays * SECONDS_PER_DAY) * 1e6);
    if (!(Math.abs(microseconds) < 0x1p63)) {
      throw Timestamps.createOutOfRange("interval");
    }
    return create(
        (long) months, (long) days + carriedDays + (long) remainderDays, (long) microseconds);
  }

  private static double roundToMicro(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Returns the epoch of {@code date_part}, in which a year has 365.25 days and a month 30. */
  public static double approximateSeconds(long months, long days, long microseconds) {
    long years = months / 12;
    return microseconds / 1e6
        + 31_557_600.0 * years
        + 2_592_000.0 * (months % 12)
        + 86_400.0 * days;
  }
}
