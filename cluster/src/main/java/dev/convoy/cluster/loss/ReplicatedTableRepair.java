package dev.convoy.cluster.loss;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.RecoveredRows;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Rewrites a replicated table that has {@link DamagedCopies} from one of its copies. */
record ReplicatedTableRepair(Gateway gateway, Transaction transaction, Snapshot snapshot) {
  void repairTable(long tableId) {
    List<Integer> damagedIds =
        snapshot.getContents().getMap(CatalogMap.DAMAGED_COPIES).get(tableId);
    TableDescriptor table = snapshot.getContents().findTable(tableId).orElse(null);
    transaction.putEntry(CatalogMap.DAMAGED_COPIES, tableId, null);
    if (damagedIds == null || table == null) {
      return;
    }
    ShardScanner scanner = new ShardScanner(gateway, snapshot, table);
    Optional<Integer> intactId =
        scanner.listShardIds().stream().filter(id -> !damagedIds.contains(id)).findFirst();
    TableDescriptor repaired = transaction.rewriteTable(table, table, List.of());
    snapshot
        .getCatalog()
        .getIndexes(tableId)
        .forEach(index -> transaction.createIndex(repaired, index));
    Roaring64Bitmap rowIds = new Roaring64Bitmap();
    scanner.readRows(
        intactId.orElseGet(scanner::findLargestShard),
        rowIds,
        rows -> transaction.insertRows(repaired, rows));
    if (intactId.isEmpty()) {
      // The largest copy need not be the latest.
      new RecoveredTableWriter(transaction, scanner)
          .copyRows(RecoveredRows.Reason.DIVERGED_COPY, damagedIds, rowIds);
    }
  }
}
