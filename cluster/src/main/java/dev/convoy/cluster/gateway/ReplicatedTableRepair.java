package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites each replicated table that has {@link DamagedCopies} from one of its copies. */
public record ReplicatedTableRepair(Gateway gateway) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedTableRepair.class);

  /** Blocks. After a failure, another call continues. */
  public void repairTables() {
    CatalogContents schema = gateway.readSchema();
    for (TableDescriptor table :
        schema.getMap(CatalogMap.DAMAGED_COPIES).keySet().stream()
            .flatMap(tableId -> schema.findTable(tableId).stream())
            .toList()) {
      DamagedCopies copies = DamagedCopies.readFrom(schema, table);
      if (!LostRewrites.isRepairPending(schema, table.tableId())) {
        repairTable(copies);
      }
    }
  }

  private void repairTable(DamagedCopies copies) {
    TableDescriptor table = copies.table();

    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (!DamagedCopies.readFrom(snapshot.getContents(), table).equals(copies)) {
        return;
      }
      ShardScanner scanner = new ShardScanner(gateway, snapshot, table);
      int sourceId = chooseSourceShard(scanner, copies);
      transaction.putEntry(CatalogMap.DAMAGED_COPIES, table.tableId(), null);

      TableDescriptor repaired = transaction.rewriteTable(table, table, List.of());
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
