package dev.convoy.runtime;

import dev.convoy.types.Cancellation;
import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.ValueMemory;
import java.util.Set;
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
  // Sessions that have not run yet wait for the free slices of all earlier ones, before their
  // timeouts start. So these slices are short during a burst.
  private static final long SHORT_SLICE_NANOS = 1_000_000;
  private static final int BURST_WAITER_COUNT = 16;
  private static final int FOREGROUND_SLICE_COUNT = 50;
  // A stall of the collector must not put a short computation behind all long ones.
  private static final int MAX_CHARGED_SLICE_COUNT = 4;
  private static final long POLL_PERIOD_MILLIS = 100;
  // The heap of a plan search cannot be measured, and grows with its time
  // (journal/decisions/execution/careless_use.md).
  private static final int UNRESERVED_SLICE_COUNT = 10;
  private static final long RESERVED_BYTES_PER_SLICE = 512 << 10;
  private static final long MAX_RESERVED_BYTES = Math.min(64 << 20, HeapShare.POOL.getBytes() / 8);

  private final NodeResources resources;
  private final CpuScheduler scheduler;

  public SessionScheduler(NodeResources resources) {
    this.resources = resources;
    scheduler = new CpuScheduler(resources.getCoreCount(), Thread::startVirtualThread);
  }

  /**
   * Calls {@code action}, which must not block. After its first time slice, it yields at {@link
   * Cancellation#checkCancellation} to the computations that have had fewer slices. A long action
   * and its {@link ValueMemory} reserve query memory, or raise 53200.
   */
  public <T> T callInSlices(Runnable cancellationCheck, Supplier<T> action) {
    try (Computation computation = new Computation(cancellationCheck)) {
      return computation.callInSlices(action);
    }
  }

  /** As {@link #callInSlices}, for an action that is known to be long: no slice is free. */
  public <T> T callWithPermit(Runnable cancellationCheck, Supplier<T> action) {
    try (Computation computation = new Computation(cancellationCheck)) {
      computation.acquirePermit(new CpuScheduler.Rank(false, FOREGROUND_SLICE_COUNT / 2));
      return computation.callInSlices(action);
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
    private long sliceNanos = SHORT_SLICE_NANOS;
    private @Nullable QueryResources budget;
    private @Nullable MemoryReservation memory;

    Computation(Runnable cancellationCheck) {
      this.cancellationCheck = cancellationCheck;
    }

    <T> T callInSlices(Supplier<T> action) {
      return Cancellation.callWithCheck(
          () -> {
            cancellationCheck.run();
            yieldAfterSlice();
          },
          () ->
              CurrentPermit.callWithRelease(
                  this::releasePermit,
                  () -> ValueMemory.callWithBudget(this::createReservation, action)));
    }

    private MemoryReservation createReservation() {
      if (budget == null) {
        budget = resources.openQuery(0);
      }
      return budget.createReservation();
    }

    private void yieldAfterSlice() {
      long now = System.nanoTime();
      if (now - sliceStartNanos > sliceNanos && !tryExtendSlice(now)) {
        releasePermit();
        sliceNanos = SLICE_NANOS;
        sliceCount += Math.min(MAX_CHARGED_SLICE_COUNT, (now - sliceStartNanos) / SLICE_NANOS);
        reserveMemory();
        boolean isBackground = sliceCount > FOREGROUND_SLICE_COUNT;
        acquirePermit(new CpuScheduler.Rank(isBackground, isBackground ? now : sliceCount));
      }
    }

    /** Gives a short slice the full length, unless it is the free one during a burst. */
    private boolean tryExtendSlice(long now) {
      if (now - sliceStartNanos > SLICE_NANOS
          || (heldRank == null && scheduler.getWaitingCount() >= BURST_WAITER_COUNT)) {
        return false;
      }
      sliceNanos = SLICE_NANOS;
      return true;
    }

    private void reserveMemory() {
      if (sliceCount > UNRESERVED_SLICE_COUNT) {
        if (memory == null) {
          memory = createReservation();
        }
        memory.resize(
            Math.min(
                MAX_RESERVED_BYTES,
                RESERVED_BYTES_PER_SLICE * (sliceCount - UNRESERVED_SLICE_COUNT)));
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
          scheduler.promoteRequests(Set.of(grantListener));
          grant.join();
          sliceStartNanos = System.nanoTime();
          throw cancellation;
        }
      }
      sliceStartNanos = System.nanoTime();
    }

    @Override
    public void close() {
      releasePermit();
      if (budget != null) {
        budget.close();
      }
    }

    private void releasePermit() {
      if (heldRank != null) {
        scheduler.recordSlice(heldRank, System.nanoTime() - sliceStartNanos);
        heldRank = null;
        scheduler.releasePermit();
      }
    }
  }
}
