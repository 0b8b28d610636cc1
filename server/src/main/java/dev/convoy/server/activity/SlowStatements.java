package dev.convoy.server.activity;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * The slowest statements of each five minutes of the last hour. Times are those of {@link
 * System#nanoTime}.
 */
final class SlowStatements<T> {
  static final int MAX_COUNT_PER_INTERVAL = 50;
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);

  private record Entry<T>(T statement, long durationNanos, long endNanos) {}

  /** The head of {@code entries} is the fastest. */
  private record Interval<T>(long startNanos, PriorityQueue<Entry<T>> entries) {}

  private final Deque<Interval<T>> intervals = new ArrayDeque<>();

  void addStatement(T statement, long durationNanos, long nowNanos) {
    if (intervals.isEmpty() || nowNanos - intervals.getLast().startNanos() >= INTERVAL_NANOS) {
      intervals.removeIf(
          interval -> nowNanos - interval.startNanos() >= RETENTION_NANOS + INTERVAL_NANOS);
      intervals.addLast(
          new Interval<>(
              nowNanos, new PriorityQueue<>(Comparator.comparingLong(Entry::durationNanos))));
    }
    PriorityQueue<Entry<T>> entries = intervals.getLast().entries();
    entries.add(new Entry<>(statement, durationNanos, nowNanos));
    if (entries.size() > MAX_COUNT_PER_INTERVAL) {
      entries.remove();
    }
  }

  List<T> listStatements(long nowNanos) {
    return intervals.stream()
        .flatMap(interval -> interval.entries().stream())
        .filter(entry -> nowNanos - entry.endNanos() <= RETENTION_NANOS)
        .map(Entry::statement)
        .toList();
  }
}
