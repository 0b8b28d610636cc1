package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.ScanFilter;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.ScanTask;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that commands change. One thread at a time applies commands; scans may start
 * concurrently.
 */
public final class ReplicaState {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaState.class);
  private static final long DISCARDED_HORIZON = Long.MAX_VALUE;

  private static final int MAX_REJECTED_TRANSACTION_COUNT = 256;

  // Fewer aborted marks stay until their segment changes, which saves a search for them.
  private static final int MIN_SWEPT_MARK_COUNT = 1024;

  public final SegmentFiles files;
  public final Map<Long, StoredTable> tables = new ConcurrentHashMap<>();
  public final Map<TransactionId, TransactionState> transactions = new ConcurrentHashMap<>();
  public final Map<Long, Long> dropVersions = new TreeMap<>();

  /** Includes every pending transaction that has a prepare of {@link #applyUnverifiedPrepare}. */
  public final Set<TransactionId> unverifiedTransactions = new HashSet<>();

  public final PreservedRows preservedRows = new PreservedRows(this);

  /** The logged compactions that are not finished, in log order. */
  public final Deque<CompactionJob> compactionJobs = new ArrayDeque<>();

  /**
   * The latest transactions that have only rejected prepares. No prepare's result depends on them.
   */
  private final SequencedMap<TransactionId, TransactionState> rejectedTransactions =
      new LinkedHashMap<>();

  /** Includes every transaction that has contested prepares. */
  private final Set<TransactionState> contestedTransactions = new HashSet<>();

  /** The damaged tables whose missing writes are only in this replica's log. */
  private final Set<Long> tableIdsAwaitingReplay = new HashSet<>();

  /** Selects every rule that affects a result or stored bytes. */
  public volatile ClusterVersion clusterVersion = ClusterVersion.UNVERSIONED;

  public volatile long resolvedVersion;
  public volatile long horizon;
  public long nextSegmentId;
  public long compactionCount;

  public ReplicaState(SegmentFiles files) {
    this.files = files;
  }

  /** Returns the version through which no snapshot or unfinished job tells deletes apart. */
  public long getMarkHorizon() {
    return compactionJobs.isEmpty() ? horizon : compactionJobs.getFirst().horizon();
  }

  /** Returns the heap that the recent rows of all tables take. */
  public long getRecentBytes() {
    return tables.values().stream().mapToLong(StoredTable::getRecentBytes).sum();
  }

  /** Returns the heap that the delete marks of all tables take. */
  public long getMarkBytes() {
    return tables.values().stream()
        .mapToLong(table -> table.getSegmentIndex().getTotals().markBytes())
        .sum();
  }

  public CommandResult apply(ShardCommand command) {
    switch (command) {
      case ShardCommand.Prepare prepare -> {
        return new PrepareExecution(this, prepare, findOrCreateTransaction(prepare.transaction()))
            .applyPrepare();
      }
      case ShardCommand.PayloadChunk chunk ->
          getOrCreateTransaction(chunk.transaction()).addChunk(chunk);
      case ShardCommand.Rollback rollback -> applyRollback(rollback);
      case ShardCommand.Resolve resolve -> applyResolve(resolve);
      case ShardCommand.DropTable drop -> {
        if (!preservedRows.isPreserved(drop.tableId())) {
          dropVersions.putIfAbsent(drop.tableId(), drop.version());
          removeDroppedTables();
        }
      }
      case ShardCommand.ReleasePreservedRows(long lossVersion) ->
          preservedRows.releaseRows(lossVersion);
      case ShardCommand.RemoveEmptyTable removal -> applyRemoval(removal);
      case ShardCommand.Compact compact -> applyCompact(compact);
    }
    return CommandResult.ACCEPTED;
  }

  /** Applies a prepare whose result on the leader that logged it may have been another. */
  public CommandResult applyUnverifiedPrepare(ShardCommand.Prepare prepare) {
    unverifiedTransactions.add(prepare.transaction());
    return new PrepareExecution(this, prepare, findOrCreateTransaction(prepare.transaction()))
        .applyUnverifiedPrepare();
  }

  public TransactionState getOrCreateTransaction(TransactionId id) {
    TransactionState transaction = findOrCreateTransaction(id);
    registerTransaction(id, transaction);
    return transaction;
  }

  private TransactionState findOrCreateTransaction(TransactionId id) {
    TransactionState found = transactions.getOrDefault(id, rejectedTransactions.get(id));
    return found == null ? new TransactionState() : found;
  }

  void registerTransaction(TransactionId id, TransactionState transaction) {
    rejectedTransactions.remove(id);
    transactions.put(id, transaction);
  }

  /** Keeps the rejections of {@code transaction}, without making it pending. */
  void rememberRejections(TransactionId id, TransactionState transaction) {
    if (!transactions.containsKey(id)) {
      rejectedTransactions.putLast(id, transaction);
      if (rejectedTransactions.size() > MAX_REJECTED_TRANSACTION_COUNT) {
        rejectedTransactions.pollFirstEntry();
      }
    }
  }

  /**
   * Call before the outcomes of a loss: the accepted retry of a write may be among the lost
   * entries.
   */
  public void forgetRejections() {
    contestedTransactions.forEach(transaction -> transaction.contestedPrepares.clear());
    transactions
        .values()
        .forEach(
            transaction ->
                transaction.rejectedWrites.values().removeIf(write -> !write.isStored()));
  }

  /** Keeps {@code prepare} until the outcome of its transaction, which is pending from now on. */
  public void addContestedPrepare(ShardCommand.Prepare prepare) {
    TransactionState transaction = getOrCreateTransaction(prepare.transaction());
    transaction.contestedPrepares.put(prepare.writeNumber(), prepare);
    contestedTransactions.add(transaction);
  }

  boolean hasContestedPrepare(long tableId) {
    return !contestedTransactions.isEmpty()
        && contestedTransactions.stream()
            .flatMap(transaction -> transaction.contestedPrepares.values().stream())
            .anyMatch(prepare -> prepare.table().tableId() == tableId);
  }

  /** Returns the transaction that {@code result} names as the holder of a lock. */
  Optional<TransactionState> findHolder(CommandResult result) {
    return result instanceof CommandResult.Blocked(TransactionId holder, _)
        ? Optional.ofNullable(transactions.get(holder))
        : Optional.empty();
  }

  /** A commit proves that the writes which block its prepares were rejected. */
  private void applyContestedPrepares(TransactionState committed) {
    for (ShardCommand.Prepare prepare : List.copyOf(committed.contestedPrepares.values())) {
      Optional<WriteStamp> blocker;
      do {
        blocker = new PrepareExecution(this, prepare, committed).applyCommittedPrepare();
        blocker.ifPresent(stamp -> revokeWrite(stamp, prepare.table().tableId()));
      } while (blocker.isPresent());
    }
  }

  private void revokeWrite(WriteStamp stamp, long tableId) {
    TransactionState holder = Objects.requireNonNull(transactions.get(stamp.getTransaction()));
    holder.revokeWrite(stamp, tableId);
    removeAbortedWrites(holder);
  }

  private void applyRollback(ShardCommand.Rollback rollback) {
    TransactionState transaction = getOrCreateTransaction(rollback.transaction());
    if (!transaction.isPending() || transaction.rollbacks.contains(rollback)) {
      return;
    }
    transaction.rollBack(rollback);
    removeAbortedWrites(transaction);
  }

  private void removeAbortedWrites(TransactionState transaction) {
    transaction.firstSegmentIds.forEach(
        (tableId, firstSegmentId) ->
            findTable(tableId).ifPresent(table -> table.removeAbortedSegments(firstSegmentId)));
    transaction.markCounts.forEach(
        (tableId, markCount) -> {
          findTable(tableId).ifPresent(StoredTable::clearAbortedRecentRows);
          if (markCount >= MIN_SWEPT_MARK_COUNT) {
            findTable(tableId).ifPresent(StoredTable::removeAbortedMarks);
          }
        });
  }

  private Optional<StoredTable> findTable(long tableId) {
    return Optional.ofNullable(tables.get(tableId));
  }

  private void applyResolve(ShardCommand.Resolve resolve) {
    resolve.outcomes().forEach(this::applyOutcome);
    if (resolve.resolvedVersion() > resolvedVersion) {
      // Raised before transactions are forgotten: a starting scan relies on that order.
      resolvedVersion = resolve.resolvedVersion();
      transactions.values().removeIf(transaction -> transaction.version <= resolvedVersion);
    }
    horizon = Math.max(horizon, Math.min(resolve.horizon(), resolvedVersion));
    removeDroppedTables();
  }

  private void applyOutcome(Outcome outcome) {
    // A transaction that is pending below the resolved version consists of late duplicates.
    boolean isCommit = outcome.isCommitted() && outcome.version() > resolvedVersion;
    rejectedTransactions.remove(outcome.transaction());
    unverifiedTransactions.remove(outcome.transaction());

    TransactionState transaction = transactions.get(outcome.transaction());
    if (transaction == null && isCommit) {
      throw createMissingPrepareError(outcome);
    }
    if (transaction == null || !transaction.isPending()) {
      return;
    }
    if (isCommit) {
      applyContestedPrepares(transaction);
    }
    transaction.contestedPrepares.clear();
    contestedTransactions.remove(transaction);

    transaction
        .stampsByWriteNumber
        .values()
        .forEach(stamp -> stamp.decide(isCommit ? outcome.version() : Outcome.ABORTED));
    if (isCommit) {
      transaction.version = outcome.version();
      transaction.removeChunks(_ -> true);
      widenTables(transaction);
      transaction
          .streamIncompleteTableIds()
          .forEach(tableId -> findTable(tableId).ifPresent(table -> reportDamage(table, outcome)));
      for (long tableId : transaction.markCounts.keySet()) {
        findTable(tableId).ifPresent(table -> table.recordCommit(outcome.version()));
      }
    } else {
      transactions.remove(outcome.transaction());
      removeAbortedWrites(transaction);
    }
  }

  /**
   * Returns whether the log has the only copy of a write that has committed or may commit. A
   * checkpoint would truncate it, whereas a replay applies it once the corrupt file is repaired.
   */
  public boolean needsLogReplay() {
    return !tableIdsAwaitingReplay.isEmpty()
        || transactions.values().stream()
            .filter(transaction -> transaction.hasCorruptionFailure && transaction.isPending())
            .anyMatch(transaction -> transaction.streamIncompleteTableIds().findAny().isPresent());
  }

  private void reportDamage(StoredTable table, Outcome commit) {
    if (!table.isDamaged()) {
      table.markDamaged();
      if (!files.hasPeers()) {
        tableIdsAwaitingReplay.add(table.getDescriptor().tableId());
      }
      LOGGER.error(
          "This replica lacks a write of version {} to table {}, and serves it no longer. Start the node with an empty data directory. With --replicas 1, instead repair the corrupt file and restart, or drop the table: until then the log of this shard is not truncated",
          commit.version(),
          table.getDescriptor().name());
    }
  }

  private void widenTables(TransactionState committed) {
    committed.widerTables.forEach(
        (writeNumber, columns) -> {
          WriteStamp stamp = committed.stampsByWriteNumber.get(writeNumber);
          if (stamp != null && stamp.isCommitted()) {
            findTable(columns.tableId()).ifPresent(table -> table.widenTo(columns));
          }
        });
  }

  private static SqlException createMissingPrepareError(Outcome outcome) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        outcome.transaction()
            + " committed at version "
            + outcome.version()
            + ", but this replica has no prepare of it");
  }

  private void removeDroppedTables() {
    dropVersions
        .entrySet()
        .removeIf(
            drop -> {
              if (drop.getValue() > horizon) {
                return false;
              }
              removeTable(drop.getKey());
              return true;
            });
  }

  /** Emptiness is not checked again: this replica may not yet have dropped the deleted rows. */
  private void applyRemoval(ShardCommand.RemoveEmptyTable removal) {
    StoredTable table = tables.get(removal.tableId());
    if (table != null
        && table.getLastCommitVersion() <= removal.resolvedVersion()
        && !table.hasPendingRows()) {
      removeTable(removal.tableId());
      for (TransactionState transaction : transactions.values()) {
        transaction.firstSegmentIds.remove(removal.tableId());
        transaction.markCounts.remove(removal.tableId());
      }
    }
  }

  void removeTable(long tableId) {
    compactionJobs.removeIf(job -> job.command().tableId() == tableId);
    tableIdsAwaitingReplay.remove(tableId);
    StoredTable table = tables.remove(tableId);
    if (table != null) {
      table.removeAllSegments();
    }
  }

  private void applyCompact(ShardCommand.Compact compact) {
    if (compact.compactionNumber() == compactionCount
        && compact.recentRowsVersion() <= resolvedVersion
        && tables.containsKey(compact.tableId())) {
      compactionCount++;
      compactionJobs.add(
          new CompactionJob(
              compact,
              horizon,
              nextSegmentId,
              findTable(compact.tableId()).orElseThrow().getDescriptor().columns().size(),
              clusterVersion));
      nextSegmentId += compact.getMaxOutputCount();
    }
  }

  /** Starts a scan without blocking commands. */
  public BatchSource startScan(ReadSnapshot snapshot, ScanRequest request, ScanTask task) {
    TransactionId own = snapshot.transaction();
    WriteStamp firstOwnStamp =
        own == null ? null : OwnWritesScan.findFirstStamp(snapshot, transactions.get(own));
    ScanFilter filter = new ScanFilter(request);
    while (true) {
      long initialResolvedVersion = resolvedVersion;
      Visibility visibility =
          Visibility.forSnapshot(
              snapshot, findUnresolvedCommits(snapshot, initialResolvedVersion, request.table()));
      StoredTable table =
          Objects.requireNonNullElseGet(
              tables.get(request.table().tableId()), () -> new StoredTable(request.table(), files));
      Optional<SqlException> damage = table.findDamageError(request.table());
      if (damage.isPresent()) {
        throw damage.get();
      }
      StoredTable.Contents contents = table.captureContents(filter, visibility);
      // Both versions are read again after the capture. Rows are removed only after the horizon has
      // passed them, and a duplicate of a carried transaction can appear only after that
      // transaction is resolved.
      if (snapshot.version() < horizon) {
        contents.pin().close();
        if (horizon == DISCARDED_HORIZON) {
          throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the replica has been closed");
        }
        throw new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: version " + snapshot.version() + " is below the horizon " + horizon);
      }
      if (snapshot.version() < preservedRows.getLossVersion()) {
        contents.pin().close();
        throw new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: version "
                + snapshot.version()
                + " precedes an accepted loss of data");
      }
      if (resolvedVersion == initialResolvedVersion) {
        BatchSource scan = new TableScan(filter, visibility, contents, task);
        return firstOwnStamp == null ? scan : new OwnWritesScan(scan, firstOwnStamp);
      }
      contents.pin().close();
    }
  }

  private Set<TransactionId> findUnresolvedCommits(
      ReadSnapshot snapshot, long resolvedThrough, TableDescriptor table) {
    Set<TransactionId> committed = new HashSet<>();
    for (Outcome outcome : snapshot.outcomes()) {
      if (outcome.version() > resolvedThrough && outcome.version() <= snapshot.version()) {
        TransactionState transaction = transactions.get(outcome.transaction());
        if (transaction == null && outcome.version() > resolvedVersion) {
          throw createMissingPrepareError(outcome);
        }
        if (transaction != null && !transaction.contestedPrepares.isEmpty()) {
          throw new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "the replica has yet to apply the commit of version " + outcome.version());
        }
        if (transaction != null
            && !transaction.rejectedWrites.isEmpty()
            && transaction.streamIncompleteTableIds().anyMatch(id -> id == table.tableId())) {
          throw StoredTable.createDamageError(table);
        }
        committed.add(outcome.transaction());
      }
    }
    return committed;
  }

  /** Deletes all segments once running scans have ended, and fails the scans that start later. */
  public void discard() {
    horizon = DISCARDED_HORIZON;
    compactionJobs.clear();
    tables.values().forEach(StoredTable::removeAllSegments);
  }
}
