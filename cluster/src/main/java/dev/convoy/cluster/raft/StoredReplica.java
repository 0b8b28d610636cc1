package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The files of a replica that is not open. They may be absent. */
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

  /**
   * Loads the snapshot and the log into {@code state}, and returns false if the log is damaged or
   * an entry meets a corrupt file. Throws XX001 if the snapshot cannot be loaded.
   */
  boolean replayInto(ReplicatedState state, Predicate<String> isSegmentFile) throws IOException {
    Optional<Path> snapshot = findSnapshot();
    try {
      if (snapshot.isPresent()) {
        if (SnapshotIdentity.isManifestIntact(snapshot.get())) {
          SnapshotDirectory.createMissingFiles(
              snapshot.get(),
              SnapshotIdentity.parseManifest(snapshot.get()).getFilesList().stream()
                  .map(file -> file.getName())
                  .filter(isSegmentFile)
                  .toList());
        }
        state.restore(snapshot.get());
      }
    } catch (NoSuchFileException failure) {
      throw new SqlException(SqlState.DATA_CORRUPTED, failure.getFile() + " is missing", failure);
    }
    try {
      readCommands(state::apply);
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.DATA_CORRUPTED) {
        throw failure;
      }
      return false;
    }
    return !new StoredLog(logDirectory).isDamaged();
  }

  /** Returns the argument for {@link ReplicatedState#restore}. */
  public Optional<Path> findSnapshot() {
    return snapshotIndex == 0
        ? Optional.empty()
        : Optional.of(snapshotDirectory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + snapshotIndex));
  }

  /**
   * Passes the commands after the snapshot to {@code consumer}, committed or not. Stops before the
   * first entry that is missing or corrupt.
   */
  public void readCommands(BiConsumer<byte[], LogPosition> consumer) throws IOException {
    StoredLog log = new StoredLog(logDirectory);
    for (StoredLog.Location record : listRecords(log)) {
      LogEntry entry = log.readEntry(record);
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData().hasRemaining()) {
        consumer.accept(StateApplier.getBytes(entry.getData()), record.position());
      }
    }
  }

  /**
   * Passes the entries after the last gap to {@code consumer}, also those that the snapshot covers.
   * An entry without a command has no bytes.
   */
  public void readRetainedEntries(BiConsumer<byte[], LogPosition> consumer) throws IOException {
    StoredLog log = new StoredLog(logDirectory);
    List<StoredLog.Location> records = new ArrayList<>();
    for (StoredLog.Location record : log.getRecords()) {
      if (!records.isEmpty()
          && record.position().index() != records.getLast().position().index() + 1) {
        records.clear();
      }
      records.add(record);
    }
    for (StoredLog.Location record : records) {
      LogEntry entry = log.readEntry(record);
      boolean hasCommand = entry.getType() == EntryType.ENTRY_TYPE_DATA;
      consumer.accept(
          hasCommand ? StateApplier.getBytes(entry.getData()) : new byte[0], record.position());
    }
  }

  private List<StoredLog.Location> listRecords(StoredLog log) {
    long lastIndex = log.findIntactEnd(snapshotIndex);
    return log.getRecords().stream()
        .filter(
            record ->
                record.position().index() > snapshotIndex && record.position().index() <= lastIndex)
        .toList();
  }

  /** Returns the indexes of the entries after the snapshot that exceed {@code maxBytes}. */
  public List<Long> listLargeEntries(int maxBytes) throws IOException {
    return listRecords(new StoredLog(logDirectory)).stream()
        .filter(record -> record.endOffset() - record.offset() - LogFormat.HEADER_BYTES > maxBytes)
        .map(record -> record.position().index())
        .toList();
  }

  /** Returns the voters of the snapshot and of each configuration entry, by index. */
  public NavigableMap<Long, Voters> readConfigurations() throws IOException {
    NavigableMap<Long, Voters> votersByIndex = new TreeMap<>();
    Optional<Path> snapshot = findSnapshot();
    if (snapshot.isPresent() && SnapshotIdentity.isManifestIntact(snapshot.get())) {
      votersByIndex.put(
          snapshotIndex,
          PeerIds.toVoters(
              SnapshotIdentity.toConfiguration(
                  SnapshotIdentity.parseManifest(snapshot.get()).getMeta())));
    }
    for (LogEntry entry : new StoredLog(logDirectory).getConfigurationEntries()) {
      votersByIndex.put(entry.getId().getIndex(), PeerIds.toVoters(RaftLog.toConfiguration(entry)));
    }
    return votersByIndex;
  }

  /** Removes the entries after {@code lastKeptIndex}. A damaged log is left to its repair. */
  public void truncateLog(long lastKeptIndex) throws IOException {
    StoredLog stored = new StoredLog(logDirectory);
    if (!stored.isDamaged()) {
      RaftLog log = new RaftLog(stored);
      try {
        log.removeAfter(lastKeptIndex);
      } finally {
        log.close();
      }
    }
  }
}
