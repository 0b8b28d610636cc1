package dev.convoy.cluster.node;

import dev.convoy.cluster.membership.Evidence;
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
 * A node's {@link Evidence} in shared memory, which outlasts the loss or the restore of its disk.
 * The node runs without it after a failure. Thread-safe.
 */
final class EvidenceCopy {
  private static final Logger LOG = LoggerFactory.getLogger(EvidenceCopy.class);
  private static final String FILE_SUFFIX = "-evidence";

  private final SyncRecordFile syncRecordFile;
  private Evidence saved = Evidence.NONE;

  EvidenceCopy(SyncRecordFile syncRecordFile) {
    this.syncRecordFile = syncRecordFile;
  }

  /** Returns what an earlier process of this node has left in the cluster {@code clusterId}. */
  Optional<Evidence> readEvidence(long clusterId) {
    try {
      return findPath(clusterId)
          .flatMap(DurableFiles::tryReadFile)
          .map(bytes -> RecordCodec.decode(bytes, Evidence.class));
    } catch (IOException | RuntimeException e) {
      // A node of another build may have written the file.
      LOG.debug("Cannot read the evidence in shared memory", e);
      return Optional.empty();
    }
  }

  /** Call periodically, since anyone may clean shared memory. */
  synchronized void saveEvidence(Evidence evidence) {
    try {
      Path path = findPath(evidence.knowledge().clusterId()).orElse(null);
      if (path != null && (!evidence.equals(saved) || Files.notExists(path))) {
        DurableFiles.writeFile(path, RecordCodec.encode(evidence));
        saved = evidence;
      }
    } catch (IOException e) {
      LOG.debug("Cannot write the evidence to shared memory", e);
    }
  }

  private Optional<Path> findPath(long clusterId) throws IOException {
    return syncRecordFile
        .findPath(clusterId)
        .map(path -> path.resolveSibling(path.getFileName() + FILE_SUFFIX));
  }
}
