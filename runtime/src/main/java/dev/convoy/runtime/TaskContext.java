package dev.convoy.runtime;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.ValueMemory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The CPU permit of one task. Used by one thread at a time. */
public final class TaskContext {
  private static final long URGENT_CPU_NANOS = 50_000_000;

  private final QueryResources query;
  private final CpuScheduler scheduler;
  private CpuScheduler.Rank rank = new CpuScheduler.Rank(false, 0);
  private boolean isUrgent;
  private boolean holdsPermit;
  private boolean needsPermit;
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

  /**
   * Runs {@code body} with a permit on a new virtual thread. The thread starts only when the permit
   * is granted, which saves parking and waking it.
   */
  public void startThread(Runnable body) {
    Thread thread =
        Thread.ofVirtual()
            .unstarted(
                () -> {
                  beginSlice();
                  try {
                    body.run();
                  } finally {
                    releasePermit();
                  }
                });
    var _ = requestPermit().thenRun(thread::start);
  }

  /**
   * Calls {@code action}, in which {@link Cancellation#checkCancellation} is a checkpoint and
   * {@link ValueMemory} is the query's.
   */
  public <T> T callWithCheckpoints(Supplier<T> action) {
    return Cancellation.callWithCheck(
        this::checkpoint,
        () ->
            CurrentPermit.callWithRelease(
                this::releaseUntilCheckpoint,
                () -> ValueMemory.callWithBudget(query::createReservation, action)));
  }

  /**
   * Calls {@code action}, whose checkpoints keep the permit. For an action that holds a lock, on
   * which other tasks would block with all permits.
   */
  public <T> T callWithoutYielding(Supplier<T> action) {
    return Cancellation.callWithCheck(query::checkCancellation, action);
  }

  /** Calls {@code action} with a permit, which this task does not hold before or afterwards. */
  public <T extends @Nullable Object> T callWithPermit(Supplier<T> action) {
    acquirePermit();
    try {
      return action.get();
    } finally {
      releasePermit();
    }
  }

  public void acquirePermit() {
    CompletableFuture<Boolean> grant = requestPermit();
    try {
      grant.join();
    } catch (VirtualMachineError parkingFailure) {
      releaseWhenGranted(grant);
      throw parkingFailure;
    }
    beginSlice();
  }

  public void releasePermit() {
    needsPermit = false;
    if (holdsPermit) {
      endSlice();
      holdsPermit = false;
      query.addRunnableTasks(-1);
      scheduler.releasePermit();
    }
  }

  /**
   * Raises the reason of a cancellation, and yields to a more urgent task after a time slice. Call
   * once per batch.
   */
  public void checkpoint() {
    query.checkCancellation();
    if (needsPermit) {
      acquirePermit();
    }
    if (holdsPermit && System.nanoTime() - sliceStartNanos > CpuScheduler.TIME_SLICE_NANOS) {
      endSlice();
      rank = computeRank();
      if (scheduler.shouldYield(rank)) {
        releasePermit();
        acquirePermit();
        query.checkCancellation();
      }
    }
  }

  /**
   * Waits for {@code future} without a permit. Raises its failure, or the reason of a cancellation.
   */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      parkUntilDone(future);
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

  /** The thread that completes {@code future} requests the permit, so that this one wakes once. */
  private void parkUntilDone(CompletableFuture<?> future) {
    boolean heldPermit = holdsPermit;
    releasePermit();
    // False if the cancellation came first.
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    CompletableFuture<Boolean> resumption =
        completion.thenCompose(isDone -> isDone && heldPermit ? requestPermit() : completion);
    Thread thread = Thread.currentThread();
    var _ = resumption.thenRun(() -> LockSupport.unpark(thread));
    var _ = future.whenComplete((_, _) -> completion.complete(true));
    query.getWaitingThreads().add(thread);
    try {
      while (!resumption.isDone()) {
        if (query.isCancelled() && completion.complete(false)) {
          query.checkCancellation();
        }
        LockSupport.park(this);
      }
    } catch (VirtualMachineError parkingFailure) {
      if (!completion.complete(false) && heldPermit) {
        releaseWhenGranted(resumption);
      }
      throw parkingFailure;
    } finally {
      query.getWaitingThreads().remove(thread);
    }
    if (heldPermit) {
      beginSlice();
    }
  }

  /** Parking copies a virtual thread's stack to the heap, which fails if that is too large. */
  private void releaseWhenGranted(CompletableFuture<Boolean> grant) {
    var _ =
        grant.thenAccept(
            isGranted -> {
              if (isGranted) {
                query.addRunnableTasks(-1);
                scheduler.releasePermit();
              }
            });
  }

  private CompletableFuture<Boolean> requestPermit() {
    PermitRequest request = new PermitRequest();
    query.addRunnableTasks(1);
    query.getPermitRequests().add(request);
    rank = computeRank();
    boolean wasCancelled = query.isCancelled();
    if (scheduler.requestPermit(wasCancelled ? CpuScheduler.PROMOTED_RANK : rank, request)) {
      request.run();
    } else if (!wasCancelled && query.isCancelled()) {
      scheduler.promoteRequests(Set.of(request));
    }
    return request.grant;
  }

  private final class PermitRequest implements Runnable {
    final CompletableFuture<Boolean> grant = new CompletableFuture<>();

    @Override
    public void run() {
      query.getPermitRequests().remove(this);
      grant.complete(true);
    }
  }

  private void releaseUntilCheckpoint() {
    query.checkCancellation();
    if (holdsPermit) {
      releasePermit();
      needsPermit = true;
    }
  }

  private CpuScheduler.Rank computeRank() {
    return isUrgent && cpuNanos < URGENT_CPU_NANOS
        ? new CpuScheduler.Rank(CpuScheduler.Tier.URGENT, query.getDeadline())
        : new CpuScheduler.Rank(query.isBackground(), query.getDeadline());
  }

  private void beginSlice() {
    needsPermit = false;
    holdsPermit = true;
    sliceStartNanos = System.nanoTime();
  }

  /** Adds the time since the last call to the CPU time of the query. */
  public void endSlice() {
    if (!holdsPermit) {
      return;
    }
    long now = System.nanoTime();
    cpuNanos += now - sliceStartNanos;
    query.addCpuNanos(now - sliceStartNanos);
    scheduler.recordSlice(rank, now - sliceStartNanos);
    sliceStartNanos = now;
  }
}
