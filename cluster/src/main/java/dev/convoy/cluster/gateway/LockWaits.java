package dev.convoy.cluster.gateway;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** The waits of one transaction for rows and tables, and their timeout. Thread-safe. */
final class LockWaits {
  /** The current waits, by the object that waits. */
  private final Map<Object, LockStatus.Wait> waits = new HashMap<>();

  private final RangeSet<Integer> rolledBackStatements = TreeRangeSet.create();

  /** The buffered writes to table rows that no shard has accepted since they were sent. */
  private final AtomicInteger unconfirmedLockCount = new AtomicInteger();

  private volatile Duration lockTimeout = Duration.ZERO;

  private volatile boolean isReordering;

  private long totalNanos;
  private long firstWaitNanos;
  private volatile int restartStatement = Integer.MAX_VALUE;
  private long lastEndNanos = System.nanoTime();

  /** Zero means that there is none. */
  void setLockTimeout(Duration timeout) {
    lockTimeout = timeout;
  }

  /** Throws 55P03 if a wait since {@code startNanos} has exceeded the lock timeout. */
  void checkLockTimeout(long startNanos) {
    Duration timeout = lockTimeout;
    if (timeout.isPositive() && System.nanoTime() - startNanos > timeout.toNanos()) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    }
  }

  /**
   * Returns {@code nanos}, or the earlier time at which a wait since {@code startNanos} expires.
   */
  long limitToLockTimeout(long startNanos, long nanos) {
    long timeoutNanos = lockTimeout.toNanos();
    return timeoutNanos > 0 && nanos - startNanos > timeoutNanos
        ? startNanos + timeoutNanos
        : nanos;
  }

  boolean hasLockTimeout() {
    return lockTimeout.isPositive();
  }

  void setRestartStatement(int statementNumber) {
    restartStatement = statementNumber;
  }

  /** Returns the first statement whose row locks a restart would release. */
  int getRestartStatement() {
    return restartStatement;
  }

  /** Both bounds are inclusive. */
  synchronized void recordRollback(int firstStatement, int lastStatement) {
    rolledBackStatements.add(Range.closedOpen(firstStatement, lastStatement + 1));
  }

  synchronized boolean isRolledBack(int statementNumber) {
    return rolledBackStatements.contains(statementNumber);
  }

  /** {@code confirmation} completes normally once the write is known to hold its locks. */
  void recordUnconfirmedLock(CompletableFuture<?> confirmation) {
    unconfirmedLockCount.incrementAndGet();
    var _ = confirmation.thenRun(unconfirmedLockCount::decrementAndGet);
  }

  boolean hasUnconfirmedLocks() {
    return unconfirmedLockCount.get() > 0;
  }

  synchronized void setWait(Object waiter, LockStatus.Wait wait) {
    if (waits.isEmpty()) {
      firstWaitNanos = System.nanoTime();
    }
    waits.put(waiter, wait);
  }

  /** Counts the time since {@code startNanos}, except where other waits have covered it. */
  synchronized void finishWait(Object waiter, long startNanos) {
    if (waits.remove(waiter) != null) {
      long now = System.nanoTime();
      totalNanos += Math.min(now - startNanos, now - lastEndNanos);
      lastEndNanos = now;
    }
  }

  synchronized LockStatus createStatus(TransactionId transaction, List<RelationLock> heldLocks) {
    return new LockStatus(
        transaction,
        heldLocks,
        waits.values().stream().distinct().toList(),
        System.nanoTime() - firstWaitNanos);
  }

  synchronized long getTotalNanos() {
    return totalNanos;
  }

  /** See {@link dev.convoy.cluster.Transaction#setReordering}. */
  boolean isReordering() {
    return isReordering;
  }

  void setReordering(boolean isReorderingNow) {
    isReordering = isReorderingNow;
  }
}
