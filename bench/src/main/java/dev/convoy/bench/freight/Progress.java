package dev.convoy.bench.freight;

import java.time.Duration;
import java.util.Locale;

/** Prints how much of a long step is complete. Thread-safe. */
final class Progress {
  private static final long PRINT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final String description;
  private final int totalCount;
  private final long startTime = System.nanoTime();
  private long lastPrintTime = startTime;
  private int completedCount;

  /** {@code description} follows the counts, as in "3 of 8 answers checked". */
  Progress(String description, int totalCount) {
    this.description = description;
    this.totalCount = totalCount;
  }

  synchronized void recordCompletion() {
    long now = System.nanoTime();
    if (++completedCount == totalCount || now - lastPrintTime >= PRINT_INTERVAL_NANOS) {
      lastPrintTime = now;
      System.out.printf(
          Locale.ROOT,
          "%d of %d %s in %.1f s%n",
          completedCount,
          totalCount,
          description,
          (now - startTime) / 1e9);
    }
  }
}
