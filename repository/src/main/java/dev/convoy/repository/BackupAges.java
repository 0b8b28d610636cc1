package dev.convoy.repository;

import java.time.Duration;
import java.util.Arrays;

/**
 * Measures the ages of backups without trusting one clock. A jump of a clock looks like a pause
 * between two backups, so a pause that is far longer than the usual ones counts as a usual one.
 */
final class BackupAges {
  /** No pause up to this length is taken for a jump. */
  private static final long MAX_TRUSTED_MILLIS = Duration.ofMinutes(10).toMillis();

  /** The longest pauses, which do not define the usual length. One may be an outage. */
  private static final int MAX_JUMP_COUNT = 2;

  private static final int MAX_PAUSE_FACTOR = 4;

  private BackupAges() {}

  /**
   * Returns the age of each backup in milliseconds. {@code times} is in the order of the numbers.
   */
  static long[] measureAges(long[] times, long nowMillis) {
    long[] pauses = new long[times.length];
    long laterTime = nowMillis;
    for (int index = times.length - 1; index >= 0; index--) {
      // No backup is later than its successor.
      long time = Math.min(times[index], laterTime);
      pauses[index] = laterTime - time;
      laterTime = time;
    }
    long[] sorted = Arrays.stream(pauses).sorted().toArray();
    long usualPause =
        Math.max(
            1, sorted.length > MAX_JUMP_COUNT ? sorted[sorted.length - 1 - MAX_JUMP_COUNT] : 0);
    long maxPause = Math.max(MAX_TRUSTED_MILLIS, MAX_PAUSE_FACTOR * usualPause);
    long[] ages = new long[times.length];
    long age = 0;
    for (int index = times.length - 1; index >= 0; index--) {
      age += pauses[index] > maxPause ? usualPause : pauses[index];
      ages[index] = age;
    }
    return ages;
  }
}
