package dev.convoy.cluster.node;

import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.raft.SyncRecordFile;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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

  private final SyncRecordFile syncRecordFile;
  private final HistoryTracker history;
  private HistoryMark savedMark = HistoryMark.NONE;

  MarkFile(SyncRecordFile syncRecordFile, HistoryTracker history) {
    this.syncRecordFile = syncRecordFile;
    this.history = history;
  }

  /** Merges the mark of an earlier process into the history. Call before any peer is answered. */
  void restoreMark() {
    try {
      findPath()
          .flatMap(DurableFiles::tryReadFile)
          .map(bytes -> RecordCodec.decode(bytes, HistoryMark.class))
          .ifPresent(history::mergeMark);
    } catch (IOException | RuntimeException e) {
      // Nodes of other builds share the directory.
      LOG.debug("Cannot read the history mark in shared memory", e);
    }
  }

  /** Call periodically, since anyone may clean shared memory. */
  synchronized void saveMark() {
    HistoryMark mark = history.getMark();
    try {
      Path path = findPath().orElse(null);
      if (path != null && (!mark.equals(savedMark) || Files.notExists(path))) {
        DurableFiles.writeFile(path, RecordCodec.encode(mark));
        savedMark = mark;
      }
    } catch (IOException e) {
      LOG.debug("Cannot write the history mark to shared memory", e);
    }
  }

  private Optional<Path> findPath() throws IOException {
    return syncRecordFile
        .findPath(history.getKnowledge().clusterId())
        .map(path -> path.resolveSibling(path.getFileName() + "-mark"));
  }
}
