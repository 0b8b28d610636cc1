package dev.convoy.server.copy;

import dev.convoy.types.MemoryReservation;

/** Reserves the buffers of one COPY FROM, which grow with its widest row and do not shrink. */
final class CopyMemory {
  // The input, the parsed vectors, the write buffer, the encoder and the log entries each hold
  // copies.
  private static final int COPY_COUNT = 8;

  private final MemoryReservation reservation;
  private int maxByteCount;

  CopyMemory(MemoryReservation reservation) {
    this.reservation = reservation;
  }

  /** Call before buffering {@code byteCount} bytes of input. Raises 53200. */
  void reserveInput(int byteCount) {
    if (byteCount > maxByteCount) {
      reservation.resize((long) COPY_COUNT * byteCount);
      maxByteCount = byteCount;
    }
  }
}
