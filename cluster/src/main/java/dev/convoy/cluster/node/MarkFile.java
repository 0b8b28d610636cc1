package dev.convoy.cluster.node;

import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.raft.SyncRecordFile;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.ProcessId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link HistoryMark} in shared memory, where it outlasts a restore of the disk. The
 * node runs without it after a failure. Thread-safe.
 *
 * <p>It holds no other evidence: a removal from a discarded history must not fence a restored node.
 */
final class MarkFile {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
  private static final int MAX_PROCESS_COUNT = 16;

  private final SyncRecordFile syncRecordFile;
  private final HistoryTracker history;
  private List<ProcessId> processes = List.of();
  private HistoryMark savedMark = HistoryMark.NONE;

  /**
   * @param processes the first ones that are known to have run on the data directory before {@code
   *     mark} was saved
   */
  @Tag("SavedMark")
  private record SavedMark(HistoryMark mark, List<ProcessId> processes) {}

  MarkFile(SyncRecordFile syncRecordFile, HistoryTracker history) {
    this.syncRecordFile = syncRecordFile;
    this.history = history;
  }

  /**
   * Merges the mark of an earlier process into the history. Call before any peer is answered.
   *
   * <p>Release 0.3.0 may have run on a directory of format 4 without updating the mark. For such a
   * {@code formatVersion}, the mark counts only if it was saved after {@code previousProcess}, the
   * last one that the directory names.
   */
  synchronized void restoreMark(ClusterVersion formatVersion, @Nullable ProcessId previousProcess) {
    Optional<SavedMark> saved =
        readMark()
            .filter(
                content ->
                    formatVersion.isAtLeast(ClusterVersion.V5)
                        || (previousProcess != null
                            && content.processes().contains(previousProcess)));
    saved.map(SavedMark::mark).ifPresent(history::mergeMark);
    processes =
        Stream.concat(
                saved.stream().flatMap(content -> content.processes().stream()),
                Stream.ofNullable(previousProcess))
            .distinct()
            .limit(MAX_PROCESS_COUNT)
            .toList();
  }

  private Optional<SavedMark> readMark() {
    try {
      return findPath()
          .flatMap(DurableFiles::tryReadFile)
          .map(bytes -> RecordCodec.decode(bytes, SavedMark.class));
    } catch (IOException | RuntimeException e) {
      // Nodes of other builds share the directory.
      LOG.debug("Cannot read the history mark in shared memory", e);
      return Optional.empty();
    }
  }

  /** Call periodically, since anyone may clean shared memory. */
  synchronized void saveMark() {
    HistoryMark mark = history.getMark();
    try {
      Path path = findPath().orElse(null);
      if (path != null && (!mark.equals(savedMark) || Files.notExists(path))) {
        DurableFiles.writeFile(path, RecordCodec.encode(new SavedMark(mark, processes)));
        savedMark = mark;
      }
    } catch (IOException e) {
      LOG.debug("Cannot write the history mark to shared memory", e);
    }
  }

  private Optional<Path> findPath() throws IOException {
    return syncRecordFile.findMarkPath(history.getKnowledge().clusterId());
  }
}
