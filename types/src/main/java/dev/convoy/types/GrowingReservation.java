package dev.convoy.types;

import org.jspecify.annotations.Nullable;

/** Reserves {@link ValueMemory} for a reused buffer, from when it is large until its query ends. */
public final class GrowingReservation {
  private @Nullable MemoryReservation reservation;
  private long coveredBytes = 3L * ValueMemory.MIN_RESERVED_BYTES;

  /** Raises 53200. */
  public void reserveAtLeast(long byteCount) {
    if (byteCount > coveredBytes) {
      Cancellation.checkCancellation();
      if (reservation != null && ValueMemory.hasBudget()) {
        // The buffer may have outlived the budget in which it last grew.
        reservation.close();
        reservation = null;
      }
      if (reservation == null) {
        reservation = ValueMemory.createReservation();
      }
      reservation.resize(byteCount);
      coveredBytes = byteCount + byteCount / 16;
    }
  }
}
