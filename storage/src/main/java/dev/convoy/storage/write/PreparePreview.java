package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.table.RowLocations;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.vector.Batch;
import java.util.Optional;

/** Runs the checks of a small prepare, and changes nothing. */
public final class PreparePreview {
  private PreparePreview() {}

  /**
   * Returns the result of {@code prepare} as the next command, or nothing if that is not checked.
   * Only an acceptance or a lock is certain: the key check does not see the prepare's own deletes.
   */
  public static Optional<CommandResult> predictResult(
      ReplicaState state, ShardCommand.Prepare prepare) {
    TransactionId transaction = prepare.transaction();
    StoredTable table = state.tables.get(prepare.table().tableId());
    TransactionState earlierWrites = state.transactions.get(transaction);
    byte[] payload = prepare.payload();
    if (table == null
        || table.findDamageError(prepare.table()).isPresent()
        || prepare.chunkCount() > 0
        || prepare.deletedRange() != null
        || prepare.checkedRowIds().length > 0
        || (earlierWrites != null
            && (!earlierWrites.isPending()
                || earlierWrites.heapBytes + TransactionState.estimateHeapBytes(payload)
                    > TransactionState.MAX_HEAP_BYTES))) {
      return Optional.empty();
    }
    long[] rowIds = prepare.deletedRowIds();
    CommandResult result =
        rowIds.length == 0
            ? CommandResult.ACCEPTED
            : ConflictChecks.checkDeletes(
                table,
                rowIds,
                RowLocations.find(table, rowIds, transaction),
                transaction,
                PreparePreview::createBlocked);
    return result instanceof CommandResult.Accepted && payload.length > 0
        ? checkKeys(table, prepare)
        : Optional.of(result);
  }

  private static Optional<CommandResult> checkKeys(
      StoredTable table, ShardCommand.Prepare prepare) {
    TableDescriptor columns = StoredColumns.describe(prepare.table());
    if (PayloadEncoder.isSegment(prepare.payload())
        || !StoredColumns.startsWith(table.getDescriptor(), columns)) {
      return Optional.empty();
    }
    Batch rows =
        PayloadEncoder.readRowList(prepare.payload(), StoredTable.getTypesWithRowId(columns));
    Batch keys = PayloadEncoder.selectPrimaryKey(table.getDescriptor(), rows);
    return Optional.of(
        keys.getColumnCount() == 0
            ? CommandResult.ACCEPTED
            : ConflictChecks.checkPrimaryKeys(
                table,
                prepare.table(),
                PrepareExecution.selectNewKeys(
                    keys, rows.getVector(rows.getColumnCount() - 1), prepare.deletedRowIds()),
                prepare.transaction(),
                Visibility.forKeyCheck(prepare.transaction()),
                PreparePreview::createBlocked));
  }

  private static CommandResult createBlocked(WriteStamp holder) {
    return new CommandResult.Blocked(holder.getTransaction(), holder.getStatementNumber());
  }
}
