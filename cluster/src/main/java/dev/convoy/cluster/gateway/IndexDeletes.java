package dev.convoy.cluster.gateway;

import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Collects the rows to delete from an index, and finds their shards. A row that may be on several
 * shards, or on none, is looked up: a read is cheaper than a prepare on each of them.
 */
final class IndexDeletes {
  // A row id in a vector with spare capacity, in a lookup request, and in its reply.
  private static final int BYTES_PER_ROW = 32;
  private static final int MAX_HINTED_KEY_COUNT = 16;

  private final WriteContext context;
  private final TableDescriptor storage;
  private final Map<Integer, Lookup> lookups = new TreeMap<>();
  private Map<Integer, LongVector> locatedIds = new TreeMap<>();
  private boolean isEveryRowPresent;
  private boolean assumesSpreadRows;
  private int rowCount;

  /** {@code isEveryRowPresent} says that the index has a row for each deleted table row. */
  IndexDeletes(WriteContext context, TableDescriptor storage, boolean isEveryRowPresent) {
    this.context = context;
    this.storage = storage;
    this.isEveryRowPresent = isEveryRowPresent;
  }

  void expectMissingRows() {
    isEveryRowPresent = false;
  }

  /**
   * Assumes that no row is older than the spreading of its key, which saves the lookups. The
   * prepare for such a row then fails with a conflict.
   */
  void assumeSpreadRows() {
    assumesSpreadRows = true;
  }

  void addRows(IndexRows rows) {
    long[] rowIds = rows.streamRowIds().toArray();
    int[] firstShards = rows.listFirstShards();
    int[] lastShards = rows.listLastShards();
    FlatVector keys = rows.batch().getVector(0).flatten();
    FlatVector times = rows.batch().getVector(1).flatten();
    for (int row = 0; row < rowIds.length; row++) {
      int[] shardIndexes = assumesSpreadRows || firstShards[row] == lastShards[row] ? new int[] {lastShards[row]} : new int[] {firstShards[row], lastShards[row]};
      for (int shardIndex : shardIndexes) {
        if (isEveryRowPresent && shardIndexes.length == 1) {
          getRowIds(locatedIds, shardIndex).appendLong(rowIds[row]);
        } else {
          lookups
              .computeIfAbsent(shardIndex, _ -> new Lookup())
              .addRow(rowIds[row], keys, times, row);
        }
      }
    }
    rowCount += rowIds.length;
  }

  long estimateBytes() {
    return (long) BYTES_PER_ROW * rowCount;
  }

  /** Empties this buffer. The result waits for the lookups, and returns the row ids by shard id. */
  Supplier<Map<Integer, LongVector>> startLookups(Supplier<SqlException> missingRowFailure) {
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
    int expectedRowCount = isEveryRowPresent ? rowCount : 0;
    rowCount = 0;
    return () -> {
      readers.forEach(
          (shardIndex, reader) ->
              reader.readRows(
                  found -> getRowIds(result, shardIndex).appendAll(found.getVector(0))));
      if (result.values().stream().mapToInt(LongVector::getRowCount).sum() < expectedRowCount) {
        throw missingRowFailure.get();
      }
      return result;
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
      return new RemoteScan(
          groupId,
          context.createReadToken(groupId),
          storage,
          List.of(TableDescriptor.ROW_ID_ORDINAL),
          Expressions.createConjunction(hints),
          Arrays.copyOf(rowIds.getValues(), rowIds.getRowCount()));
    }
  }
}
