package dev.convoy.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log for the Raft logs of a node's shards, so that their small appends share one
 * sync. Each append then goes to the page cache of its own file. A <em>checkpoint</em> syncs those
 * files, and empties one of the two files of this log. Thread-safe. See
 * journal/decisions/cluster/cheap_shards.md.
 */
final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);

  private static final int CHECKPOINT_BYTES = 8 << 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A file grows to this size while the checkpoint of the other one lasts. */
  private static final int MAX_FILE_BYTES = 4 * CHECKPOINT_BYTES;

  private final Executor executor;
  private final Object checkpointLock = new Object();
  private SharedLogFile activeFile;
  private SharedLogFile previousFile;
  private boolean isRecovered;
  private boolean isClosed;
  private boolean isCheckpointScheduled;

  /**
   * The first {@link #checkpoint} replays what an earlier process has left in {@code directory}.
   */
  SharedLog(Path directory, Executor executor) {
    this.executor = executor;
    activeFile = new SharedLogFile(directory, "shared-log-0");
    previousFile = new SharedLogFile(directory, "shared-log-1");
  }

  /**
   * Syncs {@code writes}, and then runs {@code cacheWriter}, which repeats them in their own files.
   * Returns false if the caller must sync the same bytes itself.
   */
  synchronized boolean tryAppend(List<LogWrite> writes, Runnable cacheWriter) {
    if ((activeFile.getByteCount() >= CHECKPOINT_BYTES || activeFile.needsReplay())
        && !isCheckpointScheduled) {
      isCheckpointScheduled = true;
      executor.execute(this::checkpointInBackground);
    }
    if (activeFile.getByteCount() >= MAX_FILE_BYTES || activeFile.needsReplay()) {
      return false;
    }
    try {
      activeFile.append(writes);
    } catch (IOException e) {
      LOG.debug("Cannot write the shared log", e);
      return false;
    }
    cacheWriter.run();
    return true;
  }

  /** Call when a write to a log has failed. The kernel may have dropped its cached writes too. */
  synchronized void requireReplay() {
    activeFile.requireReplay();
    previousFile.requireReplay();
  }

  /**
   * Makes all earlier appends durable in their own files, and prevents their replay. Call before a
   * log is opened, truncated at its end or deleted.
   */
  void checkpoint() throws IOException {
    synchronized (checkpointLock) {
      if (isClosed) {
        return;
      }
      // Either file of an earlier process may be the older one.
      SharedLogFile.checkpoint(
          isRecovered ? List.of(previousFile) : List.of(previousFile, activeFile));
      isRecovered = true;
      synchronized (this) {
        SharedLogFile emptyFile = previousFile;
        previousFile = activeFile;
        activeFile = emptyFile;
      }
      SharedLogFile.checkpoint(List.of(previousFile));
    }
  }

  /** Call after all logs are closed. */
  void close() {
    synchronized (checkpointLock) {
      if (!isClosed && tryCheckpoint()) {
        activeFile.delete();
        previousFile.delete();
      }
      isClosed = true;
    }
  }

  private void checkpointInBackground() {
    if (!tryCheckpoint()) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
    synchronized (this) {
      isCheckpointScheduled = false;
    }
  }

  private boolean tryCheckpoint() {
    try {
      checkpoint();
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot sync the logs of the shards: {}", e.toString());
      return false;
    }
  }
}
