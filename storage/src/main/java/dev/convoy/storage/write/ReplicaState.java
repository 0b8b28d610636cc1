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
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.RowLocations;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The state that commands change. One thread at a time applies commands; scans may start
 * concurrently.
 */
public final class ReplicaState {
  private static final long DISCARDED_HORIZON = Long.MAX_VALUE;

  // Fewer aborted marks stay until their segment changes, which saves a search for them.
  private static final int MIN_SWEPT_MARK_COUNT = 1024;

  public final SegmentFiles files;
  public final Map<Long, StoredTable> tables = new ConcurrentHashMap<>();
  public final Map<TransactionId, TransactionState> transactions = new ConcurrentHashMap<>();
  public final Map<Long, Long> dropVersions = new TreeMap<>();

  /** The logged compactions that are not finished, in log order. */
  public final Deque<CompactionJob> compactionJobs = new ArrayDeque<>();

  public volatile long resolvedVersion;
  public volatile long horizon;
  public long nextSegmentId;
  public long compactionCount;

  public ReplicaState(SegmentFiles files) {
    this.files = files;
  }

  public CommandResult apply(ShardCommand command) {
    switch (command) {
      case ShardCommand.Prepare prepare -> {
        return applyPrepare(prepare);
      }
      case ShardCommand.PayloadChunk chunk ->
          getOrCreateTransaction(chunk.transaction()).addChunk(chunk);
      case ShardCommand.Rollback rollback -> applyRollback(rollback);
      case ShardCommand.Resolve resolve -> applyResolve(resolve);
      case ShardCommand.DropTable drop -> {
        dropVersions.putIfAbsent(drop.tableId(), drop.version());
        removeDroppedTables();
      }
      case ShardCommand.RemoveEmptyTable removal -> applyRemoval(removal);
      case ShardCommand.Compact compact -> applyCompact(compact);
    }
    return CommandResult.ACCEPTED;
  }

  public TransactionState getOrCreateTransaction(TransactionId id) {
    return transactions.computeIfAbsent(id, _ -> new TransactionState());
  }

  private CommandResult applyPrepare(ShardCommand.Prepare prepare) {
    TransactionState transaction =
        Objects.requireNonNullElseGet(
            transactions.get(prepare.transaction()), TransactionState::new);
    if (transaction.isRolledBack(prepare.statementNumber())) {
      return new CommandResult.Failed(
          SqlState.SERIALIZATION_FAILURE,
          "statement "
              + prepare.statementNumber()
              + " of "
              + prepare.transaction()
              + " was rolled back");
    }
    if (transaction.stampsByWriteNumber.containsKey(prepare.writeNumber())) {
      return CommandResult.ACCEPTED;
    }
    byte[] payload = transaction.assemblePayload(prepare);
    if (payload == null || !transaction.isPending()) {
      return new CommandResult.Failed(
          SqlState.SERIALIZATION_FAILURE,
          prepare.transaction() + " ended before write " + prepare.writeNumber());
    }
    long heapBytes = transaction.heapBytes + TransactionState.estimateHeapBytes(payload);
    if (heapBytes > TransactionState.MAX_HEAP_BYTES) {
      return new CommandResult.Failed(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the small writes of one transaction exceed "
              + (TransactionState.MAX_HEAP_BYTES >> 20)
              + " MB on one shard: commit more often, or use COPY");
    }
    StoredTable table =
        tables.computeIfAbsent(
            prepare.table().tableId(), _ -> new StoredTable(prepare.table(), files));
    WriteStamp stamp =
        new WriteStamp(prepare.transaction(), prepare.statementNumber(), WriteStamp.PENDING);
    long[] checkedRowIds = prepare.checkedRowIds();
    CommandResult result =
        checkedRowIds == null
            ? CommandResult.ACCEPTED
            : ConflictChecks.checkRowsExist(table, checkedRowIds, prepare.transaction());
    if (result instanceof CommandResult.Accepted) {
      result = deleteRows(table, prepare.deletedRowIds(), stamp);
    }
    if (result instanceof CommandResult.Accepted && payload.length > 0) {
      result = insertPayload(table, prepare, payload, stamp, transaction);
    }
    if (result instanceof CommandResult.Accepted) {
      transaction.stampsByWriteNumber.put(prepare.writeNumber(), stamp);
      transaction.heapBytes = heapBytes;
      transaction.markCounts.merge(
          prepare.table().tableId(), (long) prepare.deletedRowIds().length, Long::sum);
      transaction.removeChunks(chunk -> chunk.writeNumber() == prepare.writeNumber());
      transactions.put(prepare.transaction(), transaction);
    } else {
      stamp.decide(Outcome.ABORTED);
    }
    return result;
  }

