package dev.convoy.runtime;

import dev.convoy.types.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The CPU permit of one task. Used by one thread at a time. */
public final class TaskContext {
  private static final long TIME_SLICE_NANOS = 2_000_000;
  private static final long URGENT_CPU_NANOS = 50_000_000;
  private static final long HEAD_START_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final QueryResources query;
  private final CpuScheduler scheduler;
  private boolean isUrgent;
  private boolean holdsPermit;
  private long sliceStartNanos;
  private long cpuNanos;

  TaskContext(QueryResources query, CpuScheduler scheduler) {
    this.query = query;
    this.scheduler = scheduler;
  }

  public QueryResources getQuery() {
    return query;
  }

  /**
   * Puts this task ahead of other queries for as long as it is small. For a coordinator's tasks,
   * whose query runs on other nodes.
   */
  public void markUrgent() {
    isUrgent = true;
  }

  public void acquirePermit() {
    scheduler.acquire(getDeadline());
    holdsPermit = true;
    sliceStartNanos = System.nanoTime();
  }

  public void releasePermit() {
    if (holdsPermit) {
      endSlice();
      holdsPermit = false;
      scheduler.release();
    }
  }

  /**
   * Raises the reason of a cancellation, and yields to a more urgent task after a time slice. Call
   * once per batch.
   */
  public void checkpoint() {
    query.checkCancellation();
    if (holdsPermit && System.nanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
      endSlice();
      if (scheduler.hasEarlierWaiter(getDeadline())) {
        releasePermit();
        acquirePermit();
      }
    }
  }

  /**
   * Waits for {@code future} without a permit. Raises its failure, or the reason of a cancellation.
   */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Thread thread = Thread.currentThread();
      var _ = future.whenComplete((_, _) -> LockSupport.unpark(thread));
      boolean heldPermit = holdsPermit;
      releasePermit();
      query.getWaitingThreads().add(thread);
      try {
        while (!future.isDone()) {
          query.checkCancellation();
          LockSupport.park(this);
        }
      } finally {
        query.getWaitingThreads().remove(thread);
      }
      if (heldPermit) {
        acquirePermit();
      }
    }
    try {
      return future.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Runs {@code action}, which blocks its thread, while other tasks may use the permit. */
  public void runWithoutPermit(Runnable action) {
    boolean heldPermit = holdsPermit;
    releasePermit();
    action.run();
    if (heldPermit) {
      acquirePermit();
    }
  }

  /** Returns the time for which this task has held a permit. */
  public long getCpuNanos() {
    return cpuNanos + (holdsPermit ? System.nanoTime() - sliceStartNanos : 0);
  }

  private long getDeadline() {
    return query.getDeadline() - (isUrgent && cpuNanos < URGENT_CPU_NANOS ? HEAD_START_NANOS : 0);
  }

  private void endSlice() {
    long now = System.nanoTime();
    cpuNanos += now - sliceStartNanos;
    query.addCpuNanos(now - sliceStartNanos);
    sliceStartNanos = now;
  }
}
