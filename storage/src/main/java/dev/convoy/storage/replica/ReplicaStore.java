package dev.convoy.storage.replica;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.checkpoint.CheckpointLoader;
import dev.convoy.storage.migration.CommandReplay;
import dev.convoy.storage.migration.ManifestConverter;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummarizer;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.PreparePreview;
import dev.convoy.storage.write.PreservedRows;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.TransactionState;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * One shard replica. Thread-safe. Scans never wait for commands, and commands wait for compaction
 * only while it is far behind.
 */
public final class ReplicaStore implements AutoCloseable {

  /** The most heap that the committed recent rows of one replica should take. */
  public static final long MAX_RECENT_BYTES = 16 << 20;

  private static final int MAX_REMOVAL_COUNT = 2048;

  private final SegmentFiles files;
  private final DiskSpace diskSpace;
  private final CompactionPolicy policy;
  private final CompactionRunner runner;
  private final MarkSpiller spiller;
  // Held by whatever changes the state or needs all of it.
  private final Object commandLock = new Object();
  private final WriteThrottle throttle = new WriteThrottle();
  private volatile long recentByteLimit = MAX_RECENT_BYTES;
  private volatile boolean hasFullPeer;
  private volatile ReplicaState state;
  private boolean isClosed;

  /**
   * Creates an empty store and clears {@code directory}: durable state is a checkpoint plus the log
   * after it.
   *
   * @param corruptionListener is told when a stored block fails its checksum; it must not block
   * @param hasPeers whether another replica can replace a corrupt file
   */
  public ReplicaStore(
      Path directory,
      Executor compactionExecutor,
      Consumer<SqlException> corruptionListener,
      BooleanSupplier hasPeers,
      DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
    this.files = new SegmentFiles(directory, corruptionListener, hasPeers);
    state = new ReplicaState(files);
    policy = new CompactionPolicy(commandLock, () -> state, diskSpace);
    spiller = new MarkSpiller(commandLock, () -> state, files, compactionExecutor);
    runner =
        new CompactionRunner(
            commandLock,
            () -> state,
            files,
            diskSpace,
            compactionExecutor,
            corruptionListener,
            spiller);
  }

  /**
   * Applies the next command of the log. After an exception (XX001, or an I/O failure) the store
   * must be restored.
   */
  public CommandResult apply(ShardCommand command) {
    CommandResult result;
    synchronized (commandLock) {
      result = getOpenState().apply(command);
    }
    if (command instanceof ShardCommand.Compact) {
      runner.startLoggedCompaction(recentByteLimit);
    } else if (command instanceof ShardCommand.Resolve) {
      runner.scheduleCompaction();
    } else if (command instanceof ShardCommand.Prepare prepare) {
      spiller.recordMarks(prepare.deletedRowIds().length);
    }
    return result;
  }

  /** As {@link #apply}, for a log entry that precedes the first cluster version. */
  public <T> T replayLegacyEntry(Function<CommandReplay, T> entry) {
    T result;
    boolean hasNewJob;
    synchronized (commandLock) {
      ReplicaState current = getOpenState();
      long compactionCount = current.compactionCount;
      result = entry.apply(new CommandReplay(current));
      hasNewJob = current.compactionCount > compactionCount;
    }
    if (hasNewJob) {
      runner.startLoggedCompaction(recentByteLimit);
    }
    return result;
  }

  /** See {@link PreparePreview#predictResult}. */
  public Optional<CommandResult> predictResult(ShardCommand.Prepare prepare) {
    synchronized (commandLock) {
      try {
        return isClosed ? Optional.empty() : PreparePreview.predictResult(state, prepare);
      } catch (SqlException _) {
        // Applying the prepare reports the corrupt block.
        return Optional.empty();
      }
    }
  }

  private ReplicaState getOpenState() {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
    return state;
  }

  /**
   * Makes later commands follow the rules of {@code clusterVersion}, unless the store has a higher
   * one. Every commit that precedes the first cluster version must be resolved.
   */
  public void raiseClusterVersion(ClusterVersion clusterVersion) {
    synchronized (commandLock) {
      ReplicaState current = getOpenState();
      if (!current.clusterVersion.isAtLeast(clusterVersion)) {
        new CommandReplay(current).abortUnverifiedTransactions();
        current.clusterVersion = clusterVersion.requireKnown();
      }
    }
  }

  public ClusterVersion getClusterVersion() {
    return state.clusterVersion;
  }

  /** See {@link PreservedRows#acceptLoss}. */
  public void acceptLoss(AcceptedLoss loss, ShardCommand.Resolve survivors) {
    synchronized (commandLock) {
      getOpenState().preservedRows.acceptLoss(loss, survivors);
    }
  }

