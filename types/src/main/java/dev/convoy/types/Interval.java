package dev.convoy.types;

/**
 * An interval value. {@code equals} compares the fields; SQL equality is {@link
 * BoxedValues#compare}.
 */
public record Interval(int months, int days, long microseconds) {
  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  /** Returns the whole days of the span, with 30 days a month and 24 hours a day. */
  public long getSpanDays() {
    return months * 30L + days + Math.floorDiv(microseconds, MICROSECONDS_PER_DAY);
  }

  /** Returns the non-negative remainder of the span after {@link #getSpanDays}. */
  public long getSpanMicroseconds() {
    return Math.floorMod(microseconds, MICROSECONDS_PER_DAY);
  }
}
