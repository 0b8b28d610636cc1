package dev.convoy.cluster.gateway;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits this node's concurrent transactions that write batches to one table. The limit falls while
 * they lose much of their time to conflicts, because each further one would only lengthen the
 * chains of waits. Thread-safe. See journal/decisions/transactions/partial_retries.md.
 */
final class WriteAdmission {
  private static final double INITIAL_LIMIT = 3;

  private static final double MIN_LIMIT = 0.125;
  private static final double TARGET_CONFLICT_FRACTION = 0.4;

  /** A pause can leave a contended row unused, so it needs more conflicts than a queue does. */
  private static final double PAUSING_CONFLICT_FRACTION = 0.55;

  private static final double GAIN = 0.3;
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A transaction that has run for this long, apart from conflicts, no longer counts. */
  private static final long LONG_TRANSACTION_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();

  private final Ticker ticker;
  private final Deque<Thread> waiters = new ArrayDeque<>();

  /** Below 1, it is the fraction of the time during which a transaction may run. */
  private double limit = INITIAL_LIMIT;

  private final Set<Permit> permits = new HashSet<>();
  private double meanDurationNanos;
  private long lastProgressNanos;

  /** What the admission observes of a transaction. */
  interface Activity {
    /** Returns the time that lock waits and repeated attempts have taken so far. */
    long getConflictNanos();

    /** Returns for how long the transaction has been idle or in its current lock wait, or 0. */
    long getStalledNanos();
  }

  /** The admission of one transaction. */
  final class Permit {
    private final long startNanos = ticker.read();
    private final boolean isDelayed;

    private final Activity activity;

    private Permit(Activity activity, boolean isDelayed) {
      this.activity = activity;
      this.isDelayed = isDelayed;
    }

    boolean isDelayed() {
      return isDelayed;
    }

    void release() {
      recordRelease(this);
    }

    private long getDurationNanos() {
      return Math.max(1, ticker.read() - startNanos);
    }
  }

  WriteAdmission(Ticker ticker) {
    this.ticker = ticker;
    lastProgressNanos = ticker.read();
  }

  /** Admits its callers in order. */
  Permit acquirePermit(Activity activity, Runnable cancellationCheck) {
    synchronized (this) {
      waiters.addLast(Thread.currentThread());
    }
    try {
      for (boolean isDelayed = false; ; isDelayed = true) {
        Permit permit = new Permit(activity, isDelayed);
        long delayNanos = admitOrComputeDelay(permit);
        if (delayNanos == 0) {
          return permit;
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
  private synchronized long admitOrComputeDelay(Permit permit) {
    if (!waiters.getFirst().equals(Thread.currentThread())) {
      return POLL_NANOS;
    }
    permits.removeIf(
        other ->
            other.getDurationNanos() - other.activity.getConflictNanos() > LONG_TRANSACTION_NANOS);
    // Beside an idle holder and its waiters, the other transactions run one at a time.
    long stallNanos = Math.max(STALL_NANOS, (long) (3 * meanDurationNanos));
    if (permits.size() >= limit
        && permits.stream().anyMatch(other -> other.activity.getStalledNanos() < stallNanos)) {
      return POLL_NANOS;
    }
    long pauseNanos = Math.min(MAX_PAUSE_NANOS, (long) (meanDurationNanos * (1 / limit - 1)));
    long delayNanos = lastProgressNanos + pauseNanos - ticker.read();
    if (delayNanos > 0) {
      return delayNanos;
    }
    permits.add(permit);
    lastProgressNanos = ticker.read();
    return 0;
  }

  private synchronized void recordRelease(Permit permit) {
    long durationNanos = permit.getDurationNanos();
    double target = limit > 1 ? TARGET_CONFLICT_FRACTION : PAUSING_CONFLICT_FRACTION;
    double fraction = Math.min(1, (double) permit.activity.getConflictNanos() / durationNanos);
    limit =
        Math.clamp(
            limit * (1 + GAIN * (target - fraction)),
            MIN_LIMIT,
            Math.max(limit, Math.max(INITIAL_LIMIT, 2.0 * permits.size())));
    meanDurationNanos += GAIN * (Math.min(durationNanos, MAX_PAUSE_NANOS) - meanDurationNanos);
    permits.remove(permit);
    lastProgressNanos = ticker.read();
    LockSupport.unpark(waiters.peekFirst());
  }
}
