package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.DeletedRange;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.RowIds;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.segment.SearchKeys;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.SegmentFormat;
import dev.convoy.storage.table.RangeSearch;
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
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one prepare.
 *
 * <p>A replica without peers cannot replace a corrupt block, and does not know whether it is
 * replaying a prepare that it accepted before the corruption. So it answers XX001, but stores what
 * it can. The outcome of the transaction then decides.
 *
 * <p>The log has no results. Such a stored write, an accepted delete of an unverified prepare, and
 * one that may have passed only because another was rejected, is <em>uncertain</em>. A prepare
 * whose rejection may be wrong is <em>contested</em>, and is kept until its outcome.
 */
final class PrepareExecution {
  private final ReplicaState state;
  private final ShardCommand.Prepare prepare;
  private final TransactionState transaction;
  private final WriteStamp stamp;
  private @Nullable SqlException corruption;
  private boolean isCommitted;
  private boolean isUnverified;
  private long rangeRowCount;
  private @Nullable WriteStamp blockingStamp;

  PrepareExecution(ReplicaState state, ShardCommand.Prepare prepare, TransactionState transaction) {
    this.state = state;
    this.prepare = prepare;
    this.transaction = transaction;
    stamp = new WriteStamp(prepare.transaction(), prepare.statementNumber(), WriteStamp.PENDING);
  }

  /**
   * Applies a contested prepare of a transaction that has committed. If another transaction's write
   * blocks it, returns the stamp of that write.
   */
  Optional<WriteStamp> applyCommittedPrepare() {
    isCommitted = true;
    var _ = applyPrepare();
    return Optional.ofNullable(blockingStamp);
  }

  /** See {@link ReplicaState#applyUnverifiedPrepare}. */
  CommandResult applyUnverifiedPrepare() {
    isUnverified = true;
    return applyPrepare();
  }

