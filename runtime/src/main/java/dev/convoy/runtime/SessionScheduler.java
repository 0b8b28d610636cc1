package dev.convoy.runtime;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one permit per core among the sessions that compute for long outside of a query. Virtual
 * threads are not preempted, so such sessions would otherwise occupy every carrier thread. They
 * never wait for the permits of queries. Thread-safe.
 */
public final class SessionScheduler {
  private static final long SLICE_NANOS = 10_000_000;
  private static final int FOREGROUND_SLICE_COUNT = 50;
  private static final long POLL_PERIOD_MILLIS = 100;

  private final CpuScheduler scheduler;

  public SessionScheduler(int coreCount) {
    scheduler = new CpuScheduler(coreCount, Thread::startVirtualThread);
  }

  /**
   * Calls {@code action}, which must not block. After its first time slice, it yields at {@link
   * Cancellation#checkCancellation} to the computations that have had fewer slices.
   */
  public <T> T callInSlices(Runnable cancellationCheck, Supplier<T> action) {
    try (Computation computation = new Computation(cancellationCheck)) {
      return Cancellation.callWithCheck(
          () -> {
            cancellationCheck.run();
            computation.yieldAfterSlice();
          },
          action);
    }
  }

  /** Calls {@code action}, a short part of bulk work that must not block, in order of arrival. */
  public <T> T callInBackground(Supplier<T> action) {
    try (Computation computation = new Computation(() -> {})) {
      computation.acquirePermit(new CpuScheduler.Rank(true, System.nanoTime()));
      return action.get();
    }
  }

  private final class Computation implements AutoCloseable {
    private final Runnable cancellationCheck;
    private CpuScheduler.@Nullable Rank heldRank;
    private long sliceStartNanos = System.nanoTime();
    private long sliceCount;

    Computation(Runnable cancellationCheck) {
      this.cancellationCheck = cancellationCheck;
    }

    void yieldAfterSlice() {
      long now = System.nanoTime();
      if (now - sliceStartNanos > SLICE_NANOS) {
        close();
        sliceCount += (now - sliceStartNanos) / SLICE_NANOS;
        boolean isBackground = sliceCount > FOREGROUND_SLICE_COUNT;
        acquirePermit(new CpuScheduler.Rank(isBackground, isBackground ? now : sliceCount));
      }
    }

    void acquirePermit(CpuScheduler.Rank rank) {
      CompletableFuture<Boolean> grant = new CompletableFuture<>();
      Runnable grantListener = () -> grant.complete(true);
      heldRank = rank;
      if (!scheduler.requestPermit(rank, grantListener)) {
        try {
          while (!grant
              .copy()
              .completeOnTimeout(false, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
              .join()) {
            cancellationCheck.run();
          }
        } catch (SqlException cancellation) {
          // The request cannot be withdrawn, so close releases its permit.
          scheduler.promoteRequest(grantListener);
          grant.join();
          sliceStartNanos = System.nanoTime();
          throw cancellation;
        }
      }
      sliceStartNanos = System.nanoTime();
    }

    @Override
    public void close() {
      if (heldRank != null) {
        scheduler.recordSlice(heldRank, System.nanoTime() - sliceStartNanos);
        heldRank = null;
        scheduler.releasePermit();
      }
    }
  }
}
