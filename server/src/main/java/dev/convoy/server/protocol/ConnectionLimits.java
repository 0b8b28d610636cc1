package dev.convoy.server.protocol;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds a node's client sockets and sessions. Thread-safe. */
final class ConnectionLimits {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimits.class);
  private static final int RESERVED_SESSION_COUNT = 3;
  // Sockets beyond the session limit, which are authenticating, cancelling or being refused.
  private static final int MAX_EXTRA_SOCKET_COUNT = 256;

  private final int maxSessionCount;
  private final int maxSocketCount;
  private int sessionCount;

  /**
   * Clients get at most half of {@code descriptorLimit}; storage and the other nodes need the rest.
   */
  ConnectionLimits(int maxConnectionCount, long descriptorLimit) {
    int extraSocketCount = (int) Math.min(MAX_EXTRA_SOCKET_COUNT, descriptorLimit / 16);
    maxSessionCount = (int) Math.min(maxConnectionCount, descriptorLimit / 2 - extraSocketCount);
    maxSocketCount = maxSessionCount + extraSocketCount;
    if (maxSessionCount < maxConnectionCount) {
      LOGGER.warn(
          "--max-connections is reduced from {} to {}, because the process may open only {} files; raise ulimit -n",
          maxConnectionCount,
          maxSessionCount,
          descriptorLimit);
    }
  }

  int getMaxSocketCount() {
    return maxSocketCount;
  }

  /** Raises 53300 if the node has no room for another session of this kind. */
  synchronized void acquireSession(boolean isSuperuser) {
    int reservedCount = Math.min(RESERVED_SESSION_COUNT, maxSessionCount / 2);
    if (sessionCount >= maxSessionCount - (isSuperuser ? 0 : reservedCount)) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many clients already; --max-connections and ulimit -n allow %d on this node, of which %d are reserved for superusers"
              .formatted(maxSessionCount, reservedCount));
    }
    sessionCount++;
  }

  synchronized void releaseSession() {
    sessionCount--;
  }
}
