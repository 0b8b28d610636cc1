package dev.convoy.cluster.loss;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.RecoveredRows;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Copies rows to a new recovered table, which only superusers can read until they grant more. */
final class RecoveredTableWriter {

  private final Transaction transaction;
  private final Gateway gateway;
  private final Snapshot snapshot;
  private final ShardSource source;
  private final SortedSet<Integer> nonEmptyShardIds = new TreeSet<>();
  private @Nullable TableDescriptor target;
  private long rowCount;

  RecoveredTableWriter(Transaction transaction, ShardScanner source) {
    this(transaction, source.gateway(), source.snapshot(), source);
  }

  RecoveredTableWriter(
      Transaction transaction, Gateway gateway, Snapshot snapshot, ShardSource source) {
    this.gateway = gateway;
    this.snapshot = snapshot;
    this.transaction = transaction;
    this.source = source;
  }

  /**
   * Call once. Creates no table if there is no row, and none is corrupt. See {@link
   * ShardScanner#readRows} for {@code rowIds}.
   */
  void copyRows(RecoveredRows.Reason reason, Collection<Integer> shardIds, Roaring64Bitmap rowIds) {
    LostLabels labels =
        LostLabels.findIn(source, shardIds).includeChangedEnums(snapshot.getContents());
    shardIds.forEach(
        shardId -> source.readRows(shardId, rowIds, rows -> insertRows(shardId, rows, labels)));
    List<Integer> corruptShardIds = source.listCorruptShardIds();
    if (target == null && !corruptShardIds.isEmpty()) {
      target = createTarget(labels);
    }
    if (target != null) {
      // The id of a new table is also its relation id.
      transaction.putEntry(
          CatalogMap.RECOVERED_TABLES,
          target.tableId(),
          new RecoveredRows(
              source.table().name(),
              reason,
              source.table().tableId(),
              List.copyOf(nonEmptyShardIds),
              snapshot.getVersion(),
              rowCount,
              corruptShardIds.isEmpty() ? null : corruptShardIds));
    }
  }

  private void insertRows(int shardId, Batch rows, LostLabels labels) {
    if (rows.getRowCount() == 0) {
      return;
    }
    if (target == null) {
      target = createTarget(labels);
    }
    transaction.insertRows(target, labels.convertRows(rows));
    nonEmptyShardIds.add(shardId);
    rowCount += rows.getRowCount();
  }

  private TableDescriptor createTarget(LostLabels labels) {
    TableDescriptor table = RecoveredColumns.removeConstraints(source.table());
    String name = "recovered_rows_" + gateway.allocateTableId();
    return transaction.createTable(
        new TableDescriptor(
            0,
            SchemaNames.isUserSchema(table.schema()) ? table.schema() : SchemaNames.PUBLIC,
            name,
            labels.convertColumns(table.columns()),
            table.distribution(),
            table.shardKey(),
            List.of(),
            List.of()));
  }
}
