package dev.convoy.server.copy;

import dev.convoy.types.MemoryReservation;

/** Reserves the buffers of one COPY FROM, which grow with its widest row and do not shrink. */
final class CopyMemory {

  // Several small chunks are parsed at once.
  private static final int SMALL_INPUT_COPY_COUNT = 8;
  // Besides a large chunk: the parsed vectors and the write buffer, which hold no escapes.
  private static final int VALUE_COPY_COUNT = 2;

  private final MemoryReservation reservation;
  private final int maxStoredRowBytes;
  private int maxByteCount;

  CopyMemory(MemoryReservation reservation, int maxStoredRowBytes) {
    this.reservation = reservation;
    this.maxStoredRowBytes = maxStoredRowBytes;
  }

  /**
   * Returns a size that holds the text of any stored row: a backslash in an array element takes
   * four bytes.
   */
  int getMaxInputRowBytes() {
    return 4 * maxStoredRowBytes + (1 << 20);
  }

  /** Call before buffering {@code byteCount} bytes of input. Raises 53200. */
  void reserveInput(int byteCount) {
    if (byteCount > maxByteCount) {
      reservation.resize(
          Math.max(
              (long) SMALL_INPUT_COPY_COUNT * Math.min(byteCount, Chunk.MAX_SMALL_CAPACITY),
              byteCount + (long) VALUE_COPY_COUNT * Math.min(byteCount, maxStoredRowBytes)));
      maxByteCount = byteCount;
    }
  }
}
