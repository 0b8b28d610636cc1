package dev.convoy.types.time;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Remembers the results, for recent dates, of a function that reads only the date of a finite local
 * timestamp.
 */
public final class DayCache implements LongUnaryOperator {
  private static final int SLOT_COUNT = 128;

  private final LongUnaryOperator function;
  private final long[] dates = new long[SLOT_COUNT];
  private final long[] results = new long[SLOT_COUNT];

  public DayCache(LongUnaryOperator function) {
    this.function = function;
    Arrays.fill(dates, Long.MIN_VALUE);
  }

  @Override
  public long applyAsLong(long timestamp) {
    long date = Math.floorDiv(timestamp, Timestamps.MICROSECONDS_PER_DAY);
    int slot = (int) date & (SLOT_COUNT - 1);
    if (dates[slot] != date) {
      results[slot] = function.applyAsLong(timestamp);
      dates[slot] = date;
    }
    return results[slot];
  }
}
