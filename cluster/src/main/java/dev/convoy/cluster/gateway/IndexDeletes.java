package dev.convoy.cluster.gateway;

import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.RowIds;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Collects the rows to delete from an index, and finds their shards. A row that is on one of two
 * shards is deleted from both. One that the index may lack is looked up.
 */
final class IndexDeletes {
  // A row id in a vector with spare capacity, in a lookup request, and in its reply.
  private static final int BYTES_PER_ROW = 32;
  private static final int MAX_HINTED_KEY_COUNT = 16;

  private final WriteContext context;
  private final TableDescriptor storage;
  private final Map<Integer, Lookup> lookups = new TreeMap<>();
  private Map<Integer, LongVector> locatedIds = new TreeMap<>();
  // Updates skip only indexes that are ready.
  private final boolean mayHavePredecessors;
  // Whether the index has a row for each deleted table row.
  private boolean isEveryRowPresent;
  private Map<Integer, LongVector> repeatedIds = new TreeMap<>();
  private int rowCount;

  IndexDeletes(WriteContext context, IndexDescriptor index) {
    this.context = context;
    storage = index.storage();
    mayHavePredecessors = index.isReady();
    isEveryRowPresent = index.hasKnownRows();
  }

  void expectMissingRows() {
    isEveryRowPresent = false;
  }

  /** {@code addresses} has the row id, the key, the sort key and the table shard of each row. */
  void addRows(IndexRouter router, Batch addresses) {
    long[] tableShards = ((LongVector) addresses.getVector(3).flatten()).getValues();
    long[] rowIds = ((LongVector) addresses.getVector(0).flatten()).getValues();
    FlatVector keys = addresses.getVector(1).flatten();
    FlatVector times = addresses.getVector(2).flatten();
    for (int row = 0; row < addresses.getRowCount(); row++) {
      int[] shardIndexes = router.listCandidateShards(keys, times, row, (int) tableShards[row]);
      for (int shardIndex : shardIndexes) {
        if (isEveryRowPresent) {
          getRowIds(shardIndex == shardIndexes[0] ? locatedIds : repeatedIds, shardIndex)
              .appendLong(rowIds[row]);
        } else {
          lookups
              .computeIfAbsent(shardIndex, _ -> new Lookup())
              .addRow(rowIds[row], keys, times, row);
        }
      }
    }
    rowCount += addresses.getRowCount();
  }

  long estimateBytes() {
    return (long) BYTES_PER_ROW * rowCount;
  }

  /**
   * Empties this buffer. The result waits for the lookups, and passes the deletes to {@code
   * writer}.
   */
  Runnable startLookups(TableWriter writer) {
    Map<Integer, LongVector> repeated = repeatedIds;
    repeatedIds = new TreeMap<>();
    Map<Integer, LongVector> result = locatedIds;
    Map<Integer, RemoteScanService.Reader> readers = new TreeMap<>();
    lookups.forEach(
        (shardIndex, lookup) ->
            readers.put(
                shardIndex,
                context
                    .gateway()
                    .getScans()
                    .startScan(lookup.createScan(context.getShardMap().getGroupId(shardIndex)))));
    lookups.clear();
    locatedIds = new TreeMap<>();

    rowCount = 0;
    return () -> {
      readers.forEach(
          (shardIndex, reader) ->
              reader.readRows(
                  found -> getRowIds(result, shardIndex).appendAll(found.getVector(0))));
      if (!repeated.isEmpty()) {
        writer.makeDeletesOptional();
      }
      result.forEach(writer::deleteRows);
      repeated.forEach(writer::repeatDeletes);
    };
  }

  private static LongVector getRowIds(Map<Integer, LongVector> rowIdsByShard, int shardIndex) {
    return rowIdsByShard.computeIfAbsent(shardIndex, _ -> new LongVector(SqlType.BIGINT));
  }

  /** The rows to search for on one shard. Their keys and times let the scan skip blocks. */
  private final class Lookup {
    private final LongVector rowIds = new LongVector(SqlType.BIGINT);
    private final List<Constant> firstKeys = new ArrayList<>();
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;
    private boolean hasTimeRange = true;

    void addRow(long rowId, FlatVector keys, FlatVector times, int row) {
      rowIds.appendLong(rowId);
      if (firstKeys.size() < MAX_HINTED_KEY_COUNT) {
        firstKeys.add(new Constant(keys.getType(), keys.getValue(row)));
      }
      if (times instanceof LongVector longs && !times.isNull(row)) {
        minTime = Math.min(minTime, longs.getValues()[row]);
        maxTime = Math.max(maxTime, longs.getValues()[row]);
      } else {
        hasTimeRange = false;
      }
    }

    RemoteScan createScan(int groupId) {
      List<Expression> hints = new ArrayList<>();
      if (firstKeys.size() == rowIds.getRowCount()) {
        hints.add(Expressions.createMembership(RemoteScan.createColumn(storage, 0), firstKeys));
      }
      if (hasTimeRange) {
        Column time = RemoteScan.createColumn(storage, storage.sortKey().getFirst());
        hints.add(RemoteScan.createComparison(time, ComparisonOperator.GREATER_OR_EQUAL, minTime));
        hints.add(RemoteScan.createComparison(time, ComparisonOperator.LESS_OR_EQUAL, maxTime));
      }
      LongStream tableIds = Arrays.stream(rowIds.getValues(), 0, rowIds.getRowCount());
      return new RemoteScan(
          groupId,
          context.createReadToken(groupId),
          storage,
          List.of(TableDescriptor.ROW_ID_ORDINAL),
          Expressions.createConjunction(hints),
          (mayHavePredecessors ? tableIds.flatMap(RowIds::streamGenerations) : tableIds).toArray());
    }
  }
}
