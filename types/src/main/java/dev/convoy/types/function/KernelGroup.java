package dev.convoy.types.function;

import dev.convoy.types.GrowingReservation;
import dev.convoy.types.vector.BatchSizes;

/**
 * The kernels with variable-width results that are evaluated on the same batches. Each retains its
 * result, so their sum is limited and reserved. Belongs to one thread.
 */
public final class KernelGroup {
  private static final long MAX_TOTAL_BYTES = 2L * BatchSizes.MAX_BYTES;
  // A reservation lasts until its query ends, and a query may compile a filter many times.
  private static final int MAX_UNRESERVED_KERNEL_COUNT = 4;

  private final boolean refusesLargeBatches;
  private final GrowingReservation reservation = new GrowingReservation();
  private int kernelCount;
  private long retainedBytes;

  /** If {@code refusesLargeBatches}, kernels may raise {@link BatchTooLargeException}. */
  public KernelGroup(boolean refusesLargeBatches) {
    this.refusesLargeBatches = refusesLargeBatches;
  }

  void addKernel() {
    kernelCount++;
  }

  /** Returns the size of one kernel's result past which it refuses a batch of several rows. */
  long getMaxResultBytes() {
    return refusesLargeBatches
        ? Math.min(BatchSizes.MAX_BYTES, MAX_TOTAL_BYTES / kernelCount)
        : Long.MAX_VALUE;
  }

  /** Raises 53200. */
  void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
    if (kernelCount > MAX_UNRESERVED_KERNEL_COUNT) {
      reservation.reserveAtLeast(retainedBytes);
    }
  }
}
