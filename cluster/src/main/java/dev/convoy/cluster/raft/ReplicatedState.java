package dev.convoy.cluster.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The deterministic state machine of one replica. It starts empty. */
public interface ReplicatedState extends AutoCloseable {
  /** The state after one entry. It is written out while later entries are applied. */
  interface Capture extends AutoCloseable {
    /**
     * Writes and syncs files. Returns their checksums by name; equal files are not sent again.
     *
     * @throws java.io.SyncFailedException if a file of the state itself may have lost its content
     */
    Map<String, String> writeTo(Path directory) throws IOException;

    @Override
    void close();
  }

  /** Creates the states of one group. */
  interface Factory<S extends ReplicatedState> {
    /**
     * Creates an empty state that may use {@code workDirectory}, and runs {@code
     * corruptionListener} when it reads a corrupt file.
     */
    S createState(Path workDirectory, Runnable corruptionListener);

    /** Returns whether a file that {@link Capture#writeTo} wrote still has its checksum. */
    boolean isFileIntact(Path directory, String name, String checksum);

    /**
     * Returns whether the file's checksum is a hash of its content, and a state without peers
     * serves its other data if the file is corrupt.
     */
    default boolean isSegmentFile(String name) {
      return false;
    }
  }

  /** Applies a committed entry and returns the reply. An exception restarts the replica. */
  Object apply(byte[] command, LogPosition position);

  Capture capture();

  /** Returns whether the log must be kept for a replay, so that a capture cannot be written. */
  default boolean needsLogReplay() {
    return false;
  }

  /** Returns whether the state lacks a commit of its log, which a peer may have applied. */
  default boolean hasDiverged() {
    return false;
  }

  /** Returns the size of the files that a capture would link. */
  default long getStoredBytes() {
    return 0;
  }

  /** Returns the total size of the files deleted so far, which an old snapshot keeps on disk. */
  default long getDeletedBytes() {
    return 0;
  }

  /** Returns whether the disk is nearly full, so that old files and log entries must go early. */
  default boolean isShortOfSpace() {
    return false;
  }

  /** Replaces the state with the one that a {@link Capture} wrote, on any replica. */
  void restore(Path directory) throws IOException;

  @Override
  void close();
}