  CommandResult applyPrepare() {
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
      return transaction.rejectedWrites.containsKey(prepare.writeNumber())
          ? new CommandResult.Failed(
              SqlState.DATA_CORRUPTED, "table \"" + prepare.table().name() + "\" is corrupt")
          : CommandResult.ACCEPTED;
    }
    byte[] payload = transaction.assemblePayload(prepare);
    if (payload == null || !transaction.isPending()) {
      return new CommandResult.Failed(
          SqlState.SERIALIZATION_FAILURE,
          prepare.transaction() + " ended before write " + prepare.writeNumber());
    }
    CommandResult result = storeWrite(payload);
    transaction.hasCorruptionFailure |= corruption != null && !state.files.hasPeers();
    boolean isStored = result instanceof CommandResult.Accepted;
    if (isStored && corruption == null) {
      transaction.rejectedWrites.remove(prepare.writeNumber());
    } else {
      transaction.rejectedWrites.put(
          prepare.writeNumber(),
          new RejectedWrite(prepare.statementNumber(), prepare.table().tableId(), isStored));
    }
    if (isStored) {
      transaction.contestedPrepares.remove(prepare.writeNumber());
      boolean isUncertain = isAcceptanceUncertain();
      if (isUncertain) {
        transaction.hasUncertainWrite = true;
      }
      transaction.releaseChunks(prepare, isUncertain);
    } else if (isRejectionUncertain(result)) {
      state.registerTransaction(prepare.transaction(), transaction);
      state.addContestedPrepare(prepare);
    }
    if (isStored || corruption != null) {
      state.registerTransaction(prepare.transaction(), transaction);
    } else {
      state.rememberRejections(prepare.transaction(), transaction);
    }
    return corruption == null
        ? result
        : new CommandResult.Failed(corruption.getState(), corruption.getMessage());
  }

  private boolean isAcceptanceUncertain() {
    return corruption != null
        || (isUnverified && prepare.deletedRowIds().length > 0)
        || state.hasContestedPrepare(prepare.table().tableId());
  }

  private boolean isRejectionUncertain(CommandResult result) {
    return isUnverified
        || !transaction.contestedPrepares.isEmpty()
        || state.findHolder(result).filter(holder -> holder.hasUncertainWrite).isPresent();
  }

  private CommandResult handleLock(WriteStamp holder) {
    if (holder.isPendingElsewhere(prepare.transaction())) {
      blockingStamp = holder;
    } else if (isCommitted) {
      // The key is in a late duplicate of a deleted row.
      return CommandResult.ACCEPTED;
    }
    return new CommandResult.Blocked(holder.getTransaction(), holder.getStatementNumber());
  }

  private CommandResult storeWrite(byte[] payload) {
    long heapBytes = transaction.heapBytes + TransactionState.estimateHeapBytes(payload);
    if (heapBytes > TransactionState.MAX_HEAP_BYTES && !isCommitted) {
      return new CommandResult.Failed(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the small writes of one transaction exceed "
              + (TransactionState.MAX_HEAP_BYTES >> 20)
              + " MB on one shard: commit more often, or use COPY");
    }
    StoredTable table =
        state.tables.computeIfAbsent(
            prepare.table().tableId(), _ -> new StoredTable(prepare.table(), state.files));
    corruption = table.findDamageError(prepare.table()).orElse(null);
    CommandResult result = runReadingSegments(() -> checkRows(table), CommandResult.ACCEPTED);
    if (result instanceof CommandResult.Accepted) {
      result = runReadingSegments(() -> deleteRows(table), new CommandResult.Conflict());
    }
    if (result instanceof CommandResult.Accepted && payload.length > 0) {
      result = insertPayload(table, payload);
    }
    if (result instanceof CommandResult.Accepted) {
      transaction.stampsByWriteNumber.put(prepare.writeNumber(), stamp);
      transaction.addHeapBytes(prepare.statementNumber(), payload);
      transaction.markCounts.merge(
          prepare.table().tableId(), rangeRowCount + prepare.deletedRowIds().length, Long::sum);
    } else {
      stamp.decide(Outcome.ABORTED);
    }
    return result;
  }

  /** Returns {@code resultIfCorrupt} if {@code step} meets a block that cannot be replaced. */
  private CommandResult runReadingSegments(
      Supplier<CommandResult> step, CommandResult resultIfCorrupt) {
    try {
      return step.get();
    } catch (SqlException e) {
      if (!state.files.isPermanentCorruption(e)) {
        throw e;
      }
      corruption = e;
      return resultIfCorrupt;
    }
  }

  private CommandResult checkRows(StoredTable table) {
    long[] rowIds = prepare.checkedRowIds();
    return rowIds.length == 0 || isCommitted
        ? CommandResult.ACCEPTED
        : ConflictChecks.checkRowsExist(table, rowIds, prepare.transaction());
  }

  private CommandResult deleteRows(StoredTable table) {
    if (prepare.deletedRange() != null) {
      return deleteRange(table, prepare.deletedRange());
    }
    long[] rowIds = prepare.deletedRowIds();
    if (rowIds.length == 0) {
      return CommandResult.ACCEPTED;
    }
    TransactionId writer = prepare.transaction();
    RowLocations locations = RowLocations.find(table, rowIds, writer, prepare.isDeleteOptional());
    CommandResult result =
        prepare.isDeleteOptional()
            ? ConflictChecks.checkLocks(table, locations, writer, this::handleLock)
            : ConflictChecks.checkDeletes(table, rowIds, locations, writer, this::handleLock);
    if (result instanceof CommandResult.Accepted) {
      table.markDeleted(locations, stamp, state.getMarkHorizon());
    }
    return result;
  }

  private CommandResult deleteRange(StoredTable table, DeletedRange range) {
    // Otherwise the rows of the snapshot could depend on this replica's compactions.
    if (range.snapshotVersion() < state.horizon
        || range.snapshotVersion() > state.resolvedVersion) {
      return new CommandResult.Conflict();
    }
    RangeSearch search = new RangeSearch(table, range);
    WriteStamp laterDelete = search.getLaterDelete();
    if (laterDelete != null) {
      return laterDelete.isPendingElsewhere(prepare.transaction())
          ? handleLock(laterDelete)
          : new CommandResult.Conflict();
    }
    search.markRows(stamp, state.getMarkHorizon());
    rangeRowCount = search.getRowCount();
    return CommandResult.ACCEPTED;
  }

  private CommandResult insertPayload(StoredTable table, byte[] payload) {
    TableDescriptor columns = StoredColumns.describe(prepare.table());
    table.recordDroppedColumns(columns.columns().size() - prepare.table().columns().size());
    if (StoredColumns.startsWith(table.getDescriptor(), columns, state.clusterVersion)) {
      return PayloadEncoder.isSegment(payload)
          ? insertSegment(table, payload)
          : insertRows(table, columns, payload);
    }
    // The transaction may have added the columns itself. Until it commits, only its segments have
    // them.
    CommandResult result =
        insertSegment(
            table,
            PayloadEncoder.convertToSegment(
                columns, payload, SegmentFormat.selectForRowList(state.clusterVersion)));
    if (result instanceof CommandResult.Accepted) {
      transaction.addWiderTable(prepare.writeNumber(), columns);
    }
    return result;
  }

  /** {@code readColumns} returns the payload's columns at some stored ordinals. */
  private CommandResult checkPrimaryKeys(
      StoredTable table, byte[] payload, Function<List<Integer>, Batch> readColumns) {
    List<Integer> primaryKey = table.getDescriptor().primaryKey();
    return primaryKey.isEmpty() || PayloadEncoder.isReinserted(payload)
        ? CommandResult.ACCEPTED
        : runReadingSegments(
            () ->
                ConflictChecks.checkPrimaryKeys(
                    table,
                    prepare.table(),
                    selectNewKeys(
                        readColumns.apply(primaryKey),
                        readColumns.apply(List.of(Segment.ROW_ID_ORDINAL)).getVector(0),
                        prepare.deletedRowIds()),
                    prepare.transaction(),
                    createKeyVisibility(),
                    this::handleLock),
            CommandResult.ACCEPTED);
  }

  /**
   * Omits the successors of {@code deletedRowIds}, which take over a key that was never free. After
   * an earlier delete, the transaction may have inserted the key again.
   */
  private static Batch selectNewKeys(Batch keys, Vector rowIds, long[] deletedRowIds) {
    long[] sortedIds = SearchKeys.ofValues(deletedRowIds).getValues();
    long[] ids = ((LongVector) rowIds.flatten()).getValues();
    int[] rows = new int[keys.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count +=
          RowIds.isSuccessor(ids[row])
                  && Arrays.binarySearch(sortedIds, RowIds.getPredecessor(ids[row])) >= 0
              ? 0
              : 1;
    }
    if (count == rows.length) {
      return keys;
    }
    BatchBuilder selected = new BatchBuilder(keys.getTypes());
    selected.appendSelected(keys, rows, 0, count);
    return selected.toBatch();
  }

  /**
   * A committed prepare is applied after later writes of its transaction, which may reuse a key.
   */
  private Visibility createKeyVisibility() {
    Visibility visibility = Visibility.forKeyCheck(prepare.transaction());
    return isCommitted ? visibility.excludeInserts(prepare.transaction()) : visibility;
  }

  private CommandResult insertRows(StoredTable table, TableDescriptor columns, byte[] payload) {
    Batch rows = PayloadEncoder.readRowList(payload, StoredTable.getTypesWithRowId(columns));
    CommandResult result =
        checkPrimaryKeys(
            table,
            payload,
            ordinals ->
                rows.selectColumns(
                    ordinals.stream()
                        .mapToInt(
                            ordinal ->
                                ordinal == Segment.ROW_ID_ORDINAL
                                    ? rows.getColumnCount() - 1
                                    : ordinal)
                        .toArray()));
    if (result instanceof CommandResult.Accepted) {
      table.appendRows(rows, stamp);
    }
    return result;
  }

  private CommandResult insertSegment(StoredTable table, byte[] payload) {
    TableDescriptor descriptor = table.getDescriptor();
    int length = RestoredPayload.getSegmentLength(payload);
    Segment segment = state.files.create(payload, length);
    CommandResult result =
        checkPrimaryKeys(
            table, payload, ordinals -> TableScan.readSegment(segment, descriptor, ordinals));
    if (result instanceof CommandResult.Accepted) {
      String checksum = SegmentFiles.computeChecksum(payload, length);
      long segmentId = state.nextSegmentId++;
      table.addSegment(
          new StoredSegment(
              segmentId,
              segment,
              checksum,
              stamp,
              RestoredPayload.createMarks(payload, stamp),
              System.nanoTime()));
      transaction.firstSegmentIds.putIfAbsent(descriptor.tableId(), segmentId);
    } else {
      state.files.delete(segment);
    }
    return result;
  }
}
