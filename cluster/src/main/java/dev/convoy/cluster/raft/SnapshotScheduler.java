package dev.convoy.cluster.raft;

import com.google.common.annotations.VisibleForTesting;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica saves a Raft snapshot. That truncates the log, and frees the files that
 * the previous snapshot kept after compaction had deleted them.
 */
final class SnapshotScheduler {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Deleted files may take this much space, or an eighth of the stored bytes if that is more. */
  private static final long MIN_GARBAGE_LIMIT_BYTES = 128 << 20;

  /** On a nearly full disk, a log may have only one part in this many of its limit. */
  private static final int FULL_DISK_LOG_DIVISOR = 16;

  /** A save links every file, so the idle interval grows by this much per unit of stored bytes. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long STORED_BYTES_PER_INTERVAL = 16 << 20;

  /** Scales the limits: replicas with equal ages and loads would otherwise all save at once. */
  private final double jitterFactor = ThreadLocalRandom.current().nextDouble(0.7, 1);

  private final JRaftNode node;
  private final RaftLog log;
  private final ReplicatedState state;
  private final Executor executor;
  private volatile boolean isSaving;
  private volatile long savedIndex;
  private volatile long savedLogBytes;
  private volatile long savedDeletedBytes;
  private volatile long saveNanos = System.nanoTime();

  SnapshotScheduler(JRaftNode node, RaftLog log, ReplicatedState state, Executor executor) {
    this.node = node;
    this.log = log;
    this.state = state;
    this.executor = executor;
  }

  /** Returns whether deleted files wait for a snapshot that JRaft saves only after a new entry. */
  boolean needsEntry() {
    return !isSaving && hasGarbage() && node.getAppliedIndex() == savedIndex;
  }

  /** Call from one thread. */
  void saveIfDue(long maxLogBytes) {
    long elapsedNanos = System.nanoTime() - saveNanos;
    if (isSaving || elapsedNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    long index = node.getAppliedIndex();
    long logBytes = log.getAppendedBytes();
    long deletedBytes = index == savedIndex ? savedDeletedBytes : state.getDeletedBytes();
    boolean isUrgent =
        index != savedIndex
            && (isLogTooLong(logBytes - savedLogBytes, maxLogBytes) || hasGarbage());
    // Without a new entry, a save drops the log that JRaft keeps for lagging followers.
    boolean isDue = isUrgent || (isIdleIntervalOver() && node.getFirstIndex() <= index);
    if (isDue) {
      isSaving = true;
      // Not on the caller's thread, which must notice a stalled disk while an entry holds the
      // state.
      executor.execute(
          () -> {
            if (state.needsLogReplay()) {
              isSaving = false;
            } else {
              node.snapshot(status -> finishSave(status.isOk(), index, logBytes, deletedBytes));
            }
          });
    }
  }

  @VisibleForTesting
  boolean isLogTooLong(long logBytes, long maxLogBytes) {
    return logBytes > jitterFactor * maxLogBytes
        || (logBytes > maxLogBytes / FULL_DISK_LOG_DIVISOR && state.isShortOfSpace());
  }

  @VisibleForTesting
  boolean hasGarbage() {
    long garbageBytes = state.getDeletedBytes() - savedDeletedBytes;
    return garbageBytes > Math.max(MIN_GARBAGE_LIMIT_BYTES, state.getStoredBytes() / 8)
        || (garbageBytes > 0 && (isIdleIntervalOver() || state.isShortOfSpace()));
  }

  private boolean isIdleIntervalOver() {
    return System.nanoTime() - saveNanos
        > jitterFactor
            * IDLE_INTERVAL_NANOS
            * (1 + (double) state.getStoredBytes() / STORED_BYTES_PER_INTERVAL);
  }

  private void finishSave(boolean isSaved, long index, long logBytes, long deletedBytes) {
    if (isSaved) {
      savedIndex = index;
      savedLogBytes = logBytes;
      savedDeletedBytes = deletedBytes;
    }
    saveNanos = System.nanoTime();
    isSaving = false;
  }
}
