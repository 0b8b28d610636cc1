package dev.convoy.cluster.gateway;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays the start of contending transactions while many of those that run are blocked. Each
 * further one would only lengthen the chains of waits. Thread-safe. See
 * journal/decisions/transactions/batch_conflicts.md.
 */
final class WriteAdmission {
  private static final double MAX_BLOCKED_FRACTION = 0.3;
  private static final int MIN_BLOCKED_COUNT = 2;
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  /** A longer wait is for an idle holder, which no delay helps. */
  private static final Duration MAX_COUNTED_WAIT = Duration.ofSeconds(2);

  /** About the time that an added transaction takes to meet its first lock. */
  private static final Duration GROWTH_INTERVAL = Duration.ofMillis(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(3);

  private final Set<LockWaits> admitted = new HashSet<>();
  private final SequencedSet<LockWaits> queue = new LinkedHashSet<>();
  private long lastGrowthNanos = System.nanoTime() - GROWTH_INTERVAL.toNanos();

  /** The number of transactions that may run without waiting for {@link #GROWTH_INTERVAL}. */
  private int limit;

  /** Waits, at most for {@link #MAX_DELAY}. Call {@link #release} when the transaction ends. */
  void awaitAdmission(LockWaits transaction, Runnable cancellationCheck) {
    long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
    try {
      while (!tryAdmit(transaction, System.nanoTime() - deadlineNanos >= 0)) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        cancellationCheck.run();
      }
    } finally {
      synchronized (this) {
        queue.remove(transaction);
      }
    }
  }

  synchronized void release(LockWaits transaction) {
    admitted.remove(transaction);
  }

  private synchronized boolean tryAdmit(LockWaits transaction, boolean isOverdue) {
    queue.add(transaction);
    if (isOverdue
        || admitted.contains(transaction)
        || (queue.getFirst().equals(transaction) && tryReserveSlot())) {
      queue.remove(transaction);
      admitted.add(transaction);
      return true;
    }
    return false;
  }

  private boolean tryReserveSlot() {
    long blockedCount =
        admitted.stream().filter(waits -> waits.hasWaitShorterThan(MAX_COUNTED_WAIT)).count();
    if (blockedCount >= MIN_BLOCKED_COUNT
        && blockedCount > MAX_BLOCKED_FRACTION * admitted.size()) {
      limit = admitted.size() + 1;
      return false;
    }
    if (admitted.size() >= limit
        && System.nanoTime() - lastGrowthNanos >= GROWTH_INTERVAL.toNanos()) {
      lastGrowthNanos = System.nanoTime();
      limit = admitted.size() + 1;
    }
    return admitted.size() < limit;
  }
}