  /**
   * Returns the tables that had a commit at the loss at {@code lossVersion}, once that is applied.
   */
  public Optional<List<TableInventory>> listTablesAfterLoss(long lossVersion) {
    synchronized (commandLock) {
      return Optional.of(state.preservedRows)
          .filter(rows -> rows.getLossVersion() >= lossVersion)
          .map(PreservedRows::listTables);
    }
  }

  /** The caller ensures that this replica has applied every prepare that {@code snapshot} sees. */
  public TableReader createReader(ReadSnapshot snapshot) {
    return (request, task) -> state.startScan(snapshot, request, task);
  }

  public long getResolvedVersion() {
    return state.resolvedVersion;
  }

  public long getHorizon() {
    return state.horizon;
  }

  public boolean isPending(TransactionId transaction) {
    TransactionState found = state.transactions.get(transaction);
    return found != null && found.isPending();
  }

  /** Returns whether the statement that has blocked a prepare is still pending. Does not block. */
  public boolean isHeld(CommandResult.Blocked lock) {
    TransactionState holder = state.transactions.get(lock.holder());
    return holder != null
        && holder.isPending()
        && holder.stampsByWriteNumber.values().stream()
            .anyMatch(
                stamp -> stamp.getStatementNumber() == lock.statementNumber() && stamp.isPending());
  }

  public List<TransactionId> getPendingTransactions() {
    return listTransactions(TransactionState::isPending);
  }

  /** Returns the pending transactions that the other replicas may lack. */
  public List<TransactionId> getUncertainTransactions() {
    return listTransactions(transaction -> transaction.isPending() && transaction.isUncertain());
  }

