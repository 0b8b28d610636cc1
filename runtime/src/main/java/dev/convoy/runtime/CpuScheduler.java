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

  CpuScheduler(int permitCount) {
    this.permitCount = permitCount;
  }

  void acquire(long deadline) {
    Waiter waiter;
    synchronized (this) {
      if (runningCount < permitCount) {
        runningCount++;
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
        runningCount--;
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

  private static final class Waiter {
    final Thread thread = Thread.currentThread();
    final long deadline;
    volatile boolean isGranted;

    Waiter(long deadline) {
      this.deadline = deadline;
    }
  }
}
