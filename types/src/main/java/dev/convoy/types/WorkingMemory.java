package dev.convoy.types;

import org.jspecify.annotations.Nullable;

/** Reserves {@link ValueMemory} for the temporary objects of one operation, until it is closed. */
public final class WorkingMemory implements AutoCloseable {
  /** The limit on a thread without a budget. No query could scan a larger value. */
  private static final long MAX_UNBUDGETED_BYTES = HeapShare.POOL.getBytes() / 2;

  private @Nullable MemoryReservation reservation;
  private long usedBytes;
  private long coveredBytes = ValueMemory.MIN_RESERVED_BYTES;

  /** Raises 53200. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > coveredBytes) {
      if (reservation == null) {
        reservation = ValueMemory.createReservation(MAX_UNBUDGETED_BYTES);
      }
      reservation.resize(usedBytes);
      coveredBytes = usedBytes + ValueMemory.MIN_RESERVED_BYTES;
    }
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
  }
}