  private List<TransactionId> listTransactions(Predicate<TransactionState> isIncluded) {
    return state.transactions.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Sets the heap beyond which committed recent rows are flushed, also those of small tables. */
  public void setRecentByteLimit(long byteCount) {
    recentByteLimit = byteCount;
  }

  /** Sets the heap beyond which the versions of committed delete marks move to disk. */
  public void setMarkByteLimit(long byteCount) {
    spiller.setLimitBytes(byteCount);
  }

  /** Sets whether the disk of another member of the shard is nearly full. */
  public void setFullPeer(boolean isPresent) {
    hasFullPeer = isPresent;
  }

  /** Returns the heap that recent rows and delete marks take. */
  public long estimateWriteHeapBytes() {
    return state.getRecentBytes() + state.getMarkBytes();
  }

  /** Returns the heap that unresolved writes take besides their rows, marks and chunks. */
  public long estimateWriteOverheadBytes() {
    return sumOverTransactions(TransactionState::estimateOverheadBytes);
  }

  /** Returns the heap that the descriptions of the segments take. */
  public long estimateSegmentHeapBytes() {
    return sumOverTables(StoredTable::estimateSegmentBytes);
  }

  /** Returns the heap that the tables take however few rows they have. */
  public long estimateTableHeapBytes() {
    return sumOverTables(StoredTable::estimateMinimumBytes);
  }

  /** Returns the size of the chunks whose prepares have not been accepted. */
  public long getChunkBytes() {
    return sumOverTransactions(TransactionState::getChunkBytes);
  }

  private long sumOverTables(ToLongFunction<StoredTable> measure) {
    return state.tables.values().stream().mapToLong(measure).sum();
  }

  private long sumOverTransactions(ToLongFunction<TransactionState> measure) {
    return state.transactions.values().stream().mapToLong(measure).sum();
  }

  /** Returns the heap that the small writes of {@code transaction} take. */
  public long estimateHeapBytes(TransactionId transaction) {
    TransactionState found = state.transactions.get(transaction);
    return found == null ? 0 : found.heapBytes + found.getWiderSegmentBytes();
  }

  public boolean containsTable(long tableId) {
    return state.tables.containsKey(tableId);
  }

  public Set<Long> getTableIds() {
    return Set.copyOf(state.tables.keySet());
  }

  /** See {@link StoredTable#estimateRowCount}. */
  public long estimateRowCount(long tableId) {
    StoredTable table = state.tables.get(tableId);
    return table != null ? table.estimateRowCount() : 0;
  }

  /** Returns the size of each table's segment files, by table id. */
  public Map<Long, Long> measureTableBytes() {
    Map<Long, Long> byteCounts = new HashMap<>();
    state.tables.forEach(
        (tableId, table) ->
            byteCounts.put(
                tableId,
                table.getSegments().stream()
                    .mapToLong(stored -> stored.segment().getByteCount())
                    .sum()));
    return byteCounts;
  }

  /** Visits every segment that has delete marks, but reads no file. */
  public Retention measureRetention() {
    ReplicaState current;
    Set<Long> droppedTableIds;
    synchronized (commandLock) {
      current = state;
      droppedTableIds = Set.copyOf(current.dropVersions.keySet());
    }
    return Retention.measure(
        current.horizon, current.tables.values(), droppedTableIds, files.measurePinnedBytes());
  }

  /** Returns the size of all segment files. */
  public long getStoredBytes() {
    return files.getStoredBytes();
  }

  /** Returns the total size of the segments deleted so far. A checkpoint may still link them. */
  public long getDeletedBytes() {
    return files.getDeletedBytes();
  }

  public TableSummary summarizeTable(TableDescriptor table, SummaryScope scope) {
    return TableSummarizer.summarize(
        Objects.requireNonNullElseGet(
            state.tables.get(table.tableId()), () -> new StoredTable(table, files)),
        table,
        scope);
  }

  /**
   * Returns the compactions for the leader to log, in order: flushes, then merges. While a member
   * is short of disk space, jobs that free some come first.
   */
  public List<ShardCommand.Compact> planCompactions() {
    return planCompactions(CompactionPolicy.SETTLING_TIME, CompactionPolicy.COLD_MERGE_INTERVAL);
  }

  public List<ShardCommand.Compact> planCompactions(
      Duration settlingTime, Duration coldMergeInterval) {
    return policy.planCompactions(settlingTime, coldMergeInterval, recentByteLimit, hasFullPeer);
  }

  /** Returns the removals of empty tables for the leader to log. */
  public List<ShardCommand.RemoveEmptyTable> planTableRemovals() {
    synchronized (commandLock) {
      ReplicaState current = state;
      return current.tables.entrySet().stream()
          .filter(entry -> entry.getValue().isEmpty())
          .limit(MAX_REMOVAL_COUNT)
          .map(entry -> new ShardCommand.RemoveEmptyTable(entry.getKey(), current.resolvedVersion))
          .toList();
    }
  }

  /** Returns whether the disk's reserve is in use. */
  public boolean isShortOfSpace() {
    return diskSpace.measureSpareBytes() < 0;
  }

  /** Adapts the delay of writes to the unfinished jobs. Call about once a second. */
  public void updateWriteDelay() {
    synchronized (commandLock) {
      throttle.startRound(state);
    }
  }

  /**
   * Returns how long a leader waits before it logs an entry with rows. See {@link WriteThrottle}.
   */
  public Duration computeWriteDelay(int entryBytes) {
    return throttle.computeDelay(entryBytes);
  }

  /** See {@link CompactionRunner#scheduleCompaction}. It also starts the work on delete marks. */
  public void scheduleCompaction() {
    runner.scheduleCompaction();
    spiller.scheduleRoundIfDue();
  }

  /**
   * Makes the damaged tables readable without their missing rows, and returns their ids. Only for a
   * store that serves no client.
   */
  public Set<Long> acceptMissingRows() {
    synchronized (commandLock) {
      Set<Long> tableIds = new HashSet<>();
      state.tables.forEach(
          (tableId, table) -> {
            if (table.acceptMissingRows()) {
              tableIds.add(tableId);
            }
          });
      return tableIds;
    }
  }

  /** Returns whether a table lacks a committed write. Takes no lock. */
  public boolean hasDamagedTable() {
    return state.tables.values().stream().anyMatch(StoredTable::isDamaged);
  }

  /** See {@link ReplicaState#needsLogReplay}. */
  public boolean needsLogReplay() {
    synchronized (commandLock) {
      return state.needsLogReplay();
    }
  }

  /** Captures the state after the last applied command. */
  public Checkpoint createCheckpoint() {
    synchronized (commandLock) {
      return new Checkpoint(state);
    }
  }

  /**
   * Replaces the state by that of a checkpoint on the same file system. Running scans are not
   * affected.
   */
  public void restoreCheckpoint(Path checkpointDirectory) throws IOException {
    ReplicaState restored = new ReplicaState(files);
    ReplicaState discarded = restored;
    try {
      new CheckpointLoader(checkpointDirectory, restored, spiller.getLimitBytes())
          .loadState(new ManifestConverter());
      synchronized (commandLock) {
        if (!isClosed) {
          discarded = state;
          state = restored;
        }
      }
    } finally {
      discarded.discard();
    }
    spiller.registerRestoredFiles();
    runner.scheduleCompaction();
  }

  @Override
  public void close() {
    synchronized (commandLock) {
      isClosed = true;
      state.discard();
    }
  }
}
