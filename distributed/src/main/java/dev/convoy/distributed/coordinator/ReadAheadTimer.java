package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.SchedulingConfig;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long the workers of an attempt compute without delivering rows while nobody reads. A
 * reader would have waited as long, under its statement's timeout. Thread-safe.
 */
final class ReadAheadTimer {
  /** The maximum age of a node's status. */
  private static final int GRACE_TICKS = 2 * SchedulingConfig.MAX_STATUS_PERIOD_TICKS;

  private long timeoutMillis;
  private long lastChunkCount;
  private long busyTickCount;

  /** Call when a read ends. A {@code newTimeoutMillis} of 0 stops the timer. */
  synchronized void restart(long newTimeoutMillis) {
    timeoutMillis = newTimeoutMillis;
    busyTickCount = 0;
  }

  synchronized boolean isStarted() {
    return timeoutMillis > 0;
  }

  /** Returns whether the timeout has expired. {@code chunkCount} counts the deliveries so far. */
  synchronized boolean recordTick(boolean isComputing, long chunkCount) {
    busyTickCount = chunkCount != lastChunkCount ? 0 : busyTickCount + (isComputing ? 1 : 0);
    lastChunkCount = chunkCount;
    return isStarted()
        && (busyTickCount - GRACE_TICKS) * SchedulingConfig.TICK_NANOS
            > TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
