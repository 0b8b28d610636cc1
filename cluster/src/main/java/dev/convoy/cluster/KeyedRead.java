package dev.convoy.cluster;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.ShardFunction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names rows of one table by primary key.
 *
 * @param ordinals the columns to read: those of the primary key, and then any others, which may
 *     include {@link TableDescriptor#ROW_ID_ORDINAL}
 * @param keys the columns of the primary key, distinct and without NULL, in any number of rows
 */
public record KeyedRead(TableDescriptor table, List<Integer> ordinals, Batch keys) {
  /** Returns the keys by shard index. Those of a replicated table go to {@code replicatedIndex}. */
  public Map<Integer, Batch> partitionKeys(int shardCount, int replicatedIndex) {
    if (table.distribution() != TableDistribution.SHARDED) {
      return keys.getRowCount() == 0 ? Map.of() : Map.of(replicatedIndex, keys);
    }
    RowPartitioner partitioner = new RowPartitioner(shardCount);
    partitioner.partitionRows(
        ShardFunction.getShards(
            keys.getVector(table.primaryKey().indexOf(table.shardKey())), shardCount),
        keys.getRowCount());
    List<SqlType> keyTypes = keys.getTypes();
    Map<Integer, Batch> keysByShard = new TreeMap<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      if (partitioner.getRowCount(shardIndex) > 0) {
        BatchBuilder shardKeys = new BatchBuilder(keyTypes);
        shardKeys.appendSelected(
            keys,
            partitioner.getRows(),
            partitioner.getOffset(shardIndex),
            partitioner.getRowCount(shardIndex));
        keysByShard.put(shardIndex, shardKeys.toBatch());
      }
    }
    return keysByShard;
  }
}
