package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.io.RecordCodec;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites each replicated table that has {@link DamagedCopies} from one of its copies. */
public record ReplicatedTableRepair(Gateway gateway) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedTableRepair.class);

  /** Blocks. After a failure, another call continues. */
  public void repairTables() {
    Schema schema = gateway.readSchema();
    for (TableDescriptor table : schema.tables().values()) {
      DamagedCopies copies = DamagedCopies.readFrom(schema, table);
      if (!copies.shardIds().isEmpty()) {
        repairTable(schema, copies);
      }
    }
  }

  private void repairTable(Schema schema, DamagedCopies copies) {
    TableDescriptor table = copies.table();
    String key = DamagedCopies.getPropertyKey(table);
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (!snapshot.findProperty(key).equals(Optional.ofNullable(schema.properties().get(key)))) {
        return;
      }
      int sourceId = chooseSourceShard(snapshot, copies);
      transaction.setProperty(key, null);
      transaction.dropUnchangedTable(table);
      TableDescriptor repaired = transaction.createTable(table);
      scanCopy(snapshot, table, sourceId).readRows(rows -> transaction.insertRows(repaired, rows));
      var _ = transaction.commit();
      LOG.warn("Restored the copies of table {} from shard {}", table.name(), sourceId);
    }
  }

  /** Returns an undamaged shard, or else the one with the most rows. */
  private int chooseSourceShard(Snapshot snapshot, DamagedCopies copies) {
    int shardCount = gateway.getTopology().getShardCount();
    return IntStream.range(0, shardCount)
        .filter(shardId -> !copies.shardIds().contains(shardId))
        .findFirst()
        .orElseGet(
            () ->
                IntStream.range(0, shardCount)
                    .mapToObj(id -> Map.entry(id, countRows(snapshot, copies.table(), id)))
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow()
                    .getKey());
  }

  private long countRows(Snapshot snapshot, TableDescriptor table, int shardId) {
    LongAdder rowCount = new LongAdder();
    scanCopy(snapshot, table, shardId).readRows(rows -> rowCount.add(rows.getRowCount()));
    return rowCount.sum();
  }

  private RemoteScanService.Reader scanCopy(Snapshot snapshot, TableDescriptor table, int shardId) {
    return gateway
        .getScans()
        .startScan(
            new RemoteScan(
                shardId,
                RecordCodec.decode(snapshot.getReadToken(shardId), ReadToken.class),
                table,
                IntStream.range(0, table.columns().size()).boxed().toList(),
                Constant.TRUE,
                null));
  }
}
