package dev.convoy.cluster.gateway;

import dev.convoy.cluster.RowLockCollector;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.Limits;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ShardFunction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps only the hashes of the rows' keys. Not thread-safe. */
final class CollectedRowLocks implements RowLockCollector {
  private static final int MAX_KEY_COUNT = 1 << 24;

  /** A growing vector, its sorted copy and the encoded request. */
  private static final int BYTES_PER_KEY = 40;

  private final RowLocks locks;
  private final TransactionContext context;
  private final TableDescriptor table;
  private final MemoryReservation memory;
  private final ShardMap shardMap;
  private final Map<Integer, LongVector> keysByShard = new TreeMap<>();
  private long keyCount;
  private boolean isTooLarge;

  CollectedRowLocks(TransactionContext context, TableDescriptor table, MemoryReservation memory) {
    locks = context.getParticipants().getRowLocks();
    this.context = context;
    this.table = table;
    this.memory = memory;
    shardMap = context.getMetadata().shardMap();
  }

  @Override
  public void addAddresses(Batch addresses) {
    if (addresses.getRowCount() > 0) {
      addKeys(RowKeys.hashAddresses(table, addresses), addresses, 1);
    }
  }

  @Override
  public void addRows(Batch rows) {
    if (rows.getRowCount() > 0 && !table.primaryKey().isEmpty()) {
      addKeys(RowKeys.hashRows(table, rows), rows, table.shardKey());
    }
  }

  private void addKeys(long[] keys, Batch rows, int shardKeyIndex) {
    keyCount += keys.length;
    isTooLarge |=
        keyCount > Limits.getLimit("collected row locks", 1, MAX_KEY_COUNT)
            || !memory.tryResize(BYTES_PER_KEY * keyCount);
    if (isTooLarge) {
      keysByShard.clear();
      return;
    }
    int[] shardIndexes =
        table.distribution() == TableDistribution.SHARDED
            ? ShardFunction.getShards(rows.getVector(shardKeyIndex), shardMap.shardCount())
            : new int[keys.length];
    for (int row = 0; row < keys.length; row++) {
      keysByShard
          .computeIfAbsent(shardIndexes[row], _ -> new LongVector(SqlType.BIGINT))
          .appendLong(keys[row]);
    }
  }

  @Override
  public boolean tryLockRows() {
    if (isTooLarge) {
      return false;
    }
    List<RowLockProtocol.Read> reads = List.of(new RowLockProtocol.Read(table, new int[0], null));
    Map<Integer, RowLockRequest.Target> targets = new TreeMap<>();
    keysByShard.forEach(
        (shardIndex, keys) ->
            targets.put(
                shardMap.getGroupId(shardIndex),
                new RowLockRequest.Target(
                    RowKeys.sortDistinct(Arrays.copyOf(keys.getValues(), keys.getRowCount())),
                    null,
                    null,
                    reads,
                    0,
                    false)));
    keysByShard.clear();
    try {
      return locks.lockKeys(
          context.getStatementNumber(), targets, locks.createStatementPolicy(table.name()), null);
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      return false;
    }
  }
}
