package dev.convoy.cluster.gateway;

import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Routed rows to insert into an index, or to delete from it.
 *
 * @param batch the storage columns or, for a delete, the key and the sort key. The row id follows,
 *     and then the first and the last {@linkplain IndexRouter#listCandidateShards candidate shard}.
 */
record IndexRows(TableDescriptor storage, boolean isDelete, Batch batch) {
  /** {@code rows} has the storage columns and the row ids. */
  static IndexRows routeInserts(IndexRouter router, Batch rows, int tableShardIndex) {
    LongVector shards = new LongVector(SqlType.BIGINT);
    Arrays.stream(router.routeRows(rows, tableShardIndex)).forEach(shards::appendLong);
    return new IndexRows(
        router.getIndex().storage(), false, rows.appendColumns(new Batch(rows.getRowCount(), shards, shards)));
  }

  /** Copies {@code addresses}, which has the row id, the key and the sort key of each row. */
  static IndexRows routeDeletes(IndexRouter router, Batch addresses, IntUnaryOperator tableShardOfRow) {
    Batch rows = addresses.selectColumns(new int[] {1, 2, 0}).copy();
    FlatVector keys = rows.getVector(0).flatten();
    FlatVector times = rows.getVector(1).flatten();
    LongVector firstShards = new LongVector(SqlType.BIGINT);
    LongVector lastShards = new LongVector(SqlType.BIGINT);
    for (int row = 0; row < rows.getRowCount(); row++) {
      int[] shardIndexes = router.listCandidateShards(keys, times, row, tableShardOfRow.applyAsInt(row));
      firstShards.appendLong(shardIndexes[0]);
      lastShards.appendLong(shardIndexes[shardIndexes.length - 1]);
    }
    return new IndexRows(
        router.getIndex().storage(), true, rows.appendColumns(new Batch(rows.getRowCount(), firstShards, lastShards)));
  }

  long getIndexId() {
    return storage.tableId();
  }

  LongStream streamRowIds() {
    return streamColumn(batch.getColumnCount() - 3);
  }

  int[] listFirstShards() {
    return streamColumn(batch.getColumnCount() - 2).mapToInt(Math::toIntExact).toArray();
  }

  int[] listLastShards() {
    return streamColumn(batch.getColumnCount() - 1).mapToInt(Math::toIntExact).toArray();
  }

  private LongStream streamColumn(int columnIndex) {
    return Arrays.stream(((LongVector) batch.getVector(columnIndex).flatten()).getValues(), 0, batch.getRowCount());
  }

  IndexRows withBatch(Batch newBatch) {
    return new IndexRows(storage, isDelete, newBatch);
  }

  IndexRows filterRows(LongPredicate isRowIdKept) {
    long[] rowIds = streamRowIds().toArray();
    int[] keptRows = IntStream.range(0, rowIds.length).filter(row -> isRowIdKept.test(rowIds[row])).toArray();
    if (keptRows.length == rowIds.length) {
      return this;
    }
    BatchBuilder builder = new BatchBuilder(batch.getTypes());
    builder.appendSelected(batch, keptRows, 0, keptRows.length);
    return withBatch(builder.toBatch());
  }

  void insertInto(TableWriter writer) {
    writer.insertRows(batch.selectColumns(IntStream.range(0, batch.getColumnCount() - 2).toArray()), listLastShards(), true);
  }
}
