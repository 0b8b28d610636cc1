package dev.convoy.distributed.exchange;

import dev.convoy.types.MemoryReservation;

/** Reserves memory for the rows that one attempt has received on one node and not yet read. */
final class ReceiveBuffer {
  private final MemoryReservation reservation;
  private long bufferedBytes;

  ReceiveBuffer(MemoryReservation reservation) {
    this.reservation = reservation;
  }

  /**
   * Adds {@code byteCount}, which may be negative. Returns false if an increase exceeds the budget,
   * so that the sender must pause, and raises 53200 at the node's hard limit.
   */
  synchronized boolean addBytes(long byteCount) {
    bufferedBytes += byteCount;
    if (reservation.tryResize(bufferedBytes) || byteCount <= 0) {
      return true;
    }
    reservation.resize(bufferedBytes);
    return false;
  }
}
