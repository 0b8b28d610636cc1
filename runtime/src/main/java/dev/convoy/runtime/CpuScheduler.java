package dev.convoy.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Grants CPU permits to waiting threads. Foreground tasks precede background tasks, which together
 * keep a fixed share of the CPU however many they are. Urgent tasks precede foreground tasks, which
 * after a burst keep half of the CPU. In each queue the lowest deadline is first.
 */
final class CpuScheduler {
  static final long TIME_SLICE_NANOS = 2_000_000;
  static final Rank PROMOTED_RANK = new Rank(Tier.URGENT, Long.MIN_VALUE);
  // While both queues have tasks, the foreground gets this many times the CPU of the background.
  private static final int FOREGROUND_WEIGHT = 9;

  private static final long MAX_BACKGROUND_DEBT_NANOS = 100_000_000;
  private static final long URGENT_BURST_NANOS = 50_000_000;
  private static final long STALL_NANOS = 15_000_000;
  private static final long STALLS_PER_SECOND = 1_000_000_000 / STALL_NANOS;
  private static final int MAX_EXTRA_PERMIT_COUNT = 2;
  private static final long MAX_URGENT_WAIT_NANOS = 500_000_000;
  // A client with fewer connections, such as PostgreSQL allows by default, slows down by itself,
  // and needs no early refusal (journal/decisions/execution/small_query_costs.md).
  private static final int LONG_URGENT_QUEUE_LENGTH = 100;
  private static final long MAX_LONG_QUEUE_WAIT_NANOS = 25_000_000;
  // A burst or a pause leaves a shorter backlog. The first tasks run uncompiled code, and get more
  // time.
  private static final long OVERLOAD_NANOS = 5_000_000_000L;
  private static final long COLD_OVERLOAD_NANOS = 30_000_000_000L;
  private static final long COLD_PROGRESS_COUNT = 20_000;
  private static final Comparator<Waiter> ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.rank.deadline())
          .thenComparingLong(waiter -> waiter.sequenceNumber);

  private final int permitCount;
  private final Executor watchExecutor;
  private final PriorityQueue<Waiter> urgent = new PriorityQueue<>(ORDER);
  private final PriorityQueue<Waiter> foreground = new PriorityQueue<>(ORDER);
  private final PriorityQueue<Waiter> background = new PriorityQueue<>(ORDER);
  private long backgroundCreditNanos;
  // The time that urgent tasks have taken from waiting foreground tasks, less what those had since.
  private long urgentDebtNanos;
  private long requestCount;
  // When the urgent queue was last empty.
  private long urgentBacklogStartNanos;
  private int runningCount;
  private long progressCount;
  private boolean isWatching;
  private long changeNanos = System.nanoTime();
  private long measurementNanos = changeNanos;
  private long busyNanos;

  enum Tier {
    URGENT,
    FOREGROUND,
    BACKGROUND
  }

  /** The queue of a task, and its position there. */
  record Rank(Tier tier, long deadline) {
    Rank(boolean isBackground, long deadline) {
      this(isBackground ? Tier.BACKGROUND : Tier.FOREGROUND, deadline);
    }

    boolean isBackground() {
      return tier == Tier.BACKGROUND;
    }
  }

  /** A queued request for a permit. */
  private record Waiter(Rank rank, long sequenceNumber, Runnable grantListener, long requestNanos) {
    Waiter(Rank rank, long sequenceNumber, Runnable grantListener) {
      this(rank, sequenceNumber, grantListener, System.nanoTime());
    }
  }

  /** {@code watchExecutor} runs the watch for stalled tasks. */
  CpuScheduler(int permitCount, Executor watchExecutor) {
    this.watchExecutor = watchExecutor;
    this.permitCount = permitCount;
  }

  /**
   * Returns true if the caller has got a permit. Otherwise {@code grantListener} runs when it has,
   * and must not block.
   */
  synchronized boolean requestPermit(Rank rank, Runnable grantListener) {
    if (runningCount < permitCount) {
      addRunning(1);
      return true;
    }
    urgentBacklogStartNanos = urgent.isEmpty() ? System.nanoTime() : urgentBacklogStartNanos;
    getQueue(rank).add(new Waiter(rank, requestCount++, grantListener));
    if (!isWatching) {
      isWatching = true;
      watchExecutor.execute(this::watchForStalls);
    }
    return false;
  }

  /** Moves the queued requests with one of {@code grantListeners} ahead of all others. */
  synchronized void promoteRequests(Set<Runnable> grantListeners) {
    urgentBacklogStartNanos = urgent.isEmpty() ? System.nanoTime() : urgentBacklogStartNanos;
    List<Runnable> promoted = new ArrayList<>();
    for (PriorityQueue<Waiter> queue : List.of(urgent, foreground, background)) {
      queue.removeIf(
          waiter ->
              grantListeners.contains(waiter.grantListener())
                  && promoted.add(waiter.grantListener()));
    }
    promoted.forEach(listener -> urgent.add(new Waiter(PROMOTED_RANK, requestCount++, listener)));
  }

  void releasePermit() {
    Waiter next;
    synchronized (this) {
      progressCount++;
      next = runningCount > permitCount ? null : selectQueue().poll();
      if (next == null) {
        addRunning(-1);
        return;
      }
    }
    next.grantListener().run();
  }

  /** Accounts for {@code nanos} during which a task of {@code rank} has held a permit. */
  synchronized void recordSlice(Rank rank, long nanos) {
    progressCount++;
    if (rank.tier() == Tier.FOREGROUND) {
      urgentDebtNanos = Math.max(0, urgentDebtNanos - nanos);
    } else if (rank.tier() == Tier.URGENT && !foreground.isEmpty()) {
      urgentDebtNanos = Math.min(2 * URGENT_BURST_NANOS, urgentDebtNanos + nanos);
    }
    if (!(rank.isBackground() ? selectInteractiveQueue() : background).isEmpty()) {
      backgroundCreditNanos =
          Math.clamp(
              backgroundCreditNanos + (rank.isBackground() ? -nanos : nanos / FOREGROUND_WEIGHT),
              -MAX_BACKGROUND_DEBT_NANOS,
              2 * TIME_SLICE_NANOS);
    }
  }

  /** Returns whether a running task of {@code rank} must pass its permit on. */
  synchronized boolean shouldYield(Rank rank) {
    Waiter first = getQueue(rank).peek();
    return runningCount > permitCount
        || (first != null && first.rank().deadline() < rank.deadline())
        || switch (rank.tier()) {
          case URGENT -> isBackgroundDue() || (isUrgentBurstOver() && !foreground.isEmpty());
          case FOREGROUND -> isBackgroundDue() || (!isUrgentBurstOver() && !urgent.isEmpty());
          case BACKGROUND -> !selectInteractiveQueue().isEmpty();
        };
  }

  /**
   * Returns whether urgent tasks have a lasting backlog and wait long, at the {@link
   * System#nanoTime} {@code nowNanos}.
   */
  synchronized boolean isOverloaded(long nowNanos) {
    Waiter first = urgent.peek();
    return first != null
        && nowNanos - first.requestNanos() > getMaxUrgentWaitNanos()
        && nowNanos - urgentBacklogStartNanos
            > (progressCount < COLD_PROGRESS_COUNT ? COLD_OVERLOAD_NANOS : OVERLOAD_NANOS);
  }

  synchronized long getMaxUrgentWaitNanos() {
    return urgent.size() >= LONG_URGENT_QUEUE_LENGTH
        ? MAX_LONG_QUEUE_WAIT_NANOS
        : MAX_URGENT_WAIT_NANOS;
  }

  synchronized int getRunnableCount() {
    return runningCount + getWaitingCount();
  }

  synchronized int measureLoadPercent() {
    addRunning(0);
    long busyPercent =
        100 * busyNanos / (permitCount * Math.max(1, changeNanos - measurementNanos));
    measurementNanos = changeNanos;
    busyNanos = 0;
    // Time alone cannot tell a node that just keeps up from one that falls behind.
    return (int) busyPercent + Math.min(100, 2 * getWaitingCount() / permitCount);
  }

  synchronized int getWaitingCount() {
    return urgent.size() + foreground.size() + background.size();
  }

  private boolean isBackgroundDue() {
    return !background.isEmpty() && backgroundCreditNanos >= TIME_SLICE_NANOS;
  }

  private PriorityQueue<Waiter> selectQueue() {
    PriorityQueue<Waiter> interactive = selectInteractiveQueue();
    return interactive.isEmpty() || isBackgroundDue() ? background : interactive;
  }

  /** Returns the urgent or the foreground queue. It is empty only if both are. */
  private PriorityQueue<Waiter> selectInteractiveQueue() {
    return urgent.isEmpty() || (isUrgentBurstOver() && !foreground.isEmpty()) ? foreground : urgent;
  }

  private boolean isUrgentBurstOver() {
    return urgentDebtNanos > URGENT_BURST_NANOS;
  }

  private PriorityQueue<Waiter> getQueue(Rank rank) {
    return switch (rank.tier()) {
      case URGENT -> urgent;
      case FOREGROUND -> foreground;
      case BACKGROUND -> background;
    };
  }

  /**
   * Lends an extra permit when no running task reaches a checkpoint, which usually means that it
   * waits for a page from disk. The last extra permit is reserved for the foreground. One more is
   * lent for each second without progress, in case the running tasks need a lock that a waiting one
   * holds.
   */
  private void watchForStalls() {
    long seenProgressCount = -1;
    long stallCount = 0;
    while (true) {
      synchronized (this) {
        if (getWaitingCount() == 0) {
          isWatching = false;
          return;
        }
        PriorityQueue<Waiter> interactive = selectInteractiveQueue();
        int extraCount = MAX_EXTRA_PERMIT_COUNT - (interactive.isEmpty() ? 1 : 0);
        stallCount = progressCount == seenProgressCount ? stallCount + 1 : 0;
        if (stallCount > 0
            && (runningCount < permitCount + extraCount || stallCount % STALLS_PER_SECOND == 0)) {
          addRunning(1);
          (interactive.isEmpty() ? background : interactive).remove().grantListener().run();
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
}