  private static CommandResult deleteRows(StoredTable table, long[] rowIds, WriteStamp stamp) {
    if (rowIds.length == 0) {
      return CommandResult.ACCEPTED;
    }
    RowLocations locations = RowLocations.find(table, rowIds, stamp.getTransaction());
    CommandResult result =
        ConflictChecks.checkDeletes(table, rowIds, locations, stamp.getTransaction());
    if (result instanceof CommandResult.Accepted) {
      table.markDeleted(locations, stamp);
    }
    return result;
  }

  private CommandResult insertPayload(
      StoredTable table,
      ShardCommand.Prepare prepare,
      byte[] payload,
      WriteStamp stamp,
      TransactionState transaction) {
    TableDescriptor columns = StoredColumns.describe(prepare.table());
    if (StoredColumns.startsWith(table.getDescriptor(), columns)) {
      return PayloadEncoder.isSegment(payload)
          ? insertSegment(table, payload, stamp, transaction)
          : insertRows(table, columns, payload, stamp);
    }
    // The transaction may have added the columns itself. Until it commits, only its segments have
    // them.
    CommandResult result =
        insertSegment(table, PayloadEncoder.convertToSegment(columns, payload), stamp, transaction);
    if (result instanceof CommandResult.Accepted) {
      transaction.addWiderTable(prepare.writeNumber(), columns);
    }
    return result;
  }

  private static CommandResult insertRows(
      StoredTable table, TableDescriptor columns, byte[] payload, WriteStamp stamp) {
    Batch rows = PayloadEncoder.readRowList(payload, StoredTable.getTypesWithRowId(columns));
    CommandResult result =
        PayloadEncoder.isReinserted(payload)
            ? CommandResult.ACCEPTED
            : ConflictChecks.checkPrimaryKeys(
                table,
                PayloadEncoder.selectPrimaryKey(table.getDescriptor(), rows),
                stamp.getTransaction());
    if (result instanceof CommandResult.Accepted) {
      table.appendRows(rows, stamp);
    }
    return result;
  }

  private CommandResult insertSegment(
      StoredTable table, byte[] payload, WriteStamp stamp, TransactionState transaction) {
    TableDescriptor descriptor = table.getDescriptor();
    Segment segment = files.create(payload, payload.length - 1);
    CommandResult result =
        PayloadEncoder.isReinserted(payload)
            ? CommandResult.ACCEPTED
            : ConflictChecks.checkPrimaryKeys(
                table,
                TableScan.readSegment(segment, descriptor, descriptor.primaryKey()),
                stamp.getTransaction());
    if (result instanceof CommandResult.Accepted) {
      String checksum = SegmentFiles.computeChecksum(payload, payload.length - 1);
      table.addSegment(
          new StoredSegment(
              nextSegmentId++, segment, checksum, stamp, DeleteMarks.NONE, System.nanoTime()));
      transaction.firstSegmentIds.putIfAbsent(descriptor.tableId(), nextSegmentId - 1);
    } else {
      files.delete(segment);
    }
    return result;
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
    TransactionState transaction = transactions.get(outcome.transaction());
    // A transaction that is pending below the resolved version consists of late duplicates.
    boolean isCommit = outcome.isCommitted() && outcome.version() > resolvedVersion;
    if (transaction == null && isCommit) {
      throw createMissingPrepareError(outcome);
    }
    if (transaction == null || !transaction.isPending()) {
      return;
    }
    transaction
        .stampsByWriteNumber
        .values()
        .forEach(stamp -> stamp.decide(isCommit ? outcome.version() : Outcome.ABORTED));
    if (isCommit) {
      transaction.version = outcome.version();
      transaction.removeChunks(_ -> true);
      widenTables(transaction);
      for (long tableId : transaction.markCounts.keySet()) {
        findTable(tableId).ifPresent(table -> table.recordCommit(outcome.version()));
      }
    } else {
      transactions.remove(outcome.transaction());
      removeAbortedWrites(transaction);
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

  private void removeTable(long tableId) {
    compactionJobs.removeIf(job -> job.command().tableId() == tableId);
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
              nextSegmentId++,
              findTable(compact.tableId()).orElseThrow().getDescriptor().columns().size()));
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
          Visibility.forSnapshot(snapshot, findUnresolvedCommits(snapshot, initialResolvedVersion));
      StoredTable table =
          Objects.requireNonNullElseGet(
              tables.get(request.table().tableId()), () -> new StoredTable(request.table(), files));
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
      if (resolvedVersion == initialResolvedVersion) {
        BatchSource scan = new TableScan(filter, visibility, contents, task);
        return firstOwnStamp == null ? scan : new OwnWritesScan(scan, firstOwnStamp);
      }
      contents.pin().close();
    }
  }

  private Set<TransactionId> findUnresolvedCommits(ReadSnapshot snapshot, long resolvedThrough) {
    Set<TransactionId> committed = new HashSet<>();
    for (Outcome outcome : snapshot.outcomes()) {
      if (outcome.version() > resolvedThrough && outcome.version() <= snapshot.version()) {
        if (!transactions.containsKey(outcome.transaction())
            && outcome.version() > resolvedVersion) {
          throw createMissingPrepareError(outcome);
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
