package dev.convoy.cluster.raft;

import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots of a replica whose manifests are corrupt. Their segments may be the last intact
 * copies, so peers can fetch them by checksum until the replica has passed its recovery gate.
 */
final class DamagedSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedSnapshots.class);
  private static final String PREFIX = "damaged-snapshot-";

  private final Path replicaDirectory;

  /**
   * The checksums of the files that were found intact, so that no later chunk reads a whole file.
   */
  private final Map<Path, String> verifiedChecksums = new ConcurrentHashMap<>();

  DamagedSnapshots(Path replicaDirectory) {
    this.replicaDirectory = replicaDirectory;
  }

  /** Moves {@code snapshotDirectory} here. */
  void addSnapshot(Path snapshotDirectory) throws IOException {
    DurableFiles.publishFile(
        snapshotDirectory, replicaDirectory.resolve(PREFIX + UUID.randomUUID()));
  }

  /** Returns null if no snapshot has the file. Thread-safe. */
  byte @Nullable [] readChunk(ReplicatedState.Factory<?> factory, RaftProtocol.ReadFile request)
      throws IOException {
    for (Path directory : listDirectories()) {
      Path file = directory.resolve(request.name());
      if (factory.isSegmentFile(request.name())
          && directory.equals(file.getParent())
          && (request.checksum().equals(verifiedChecksums.get(file))
              || factory.isFileIntact(directory, request.name(), request.checksum()))) {
        verifiedChecksums.put(file, request.checksum());
        return SnapshotDirectory.readChunk(directory, request);
      }
    }
    return null;
  }

  /** Call once the replica has passed its gate. Only an accepted loss leaves their rows missing. */
  void releaseSnapshots(StartReason reason) throws IOException {
    for (Path directory : listDirectories()) {
      if (reason instanceof StartReason.LossAccepted) {
        Path archive = directory.resolveSibling("archived-" + directory.getFileName());
        DurableFiles.publishFile(directory, archive);
        LOG.warn("The group continues without {}, which may be deleted", archive);
      } else {
        DurableFiles.deleteDirectory(directory);
      }
    }
  }

  private List<Path> listDirectories() throws IOException {
    return DurableFiles.listDirectory(replicaDirectory).stream()
        .filter(path -> path.getFileName().toString().startsWith(PREFIX))
        .toList();
  }
}
