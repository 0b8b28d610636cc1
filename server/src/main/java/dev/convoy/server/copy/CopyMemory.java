package dev.convoy.server.copy;

import dev.convoy.runtime.QueryResources;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.format.ValueParser;

/** Reserves the buffers of one COPY FROM, which grow with its widest row and do not shrink. */
final class CopyMemory {

  // Several small chunks are parsed at once.
  private static final int SMALL_INPUT_COPY_COUNT = 8;
  // Besides a large chunk: the parsed vectors and the write buffer, which hold no escapes.
  private static final int VALUE_COPY_COUNT = 2;

  private final QueryResources query;
  private final MemoryReservation reservation;
  private final int maxStoredRowBytes;
  private int maxByteCount;

  CopyMemory(QueryResources query, int maxStoredRowBytes) {
    this.query = query;
    reservation = query.createReservation();
    this.maxStoredRowBytes = maxStoredRowBytes;
  }

  /**
   * Returns a size that holds the text of any stored row: a backslash in an array element takes
   * four bytes.
   */
  int getMaxInputRowBytes() {
    return 4 * maxStoredRowBytes + (1 << 20);
  }

  /** Lets {@code parser} reserve the elements of an array, which can far exceed their input. */
  ValueParser addBudget(SqlType type, ValueParser parser) {
    return type.elementType() == null
        ? parser
        : (bytes, offset, length, target) ->
            ValueMemory.callWithBudget(
                query::createReservation,
                () -> {
                  parser.parseValue(bytes, offset, length, target);
                  return target;
                });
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
