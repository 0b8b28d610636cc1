package dev.convoy.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;

/** Grants CPU permits to waiting threads, lowest deadline first. */
final class CpuScheduler {
  private static final long STALL_NANOS = 15_000_000;
  private static final int MAX_EXTRA_PERMIT_COUNT = 2;

  private final int permitCount;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(waiter -> waiter.deadline));
  private int runningCount;
  private long progressCount;
  private boolean isWatching;
  private long changeNanos = System.nanoTime();
  private long measurementNanos = changeNanos;
  private long busyNanos;

  CpuScheduler(int permitCount) {
    this.permitCount = permitCount;
  }

  void acquire(long deadline) {
    Waiter waiter;
    synchronized (this) {
      if (runningCount < permitCount) {
        addRunning(1);
        return;
      }
      waiter = new Waiter(deadline);
      waiters.add(waiter);
      if (!isWatching) {
        isWatching = true;
        Thread.startVirtualThread(this::watchForStalls);
      }
    }
    while (!waiter.isGranted) {
      LockSupport.park(this);
    }
  }

  void release() {
    Waiter next;
    synchronized (this) {
      progressCount++;
      next = runningCount > permitCount ? null : waiters.poll();
      if (next == null) {
        addRunning(-1);
        return;
      }
    }
    next.grantPermit();
  }

  synchronized boolean hasEarlierWaiter(long deadline) {
    progressCount++;
    Waiter first = waiters.peek();
    return runningCount > permitCount || (first != null && first.deadline < deadline);
  }

  synchronized int getRunnableCount() {
    return runningCount + waiters.size();
  }

  synchronized int measureLoadPercent() {
    addRunning(0);
    long busyPercent =
        100 * busyNanos / (permitCount * Math.max(1, changeNanos - measurementNanos));
    measurementNanos = changeNanos;
    busyNanos = 0;
    // Time alone cannot tell a node that just keeps up from one that falls behind.
    return (int) busyPercent + Math.min(100, 2 * waiters.size() / permitCount);
  }

  /**
   * Lends an extra permit when no running task reaches a checkpoint, which usually means that it
   * waits for a page from disk.
   */
  private void watchForStalls() {
    long seenProgressCount = -1;
    while (true) {
      synchronized (this) {
        if (waiters.isEmpty()) {
          isWatching = false;
          return;
        }
        if (progressCount == seenProgressCount
            && runningCount < permitCount + MAX_EXTRA_PERMIT_COUNT) {
          addRunning(1);
          waiters.remove().grantPermit();
        }
        seenProgressCount = progressCount;
      }
      LockSupport.parkNanos(STALL_NANOS);
    }
  }

  private void addRunning(int count) {
    long now = System.nanoTime();
    busyNanos += Math.min(runningCount, permitCount) * (now - changeNanos);
    changeNanos = now;
    runningCount += count;
  }

  private static final class Waiter {
    final Thread thread = Thread.currentThread();
    final long deadline;
    volatile boolean isGranted;

    Waiter(long deadline) {
      this.deadline = deadline;
    }

    void grantPermit() {
      isGranted = true;
      LockSupport.unpark(thread);
    }
  }
}
