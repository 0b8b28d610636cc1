package dev.convoy.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;

/** Grants CPU permits to waiting threads, lowest deadline first. */
final class CpuScheduler {
  private final int permitCount;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(waiter -> waiter.deadline));
  private int runningCount;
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
    }
    while (!waiter.isGranted) {
      LockSupport.park(this);
    }
  }

  void release() {
    Waiter next;
    synchronized (this) {
      next = waiters.poll();
      if (next == null) {
        addRunning(-1);
        return;
      }
    }
    next.isGranted = true;
    LockSupport.unpark(next.thread);
  }

  synchronized boolean hasEarlierWaiter(long deadline) {
    Waiter first = waiters.peek();
    return first != null && first.deadline < deadline;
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

  private void addRunning(int count) {
    long now = System.nanoTime();
    busyNanos += runningCount * (now - changeNanos);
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
  }
}
