package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of one replica: vote, log and snapshot. The recovery gate changes it first, and
 * then hands it to JRaft; as a {@link LogView} it is valid until then.
 */
final class ReplicaDisk implements LogView, JRaftServiceFactory {
  static final String SNAPSHOT_DIRECTORY = "snapshot";
  static final String LOG_DIRECTORY = "log";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisk.class);

  private final Path snapshotPath;
  private final Path shutdownFile;
  private final GroupOptions options;
  private final boolean hasPeers;
  private final Runnable corruptionListener;
  private final VoteFile votes;
  private final RaftLog log;
  private volatile SnapshotDirectory snapshots;

  /** Its id is the position of the snapshot. */
  private volatile ConfigurationEntry snapshotConfiguration = new ConfigurationEntry();

  /**
   * Opens the files. With {@code hasPeers}, unreadable parts are dropped: an older disk remains.
   */
  ReplicaDisk(Path directory, GroupOptions options, boolean hasPeers, Runnable corruptionListener)
      throws IOException {
    this.corruptionListener = corruptionListener;
    this.snapshotPath = directory.resolve(SNAPSHOT_DIRECTORY);
    shutdownFile = directory.resolve("shutdown");
    this.options = options;
    this.hasPeers = hasPeers;
    snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    votes = new VoteFile(directory.resolve("vote"));
    long snapshotIndex =
        snapshots.readManifest().map(manifest -> manifest.getId().getIndex()).orElse(0L);
    log = new RaftLog(directory.resolve(LOG_DIRECTORY), hasPeers, snapshotIndex);
    try {
      alignLogWithSnapshot();
      log.removeUnsendableEntries(
          RaftLog.MAX_SENDABLE_BYTES, options.getHost().getLocalNodeId(), snapshotConfiguration);
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  void setSyncListener(SyncListener listener) {
    log.setSyncListener(listener);
    votes.setSyncListener(listener);
  }

  /** Returns whether the log lacks entries that it had synced, because a record is corrupt. */
  boolean hasDamagedLog() {
    return log.hasDroppedEntries();
  }

  VoteFile getVotes() {
    return votes;
  }

  RaftLog getLog() {
    return log;
  }

  SnapshotDirectory getSnapshots() {
    return snapshots;
  }

  long getSnapshotIndex() {
    return snapshotConfiguration.getId().getIndex();
  }

  /**
   * Returns the end of the synced log, or of the snapshot that JRaft started with, also after a
   * write has failed. Reads no file.
   */
  LogPosition getSyncedPosition() {
    long lastIndex = log.getLastLogIndex();
    // An empty log has term 0.
    return new LogPosition(log.getTerm(lastIndex), lastIndex)
        .max(new LogPosition(getTerm(getSnapshotIndex()), getSnapshotIndex()));
  }

  void saveCleanShutdown(CleanShutdown shutdown) throws IOException {
    DurableFiles.writeFile(shutdownFile, RecordCodec.encode(shutdown));
  }

  /** Returns the record of the last shutdown, and adds the process {@code incarnation} to it. */
  @Nullable CleanShutdown claimCleanShutdown(long incarnation) throws IOException {
    CleanShutdown shutdown =
        DurableFiles.readFile(shutdownFile)
            .map(bytes -> RecordCodec.decode(bytes, CleanShutdown.class))
            .orElse(null);
    if (shutdown != null) {
      saveCleanShutdown(shutdown.withWaitingIncarnation(incarnation));
    }
    return shutdown;
  }

  /** Call before the replica starts, and sync the directory afterwards. */
  void deleteCleanShutdown() throws IOException {
    Files.deleteIfExists(shutdownFile);
  }

  void copySnapshot(String uri, BooleanSupplier isCancelled) throws IOException {
    snapshots.copySnapshot(uri, isCancelled);
    alignLogWithSnapshot();
  }

  /** Discards the snapshot and the log, which is useless without it. */
  void discardData(List<String> corruptFiles) throws IOException {
    if (getSnapshotIndex() > 0) {
      snapshots.discardSnapshot(corruptFiles);
    }
    snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    snapshotConfiguration = new ConfigurationEntry();
    log.clear(1);
  }

  /** Clears a log that does not continue the snapshot. */
  private void alignLogWithSnapshot() throws IOException {
    Optional<ConfigurationEntry> manifest = snapshots.readManifest();
    if (manifest.isEmpty()) {
      requirePeers("the manifest in " + snapshotPath + " is corrupt");
      DurableFiles.deleteDirectory(snapshotPath);
      snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    }
    ConfigurationEntry configuration = manifest.orElseGet(ConfigurationEntry::new);
    long index = configuration.getId().getIndex();
    if (log.getFirstLogIndex() > index + 1) {
      requirePeers("the entries between " + snapshotPath + " and the log are missing");
    }
    LogEntry entry = log.getEntry(index);
    // A log whose corrupt record at index was dropped may be one that the snapshot has replaced.
    boolean continuesSnapshot =
        log.getFirstLogIndex() == index + 1
            ? log.getLastLogIndex() == index
                || log.getTerm(index + 1) >= configuration.getId().getTerm()
            : entry != null && entry.getId().equals(configuration.getId());
    if (!continuesSnapshot) {
      log.clear(index + 1);
    }
    snapshotConfiguration = configuration;
  }

  private void requirePeers(String damage) throws IOException {
    if (!hasPeers) {
      throw new IOException(damage + ", and no other replica exists");
    }
    LOG.warn("Fetching the replica from peers: {}", damage);
  }

  @Override
  public LogPosition getLastPosition() {
    long index = Math.max(log.getLastLogIndex(), getSnapshotIndex());
    long term = getTerm(index);
    if (term == 0 && index > 0) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot read entry " + index + " of " + options.getGroupName());
    }
    return new LogPosition(term, index);
  }

  @Override
  public long getFirstIndex() {
    return log.getFirstLogIndex();
  }

  @Override
  public long getTerm(long index) {
    ConfigurationEntry snapshot = snapshotConfiguration;
    return index == snapshot.getId().getIndex() ? snapshot.getId().getTerm() : log.getTerm(index);
  }

  @Override
  public @Nullable LogEntry findEntry(long index) {
    return log.getEntry(index);
  }

  @Override
  public ConfigurationEntry getLastConfiguration() {
    return log.findLastConfiguration().orElse(snapshotConfiguration);
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
    return log;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
    return snapshots;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
    return votes;
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }
}
