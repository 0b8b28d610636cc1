package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites each replicated table that has {@link DamagedCopies} from one of its copies. */
public record ReplicatedTableRepair(Gateway gateway) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedTableRepair.class);

  /** Blocks. After a failure, another call continues. */
  public void repairTables() {
    CatalogContents schema = gateway.readSchema();
    for (TableDescriptor table : schema.tables().values()) {
      DamagedCopies copies = DamagedCopies.readFrom(schema, table);
      if (!copies.shardIds().isEmpty() && !LostRewrites.isRepairPending(schema, table.tableId())) {
        repairTable(schema, copies);
      }
    }
  }

  private void repairTable(CatalogContents schema, DamagedCopies copies) {
    TableDescriptor table = copies.table();
    String key = DamagedCopies.getPropertyKey(table);
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (!snapshot.findProperty(key).equals(Optional.ofNullable(schema.properties().get(key)))) {
        return;
      }
      ShardScanner scanner = new ShardScanner(gateway, snapshot, table);
      int sourceId = chooseSourceShard(scanner, copies);
      transaction.setProperty(key, null);
      transaction.dropUnchangedTable(table);
      TableDescriptor repaired = transaction.createTable(table);
      scanner.readRows(sourceId, rows -> transaction.insertRows(repaired, rows));
      var _ = transaction.commit();
      LOG.warn("Restored the copies of table {} from shard {}", table.name(), sourceId);
    }
  }

  /** Returns an undamaged shard, or else the one with the most rows. */
  private int chooseSourceShard(ShardScanner scanner, DamagedCopies copies) {
    int shardCount = gateway.getTopology().getShardCount();
    return IntStream.range(0, shardCount)
        .filter(shardId -> !copies.shardIds().contains(shardId))
        .findFirst()
        .orElseGet(scanner::findLargestShard);
  }
}
