package dev.convoy.cluster.migration;

import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.cluster.raft.Voters;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs of formats 1 and 2 can have entries that are too large for any peer to receive. */
public final class UnsendableEntries {
  private static final Logger LOG = LoggerFactory.getLogger(UnsendableEntries.class);
  private static final int MAX_SENDABLE_BYTES = 256 << 20;

  private UnsendableEntries() {}

  /** Removes them from all replicas in {@code replicasDirectory}, which must be closed. */
  public static void removeFrom(Path replicasDirectory, int localNodeId) throws IOException {
    if (Files.isDirectory(replicasDirectory)) {
      for (Path directory : DurableFiles.listDirectory(replicasDirectory)) {
        if (Files.isDirectory(directory)) {
          truncateLog(directory, localNodeId, MAX_SENDABLE_BYTES);
        }
      }
    }
  }

  /**
   * Removes the first entry above {@code maxBytes} that only a peer's acknowledgement could have
   * committed, and all later ones.
   */
  public static void truncateLog(Path directory, int localNodeId, int maxBytes) throws IOException {
    StoredReplica replica = new StoredReplica(directory);
    for (long index : replica.listLargeEntries(maxBytes)) {
      NavigableMap<Long, Voters> votersByIndex = replica.readConfigurations();
      if (votersByIndex
          .tailMap(Objects.requireNonNullElse(votersByIndex.floorKey(index), 0L))
          .values()
          .stream()
          .noneMatch(voters -> voters.hasQuorum(id -> id == localNodeId))) {
        LOG.warn(
            "Dropping the uncommitted entries from {} on in {}: the first exceeds {} bytes",
            index,
            directory,
            maxBytes);
        replica.truncateLog(index - 1);
        return;
      }
    }
  }
}
