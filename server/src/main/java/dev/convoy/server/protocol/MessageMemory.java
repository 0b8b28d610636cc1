package dev.convoy.server.protocol;

import dev.convoy.plan.expression.Constant;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import java.util.List;

/** Reserves memory for the largest message of a connection since it was last ready for a query. */
final class MessageMemory {
  private static final long FREE_BYTES = 256 << 10;
  // The body, its decoded text, and the constants in a plan and in its requests.
  private static final int COPY_COUNT = 8;
  // The boxed value, and its copies in the optimizer and in the filters of the workers.
  private static final int BYTES_PER_ARRAY_ELEMENT = 128;

  private final MemoryReservation reservation;
  private long coveredBytes = FREE_BYTES;

  MessageMemory(MemoryReservation reservation) {
    this.reservation = reservation;
  }

  /** Call before reading a body of {@code byteCount} bytes. Raises 53200. */
  void reserveBody(int byteCount) {
    reserveAtLeast((long) COPY_COUNT * byteCount);
  }

  /** As {@link #reserveBody}, but returns false in place of the error. */
  boolean tryReserveBody(int byteCount) {
    try {
      reserveBody(byteCount);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Raises 53200. */
  void reserveArrays(List<Constant> parameters) {
    reserveAtLeast(
        BYTES_PER_ARRAY_ELEMENT
            * parameters.stream()
                .mapToLong(
                    parameter ->
                        parameter.value() instanceof List<?> elements ? elements.size() : 0)
                .sum());
  }

  void releaseAll() {
    reservation.resize(0);
    coveredBytes = FREE_BYTES;
  }

  private void reserveAtLeast(long byteCount) {
    if (byteCount > coveredBytes) {
      reservation.resize(byteCount);
      coveredBytes = byteCount;
    }
  }
}
