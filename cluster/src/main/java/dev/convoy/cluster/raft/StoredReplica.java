package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads the files of a replica that is not open, and changes none. They may be absent. */
public final class StoredReplica {
  private final Path snapshotDirectory;
  private final Path logDirectory;
  private final long snapshotIndex;

  public StoredReplica(Path directory) throws IOException {
    snapshotDirectory = directory.resolve(ReplicaDisk.SNAPSHOT_DIRECTORY);
    logDirectory = directory.resolve(ReplicaDisk.LOG_DIRECTORY);
    snapshotIndex = Files.exists(snapshotDirectory) ? findSnapshotIndex(snapshotDirectory) : 0;
  }

  private static long findSnapshotIndex(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
        .mapToLong(name -> Long.parseLong(name.substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length())))
        .max()
        .orElse(0);
  }

  /** Returns the argument for {@link ReplicatedState#restore}. */
  public Optional<Path> findSnapshot() {
    return snapshotIndex == 0
        ? Optional.empty()
        : Optional.of(snapshotDirectory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + snapshotIndex));
  }

  /**
   * Passes the commands after the snapshot to {@code consumer}, committed or not. Stops before the
   * first entry that is missing, corrupt, or too large to have reached a peer.
   */
  public void readCommands(BiConsumer<byte[], LogPosition> consumer) throws IOException {
    if (Files.notExists(logDirectory)) {
      return;
    }
    long nextIndex = snapshotIndex + 1;
    for (long firstIndex : LogFile.listFirstIndexes(logDirectory)) {
      if (firstIndex > nextIndex) {
        return;
      }
      List<byte[]> records = readRecords(firstIndex);
      for (; nextIndex < firstIndex + records.size(); nextIndex++) {
        byte[] body = records.get((int) (nextIndex - firstIndex));
        if (body.length > RaftLog.MAX_SENDABLE_BYTES) {
          return;
        }
        LogEntry entry = V2Decoder.INSTANCE.decode(body);
        if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData().hasRemaining()) {
          consumer.accept(
              StateApplier.getBytes(entry.getData()),
              new LogPosition(entry.getId().getTerm(), nextIndex));
        }
      }
    }
  }

  private List<byte[]> readRecords(long firstIndex) throws IOException {
    LogFile file = new LogFile(logDirectory, firstIndex);
    try {
      List<byte[]> records = new ArrayList<>();
      var _ = file.load(records::add);
      return records;
    } finally {
      file.close();
    }
  }
}
