package dev.convoy.cluster.gateway;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits this node's concurrent transactions that write batches to one table. The limit falls while
 * they lose much of their time to conflicts, because each further one would only lengthen the
 * chains of waits. Thread-safe. See journal/decisions/transactions/partial_retries.md.
 */
final class WriteAdmission {
  private static final double INITIAL_LIMIT = 8;
  private static final double MIN_LIMIT = 0.125;
  private static final double TARGET_CONFLICT_FRACTION = 0.3;

  /** A pause can leave a contended row unused, so it needs more conflicts than a queue does. */
  private static final double PAUSING_CONFLICT_FRACTION = 0.55;

  private static final double GAIN = 0.3;
  private static final long MIN_STALL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_STALL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();

  private final Ticker ticker;
  private final Deque<Thread> waiters = new ArrayDeque<>();

  /** Below 1, it is the fraction of the time during which a transaction may run. */
  private double limit = INITIAL_LIMIT;

  private int admittedCount;
  private double meanDurationNanos;
  private long lastProgressNanos;

  /** The admission of one transaction. */
  final class Permit {
    private final long startNanos = ticker.read();
    private final boolean isDelayed;

    private Permit(boolean isDelayed) {
      this.isDelayed = isDelayed;
    }

    boolean isDelayed() {
      return isDelayed;
    }

    /** {@code conflictNanos} is the time that lock waits and repeated attempts have taken. */
    void release(long conflictNanos) {
      recordRelease(Math.max(1, ticker.read() - startNanos), conflictNanos);
    }
  }

  WriteAdmission(Ticker ticker) {
    this.ticker = ticker;
    lastProgressNanos = ticker.read();
  }

  /** Admits its callers in order. */
  Permit acquirePermit(Runnable cancellationCheck) {
    synchronized (this) {
      waiters.addLast(Thread.currentThread());
    }
    try {
      for (boolean isDelayed = false; ; isDelayed = true) {
        long delayNanos = admitOrComputeDelay();
        if (delayNanos == 0) {
          return new Permit(isDelayed);
        }
        LockSupport.parkNanos(Math.min(delayNanos, POLL_NANOS));
        cancellationCheck.run();
      }
    } finally {
      synchronized (this) {
        waiters.remove(Thread.currentThread());
        LockSupport.unpark(waiters.peekFirst());
      }
    }
  }

  /** Returns 0 if the current thread is admitted, and else the nanoseconds until it may be. */
  private synchronized long admitOrComputeDelay() {
    if (!waiters.getFirst().equals(Thread.currentThread())) {
      return POLL_NANOS;
    }
    long stallNanos = Math.clamp((long) (3 * meanDurationNanos), MIN_STALL_NANOS, MAX_STALL_NANOS);
    long pauseNanos = Math.min(stallNanos, (long) (meanDurationNanos * (1 / limit - 1)));
    long delayNanos =
        lastProgressNanos + (admittedCount < limit ? pauseNanos : stallNanos) - ticker.read();
    if (delayNanos > 0) {
      return delayNanos;
    }
    if (admittedCount >= limit) {
      // The admitted transactions are idle, or wait for an idle one.
      limit = 2.0 * admittedCount;
    }
    admittedCount++;
    lastProgressNanos = ticker.read();
    return 0;
  }

  private synchronized void recordRelease(long durationNanos, long conflictNanos) {
    double target = limit > 1 ? TARGET_CONFLICT_FRACTION : PAUSING_CONFLICT_FRACTION;
    double fraction = Math.min(1, (double) conflictNanos / durationNanos);
    limit =
        Math.clamp(
            limit * (1 + GAIN * (target - fraction)),
            MIN_LIMIT,
            Math.max(limit, Math.max(INITIAL_LIMIT, 2.0 * admittedCount)));
    meanDurationNanos += GAIN * (Math.min(durationNanos, MAX_STALL_NANOS) - meanDurationNanos);
    admittedCount--;
    lastProgressNanos = ticker.read();
    LockSupport.unpark(waiters.peekFirst());
  }
}
