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

/** Runs the checks of a small prepare, and changes nothing. */
public final class PreparePreview {
  private PreparePreview() {}

  /** Returns true only if {@code state} would accept {@code prepare} as its next command. */
  public static boolean isAcceptable(ReplicaState state, ShardCommand.Prepare prepare) {
    TransactionId transaction = prepare.transaction();
    StoredTable table = state.tables.get(prepare.table().tableId());
    TransactionState earlierWrites = state.transactions.get(transaction);
    byte[] payload = prepare.payload();
    if (table == null
        || table.findDamageError(prepare.table()).isPresent()
        || prepare.chunkCount() > 0
        || prepare.checkedRowIds().length > 0
        || (earlierWrites != null
            && (!earlierWrites.isPending()
                || earlierWrites.heapBytes + TransactionState.estimateHeapBytes(payload)
                    > TransactionState.MAX_HEAP_BYTES))) {
      return false;
    }
    long[] rowIds = prepare.deletedRowIds();
    return (rowIds.length == 0
            || ConflictChecks.checkDeletes(
                    table,
                    rowIds,
                    RowLocations.find(table, rowIds, transaction),
                    transaction,
                    PreparePreview::createBlocked)
                instanceof CommandResult.Accepted)
        && (payload.length == 0 || hasFreeKeys(table, prepare));
  }

  private static boolean hasFreeKeys(StoredTable table, ShardCommand.Prepare prepare) {
    TableDescriptor columns = StoredColumns.describe(prepare.table());
    if (PayloadEncoder.isSegment(prepare.payload())
        || !StoredColumns.startsWith(table.getDescriptor(), columns)) {
      return false;
    }
    Batch rows =
        PayloadEncoder.readRowList(prepare.payload(), StoredTable.getTypesWithRowId(columns));
    Batch keys = PayloadEncoder.selectPrimaryKey(table.getDescriptor(), rows);
    return keys.getColumnCount() == 0
        || ConflictChecks.checkPrimaryKeys(
                table,
                PrepareExecution.selectNewKeys(keys, rows.getVector(rows.getColumnCount() - 1)),
                prepare.transaction(),
                Visibility.forKeyCheck(prepare.transaction()),
                PreparePreview::createBlocked)
            instanceof CommandResult.Accepted;
  }

  private static CommandResult createBlocked(WriteStamp holder) {
    return new CommandResult.Blocked(holder.getTransaction());
  }
}
