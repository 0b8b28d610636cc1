package dev.convoy.cluster.gateway;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads all columns of {@code table} from single shards, for the repairs after a loss. */
record ShardScanner(Gateway gateway, Snapshot snapshot, TableDescriptor table) {
  void readRows(int shardId, Consumer<Batch> consumer) {
    gateway
        .getScans()
        .startScan(
            new RemoteScan(
                shardId,
                RecordCodec.decode(snapshot.getReadToken(shardId), ReadToken.class),
                table,
                IntStream.range(0, table.columns().size()).boxed().toList(),
                Constant.TRUE,
                null))
        .readRows(consumer);
  }

  /** Returns the id of the shard with the most rows. */
  int findLargestShard() {
    return IntStream.range(0, snapshot.getShardCount())
        .mapToObj(id -> Map.entry(id, countRows(id)))
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  private long countRows(int shardId) {
    LongAdder rowCount = new LongAdder();
    readRows(shardId, rows -> rowCount.add(rows.getRowCount()));
    return rowCount.sum();
  }
}
