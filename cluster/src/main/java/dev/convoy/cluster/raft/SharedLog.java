package dev.convoy.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log for the Raft logs of a node's shards, so that their small appends share one
 * sync. Each append then goes to the page cache of its own file. A <em>checkpoint</em> writes the
 * appends to those files again, syncs them, and removes the appends from this log. It keeps those
 * of a group whose log fails, which affects no other group. Thread-safe. See
 * journal/decisions/cluster/cheap_shards.md.
 */
final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);

  private static final int CHECKPOINT_BYTES = 8 << 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A file grows to this size while the checkpoint of the other one lasts. */
  private static final int MAX_FILE_BYTES = 4 * CHECKPOINT_BYTES;

  private final Path directory;
  private final boolean mayFollowRollback;
  private final Executor executor;
  private final Object checkpointLock = new Object();
  private final List<SharedLogFile> files;
  private SharedLogFile activeFile;
  private SharedLogFile previousFile;
  private volatile boolean isRecovered;
  private boolean isClosed;
  private boolean isCheckpointScheduled;

  /**
   * The first {@link #checkpoint} replays what an earlier process has left in {@code directory}.
   *
   * @param formatVersion that of the directory at the start of this process, which tells whether
   *     the earlier one can have run release 0.3.0
   */
  SharedLog(Path directory, ClusterVersion formatVersion, Executor executor) {
    this.directory = directory;
    mayFollowRollback = !formatVersion.isAtLeast(ClusterVersion.V5);
    this.executor = executor;
    activeFile = new SharedLogFile(directory, "shared-log-0");
    previousFile = new SharedLogFile(directory, "shared-log-1");
    files = List.of(activeFile, previousFile);
  }

  /**
   * Syncs {@code writes}, and then runs {@code cacheWriter}, which repeats them in their own files.
   * Returns false if the caller must sync the same bytes itself.
   */
  synchronized boolean tryAppend(List<LogWrite> writes, Runnable cacheWriter) {
    if (!isRecovered) {
      return false;
    }
    if (activeFile.getByteCount() >= CHECKPOINT_BYTES && !isCheckpointScheduled) {
      isCheckpointScheduled = true;
      executor.execute(this::checkpointInBackground);
    }
    if (activeFile.getByteCount() >= MAX_FILE_BYTES) {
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

  /** Returns why the last checkpoint could not sync the log of {@code groupId}, or null. */
  @Nullable IOException findFailure(int groupId) {
    for (SharedLogFile file : files) {
      IOException failure = file.getFailures().get(groupId);
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }

  /** Runs a checkpoint, and throws if the appends of any group remain. */
  void checkpoint() throws IOException {
    synchronized (checkpointLock) {
      checkpointFiles();
      for (SharedLogFile file : files) {
        for (IOException failure : file.getFailures().values()) {
          throw failure;
        }
      }
    }
  }

  /**
   * Makes all earlier appends of {@code groupId} durable in its log, and prevents their replay.
   * Call before that log is truncated at its end.
   */
  void checkpointLog(int groupId) throws IOException {
    synchronized (checkpointLock) {
      if (!isRecovered || files.stream().anyMatch(file -> file.containsGroup(groupId))) {
        checkpointFiles();
      }
      IOException failure = findFailure(groupId);
      if (failure != null) {
        throw failure;
      }
    }
  }

  /**
   * As {@link #checkpointLog}, but moves a failing log to new files, and so to other disk blocks.
   * Call before the log is opened, read or deleted.
   */
  void checkpointClosedLog(int groupId) throws IOException {
    synchronized (checkpointLock) {
      try {
        checkpointLog(groupId);
      } catch (IOException e) {
        if (findFailure(groupId) == null) {
          throw e;
        }
        for (SharedLogFile file : files) {
          for (Path path : file.listLogPaths(groupId)) {
            LOG.warn("Copying {} to a new file: {}", path, e.toString());
            copyLogFile(groupId, path);
          }
        }
        checkpointLog(groupId);
      }
    }
  }

  /**
   * Keeps the first version of the file under another name. The file system would otherwise give
   * its failing blocks to the next copy, or to the metadata log.
   */
  private void copyLogFile(int groupId, Path path) throws IOException {
    Path archive =
        directory.resolve("archived-" + RaftHost.getGroupName(groupId) + "-" + path.getFileName());
    if (Files.notExists(archive, LinkOption.NOFOLLOW_LINKS)) {
      Files.createLink(archive, path);
    }
    DurableFiles.replaceFile(path, StoredLog.readPages(path));
  }

  private void checkpointFiles() throws IOException {
    if (isClosed) {
      return;
    }
    if (!isRecovered) {
      activeFile.loadWrites(mayFollowRollback);
      previousFile.loadWrites(mayFollowRollback);
      activeFile.checkpoint();
    }
    previousFile.checkpoint();
    synchronized (this) {
      SharedLogFile nextFile = previousFile;
      previousFile = activeFile;
      activeFile = nextFile;
      isRecovered = true;
    }
    previousFile.checkpoint();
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
