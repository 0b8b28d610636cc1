package dev.convoy.cluster.gateway;

import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.DeletedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Deletes the rows of a table in which one column has a stored value in the inclusive range, and
 * their index rows. Each shard that has such rows logs one {@link DeletedRange} for the table or
 * index.
 */
record RangeDeleter(WriteContext context, long minimum, long maximum, Runnable beforeWrite) {
  /**
   * Returns whether the table and each index have stored the column at {@code ordinal} in all their
   * rows.
   */
  static boolean isApplicable(TableDescriptor table, int ordinal, List<IndexState> indexes) {
    return table.distribution() == TableDistribution.SHARDED
        && table.getStoredOrdinal(ordinal) < table.getHistory().getOriginalCount()
        && indexes.stream()
            .map(IndexState::descriptor)
            .allMatch(index -> index.isReady() && index.tableOrdinals().contains(ordinal));
  }

  /**
   * Returns the change of the table, and then those of the indexes, once they are prepared. Returns
   * none if no row matches.
   */
  List<CommitRequest.TableChange> deleteRows(
      TableDescriptor table, int ordinal, List<IndexState> indexes) {
    // Only the holder of a table row's lock deletes its index rows.
    List<CommitRequest.TableChange> changes =
        new ArrayList<>(List.of(deleteStoredRows(table, ordinal)));
    if (changes.getFirst().deletedRowCount() == 0) {
      return List.of();
    }
    for (IndexState index : indexes) {
      changes.add(
          deleteStoredRows(
              index.descriptor().storage(), index.descriptor().tableOrdinals().indexOf(ordinal)));
    }
    return changes;
  }

  private CommitRequest.TableChange deleteStoredRows(TableDescriptor storage, int ordinal) {
    DeletedRange range =
        new DeletedRange(
            storage.getStoredOrdinal(ordinal), minimum, maximum, context.metadata().version());
    Map<Integer, RemoteScanService.Reader> readers = new TreeMap<>();
    for (int shardIndex = 0; shardIndex < context.getShardMap().shardCount(); shardIndex++) {
      int groupId = context.getShardMap().getGroupId(shardIndex);
      readers.put(
          groupId, context.gateway().getScans().startScan(createScan(groupId, storage, ordinal)));
    }
    long totalCount = 0;
    for (Map.Entry<Integer, RemoteScanService.Reader> entry : readers.entrySet()) {
      AtomicLong rowCount = new AtomicLong();
      entry.getValue().readRows(batch -> rowCount.addAndGet(batch.getRowCount()));
      if (rowCount.get() > 0) {
        beforeWrite.run();
        EncodedWrite write =
            EncodedWrite.createRangeDelete(
                storage,
                context.statementNumber().getAsInt(),
                context.lastWriteNumber().incrementAndGet(),
                range,
                rowCount.get());
        var _ =
            context
                .participants()
                .enqueue(
                    entry.getKey(),
                    storage,
                    context.statementNumber().getAsInt(),
                    CompletableFuture.completedFuture(write));
      }
      totalCount += rowCount.get();
    }
    context.participants().await(context.participants().drain());
    return new CommitRequest.TableChange(storage.tableId(), 0, totalCount);
  }

  /** Returns a scan without columns, which counts the rows. */
  private RemoteScan createScan(int groupId, TableDescriptor storage, int ordinal) {
    Column column = RemoteScan.createColumn(storage, ordinal);
    Expression filter =
        Expressions.createConjunction(
            List.of(
                RemoteScan.createComparison(column, ComparisonOperator.GREATER_OR_EQUAL, minimum),
                RemoteScan.createComparison(column, ComparisonOperator.LESS_OR_EQUAL, maximum)));
    return new RemoteScan(
        groupId, context.createReadToken(groupId), storage, List.of(), filter, null);
  }
}
