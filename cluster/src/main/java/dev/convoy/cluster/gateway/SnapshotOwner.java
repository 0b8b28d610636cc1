package dev.convoy.cluster.gateway;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/**
 * The transaction for which snapshots are pinned. Those of a session can be <em>ended</em>, all at
 * once: it then gets no further snapshot, and commits no write. Thread-safe.
 */
final class SnapshotOwner {
  private volatile int processId;
  private volatile boolean isEnded;

  /** {@code processId} is 0 for the work of the node itself, which is never ended. */
  SnapshotOwner(int processId) {
    this.processId = processId;
  }

  int getProcessId() {
    return processId;
  }

  void setProcessId(int newProcessId) {
    processId = newProcessId;
  }

  void markEnded() {
    isEnded = true;
  }

  boolean isEnded() {
    return isEnded;
  }

  void requireNotEnded() {
    if (isEnded) {
      throw createFailure();
    }
  }

  static SqlException createFailure() {
    return new SqlException(
        SqlState.SNAPSHOT_TOO_OLD,
        "snapshot too old: it was ended, because the deleted rows that it retained were filling the disk or the memory of a node");
  }
}
