package dev.convoy.server.warmup;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The CPU use of this process, with that of its compiler threads. Thread-safe. */
final class ProcessLoad {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double SATURATED_FRACTION = 0.75;

  private long periodStartNanos = System.nanoTime();
  private long periodStartCpuNanos = readCpuNanos();
  private boolean isSaturated;

  /** Returns whether the process used most of its cores in the last period. */
  synchronized boolean isSaturated() {
    long elapsedNanos = System.nanoTime() - periodStartNanos;
    if (elapsedNanos > PERIOD_NANOS) {
      long cpuNanos = readCpuNanos();
      isSaturated =
          cpuNanos - periodStartCpuNanos
              > SATURATED_FRACTION * elapsedNanos * Runtime.getRuntime().availableProcessors();
      periodStartNanos += elapsedNanos;
      periodStartCpuNanos = cpuNanos;
    }
    return isSaturated;
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
