package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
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
  private final DamagedSnapshots damagedSnapshots;
  private final List<DamagedLog> damagedLogs = new CopyOnWriteArrayList<>();
  private volatile boolean hasAttemptedRepair;
  private volatile SnapshotDirectory snapshots;

  /** Its id is the position of the snapshot. */
  private volatile ConfigurationEntry snapshotConfiguration = new ConfigurationEntry();

  /**
   * Opens the files. A damaged log is rebuilt as far as its intact records allow. With {@code
   * hasPeers}, a snapshot whose manifest is corrupt joins the {@link DamagedSnapshots}.
   */
  ReplicaDisk(Path directory, GroupOptions options, boolean hasPeers, Runnable corruptionListener)
      throws IOException {
    this.corruptionListener = corruptionListener;
    this.snapshotPath = directory.resolve(SNAPSHOT_DIRECTORY);
    damagedSnapshots = new DamagedSnapshots(directory);
    shutdownFile = directory.resolve("shutdown");
    this.options = options;
    this.hasPeers = hasPeers;
    snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    votes = new VoteFile(directory.resolve("vote"));
    // The previous process may have ended between a rename and the sync of its directory.
    for (Path path : List.of(snapshotPath, directory, directory.resolve(".."))) {
      DurableFiles.syncPath(path);
    }
    snapshotConfiguration = readSnapshot();
    log = openLog(directory.resolve(LOG_DIRECTORY), getSnapshotIndex());
    try {
      alignLogWith(snapshotConfiguration);
      damagedLogs.addAll(DamagedLog.openAll(directory, hasPeers));
      restoreLog(DamagedLog.EntrySource.NONE);
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  void setSyncListener(SyncListener listener) {
    log.setSyncListener(listener);
    votes.setSyncListener(listener);
  }

  private RaftLog openLog(Path directory, long snapshotIndex) throws IOException {
    if (!hasPeers) {
      SyncMarker.deleteIfUnreadable(directory);
    }
    // A single replica has no other source of its entries, so it retries a failed read.
    StoredLog stored = new StoredLog(directory, hasPeers);
    if (!stored.isDamaged() && stored.getFirstIndex() <= snapshotIndex + 1) {
      return new RaftLog(stored);
    }
    LOG.warn(
        "Entry {} in {} is corrupt or missing; rebuilding the log through entry {}",
        stored.findIntactEnd(Math.min(stored.getFirstIndex() - 1, snapshotIndex)) + 1,
        directory,
        stored.getLastIndex());
    DamagedLog.renameDirectory(directory);
    return new RaftLog(new StoredLog(directory));
  }

  /** Returns whether the log lacks entries that it had synced, because a record is corrupt. */
  boolean hasDamagedLog() {
    return !damagedLogs.isEmpty();
  }

  /** Returns whether the log is damaged, and no peer has been asked for its entries yet. */
  boolean isRepairPending() {
    return hasDamagedLog() && !hasAttemptedRepair;
  }

  void finishRepairAttempt() {
    hasAttemptedRepair = true;
  }

  /**
   * Extends the log from the damaged logs and {@code peers}, and deletes those that it replaces.
   */
  void restoreLog(DamagedLog.EntrySource peers) throws IOException {
    long previousIndex = log.getLastLogIndex();
    for (DamagedLog damaged : List.copyOf(damagedLogs)) {
      if (damaged.restoreEntries(log, getSnapshotPosition(), peers)) {
        damaged.deleteFiles();
        damagedLogs.remove(damaged);
        LOG.info(
            "Repaired the log of {} through entry {}",
            options.getGroupName(),
            log.getLastLogIndex());
      }
    }
    if (hasDamagedLog() && log.getLastLogIndex() > previousIndex) {
      restoreLog(peers);
    }
  }

  /** Returns whether a peer's {@code snapshot} replaces entries that a damaged log lacks. */
  boolean needsSnapshot(LogPosition snapshot) {
    return snapshot.index() > log.getLastLogIndex()
        && damagedLogs.stream().anyMatch(damaged -> damaged.acceptsSnapshot(snapshot));
  }

  /** Ends the repair. Call once the recovery gate has decided that the group continues this log. */
  void releaseDamagedLogs() throws IOException {
    for (DamagedLog damaged : List.copyOf(damagedLogs)) {
      if (damaged.hasEntryAfter(getLastPosition())) {
        damaged.archiveFiles();
      } else {
        damaged.deleteFiles();
      }
      damagedLogs.remove(damaged);
    }
  }

  /** Answers a peer's {@link LogRepair}, also while JRaft runs. */
  RaftProtocol.EntryReply readEntry(RaftProtocol.ReadEntry request) {
    long index = request.index();
    LogPosition anchor = request.anchor();
    // In this order: a repair deletes a damaged log after it has copied its entries.
    LogEntry entry =
        damagedLogs.stream()
            .flatMap(damaged -> Stream.ofNullable(damaged.findEntry(index, anchor)))
            .findFirst()
            .orElse(null);
    if (entry == null) {
      entry = log.findEntry(index, anchor);
    }
    return new RaftProtocol.EntryReply(
        entry == null ? null : V2Encoder.INSTANCE.encode(entry),
        entry == null ? snapshots.readPosition() : LogPosition.START);
  }

  private LogPosition getSnapshotPosition() {
    return new LogPosition(snapshotConfiguration.getId().getTerm(), getSnapshotIndex());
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

  DamagedSnapshots getDamagedSnapshots() {
    return damagedSnapshots;
  }

  long getSnapshotIndex() {
    return snapshotConfiguration.getId().getIndex();
  }

  /**
   * Returns the end of the synced log, or of the snapshot that JRaft started with, also after a
   * write has failed. Reads no file.
   */
  LogPosition getSyncedPosition() {
    return log.getLastPosition().max(getSnapshotPosition());
  }

  void saveCleanShutdown(CleanShutdown shutdown) throws IOException {
    DurableFiles.writeFile(shutdownFile, RecordCodec.encode(shutdown));
  }

  /** Returns the record of the last shutdown, and adds the process {@code incarnation} to it. */
  @Nullable CleanShutdown claimCleanShutdown(long incarnation) throws IOException {
    CleanShutdown shutdown =
        DurableFiles.tryReadFile(shutdownFile)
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

  void copySnapshot(String uri) throws IOException {
    snapshots.copySnapshot(uri);
    alignLogWith(readSnapshot());
  }

  /** Discards the snapshot and the log, which is useless without it. */
  void discardData(List<String> corruptFiles) throws IOException {
    if (getSnapshotIndex() > 0) {
      snapshots.discardSnapshot(corruptFiles);
    }
    snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    snapshotConfiguration = new ConfigurationEntry();
    // A sync record must not follow a partial copy, which would then pass for an intact disk.
    log.setSyncListener(SyncListener.NONE);
    log.clear(1);
    if (corruptFiles.isEmpty()) {
      // The entries belong to a history that the group has left.
      releaseDamagedLogs();
    }
  }

  private ConfigurationEntry readSnapshot() throws IOException {
    Optional<ConfigurationEntry> manifest = snapshots.readManifest();
    if (manifest.isEmpty()) {
      if (!hasPeers) {
        throw new IOException(
            "the manifest in " + snapshotPath + " is corrupt, and no other replica exists");
      }
      LOG.warn("The manifest in {} is corrupt; fetching the replica from peers", snapshotPath);
      damagedSnapshots.addSnapshot(snapshots.getCurrentDirectory());
      DurableFiles.deleteDirectory(snapshotPath);
      snapshots = new SnapshotDirectory(snapshotPath, options, corruptionListener);
    }
    return manifest.orElseGet(ConfigurationEntry::new);
  }

  /** Clears a log that does not continue the snapshot of {@code configuration}. */
  private void alignLogWith(ConfigurationEntry configuration) throws IOException {
    long index = configuration.getId().getIndex();
    boolean continuesSnapshot =
        log.getFirstLogIndex() == index + 1
            ? log.getLastLogIndex() == index
                || log.getTerm(index + 1) >= configuration.getId().getTerm()
            : log.getTerm(index) == configuration.getId().getTerm();
    if (!continuesSnapshot) {
      log.clear(index + 1);
    }
    snapshotConfiguration = configuration;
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
