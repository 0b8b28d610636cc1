package dev.convoy.server.session;

import dev.convoy.runtime.QueryResources;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A session's reservation, which also counts toward a limit that the node's sessions share. One
 * session may use half of that limit.
 */
final class SessionQuota implements AutoCloseable {
  /** What a session gets even if the others have exhausted the limit. */
  private static final long GUARANTEED_BYTES = 1 << 20;

  private final MemoryReservation reservation;
  private final long limitBytes;
  private final AtomicLong nodeTotalBytes;
  private long countedBytes;

  SessionQuota(QueryResources resources, AtomicLong nodeTotalBytes) {
    reservation = resources.createReservation();
    limitBytes = resources.getMemoryLimitBytes();
    this.nodeTotalBytes = nodeTotalBytes;
  }

  long getCountedBytes() {
    return countedBytes;
  }

  /**
   * Reserves {@code reservedBytes}, of which {@code newCountedBytes} count toward the limit, or
   * raises 53200 and changes nothing. Shrinking cannot fail.
   */
  void resizeReservation(long reservedBytes, long newCountedBytes) {
    long addedBytes = newCountedBytes - countedBytes;
    long totalBytes = nodeTotalBytes.addAndGet(addedBytes);
    try {
      if (addedBytes > 0) {
        checkLimit(newCountedBytes, totalBytes);
      }
      // Unlike tryResize, this succeeds while other queries spill.
      reservation.resize(reservedBytes);
    } catch (SqlException failure) {
      nodeTotalBytes.addAndGet(-addedBytes);
      throw failure;
    }
    countedBytes = newCountedBytes;
  }

  @Override
  public void close() {
    resizeReservation(0, 0);
  }

  private void checkLimit(long sessionBytes, long totalBytes) {
    if (sessionBytes > limitBytes / 2
        || (sessionBytes > GUARANTEED_BYTES && totalBytes > limitBytes)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the session's savepoints, prepared statements and cursors need %d bytes, and those of other sessions %d; the node's sessions may use %d, and one of them half of that; use RELEASE, DEALLOCATE or CLOSE"
              .formatted(sessionBytes, totalBytes - sessionBytes, limitBytes));
    }
  }
}
