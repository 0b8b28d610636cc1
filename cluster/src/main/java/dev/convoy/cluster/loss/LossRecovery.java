package dev.convoy.cluster.loss;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.schema.RecoveredRows;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks the damaged tables, fills the recovered tables, and ends each {@link PendingLoss}. */
public record LossRecovery(
    Gateway gateway, ShardClient shards, ReplacedShardRecovery replacedShards) {
  private static final Logger LOG = LoggerFactory.getLogger(LossRecovery.class);

  /** Blocks. After a failure, another call continues. */
  public void recoverRows() {
    CatalogContents latest = gateway.readSchema();
    Map<Integer, PendingLoss> losses = latest.getMap(CatalogMap.PENDING_LOSSES);
    if (PendingLoss.isInspectionPending(latest)) {
      replacedShards.preserveReleasedMaps();
      losses.forEach(this::ensureRowsArePreserved);
      markDamagedTables(new ShardInventories(shards, losses));
      recoverRows();
      return;
    }
    for (long tableId : latest.getMap(CatalogMap.DAMAGED_COPIES).keySet()) {
      var _ =
          tryCommitStep(
              losses,
              (transaction, snapshot) ->
                  new ReplicatedTableRepair(gateway, transaction, snapshot).repairTable(tableId));
    }
    if (!losses.isEmpty()
        && tryCopyRows(latest, new ShardInventories(shards, losses))
        && !replacedShards.isPendingOnAnyNode()) {
      finishLosses(losses);
    }
  }

  /** Changes nothing unless the shard has logged {@code loss} below cluster version 4. */
  private void ensureRowsArePreserved(int shardId, PendingLoss loss) {
    MetadataSnapshot metadata = Futures.await(gateway.readMetadata());
    CatalogContents contents = metadata.catalog().schema();
    Set<Long> tableIds = new HashSet<>(contents.getMap(CatalogMap.INDEXES).keySet());
    contents.listTables().forEach(table -> tableIds.add(table.tableId()));
    // This entry fails until the shard has the loss's outcomes.
    Futures.await(
        shards.append(
            shardId, new ShardEntry(metadata.getResolution(shardId), List.of(), List.of())));
    AcceptedLoss accepted = new AcceptedLoss(loss.version(), tableIds);
    Futures.await(
        shards.append(
            shardId,
            new ShardEntry(
                Resolution.NONE, accepted, 0, List.of(), List.of(), ClusterVersion.MIN_SUPPORTED)));
  }

  private void markDamagedTables(ShardInventories inventories) {
    commitStep(
        inventories.getLosses(),
        (transaction, snapshot) -> {
          DamageDetector detector = new DamageDetector(gateway, snapshot, inventories);
          for (TableDescriptor table : snapshot.getContents().listTables()) {
            // A further loss may have taken rows from the recovered table, so they are copied
            // again.
            snapshot
                .getContents()
                .find(CatalogMap.DAMAGED_TABLES, table.tableId())
                .map(TableDamage::cause)
                .or(() -> detector.findDamage(table))
                .ifPresent(
                    cause -> {
                      transaction.putEntry(
                          CatalogMap.DAMAGED_TABLES,
                          table.tableId(),
                          new TableDamage(cause, false));
                      transaction.putEntry(CatalogMap.DAMAGED_COPIES, table.tableId(), null);
                    });
          }
          inventories
              .getLosses()
              .forEach(
                  (shardId, loss) ->
                      transaction.putEntry(
                          CatalogMap.PENDING_LOSSES,
                          shardId,
                          new PendingLoss(
                              loss.version(), loss.maxTableId(), loss.isMetadataLoss(), true)));
        });
  }

  /** Returns whether all copies are complete. A table that fails does not hold up the others. */
  private boolean tryCopyRows(CatalogContents latest, ShardInventories inventories) {
    List<BiConsumer<Transaction, Snapshot>> copies = new ArrayList<>();
    for (long tableId : latest.getMap(CatalogMap.DAMAGED_TABLES).keySet()) {
      copies.add(
          (transaction, snapshot) ->
              copyDamagedTable(transaction, snapshot, tableId, inventories.getParts(tableId)));
    }
    for (LossFinding finding : List.of(LossFinding.UNKNOWN_TABLE, LossFinding.UNKNOWN_OUTCOME)) {
      for (Map<Integer, TableInventory> parts : inventories.listParts(finding)) {
        copies.add((transaction, snapshot) -> copyPreservedRows(transaction, snapshot, parts));
      }
    }
    boolean isComplete = true;
    for (BiConsumer<Transaction, Snapshot> copy : copies) {
      isComplete &= tryCommitStep(inventories.getLosses(), copy);
    }
    return isComplete;
  }

  private void copyDamagedTable(
      Transaction transaction,
      Snapshot snapshot,
      long tableId,
      Map<Integer, TableInventory> parts) {
    TableDamage damage = snapshot.getContents().getMap(CatalogMap.DAMAGED_TABLES).get(tableId);
    if (damage == null || damage.isCopied()) {
      return;
    }
    TableDescriptor table = snapshot.getContents().findTable(tableId).orElseThrow();
    TableDescriptor stored =
        parts.isEmpty()
            ? StoredColumns.describe(table)
            : ShardInventories.getWidestPart(parts).descriptor();
    ShardScanner scanner =
        new ShardScanner(gateway, snapshot, RecoveredColumns.mergeColumns(stored, table));
    transaction.putEntry(CatalogMap.DAMAGED_TABLES, tableId, new TableDamage(damage.cause(), true));
    new RecoveredTableWriter(transaction, scanner)
        .copyRows(
            RecoveredRows.Reason.DAMAGED_TABLE, scanner.listShardIds(), new Roaring64Bitmap());
  }

  private void copyPreservedRows(
      Transaction transaction, Snapshot snapshot, Map<Integer, TableInventory> parts) {
    CatalogContents contents = snapshot.getContents();
    TableInventory widest = ShardInventories.getWidestPart(parts);
    if (isCopied(contents, widest.descriptor().tableId())) {
      return;
    }
    TableDescriptor source =
        RecoveredColumns.mergeColumns(
            widest.descriptor(), contents.findTable(widest.originId()).orElse(null));
    new RecoveredTableWriter(transaction, new ShardScanner(gateway, snapshot, source))
        .copyRows(
            widest.finding() == LossFinding.UNKNOWN_TABLE
                ? RecoveredRows.Reason.UNKNOWN_TABLE
                : RecoveredRows.Reason.UNKNOWN_OUTCOME,
            parts.keySet(),
            new Roaring64Bitmap());
  }

  /**
   * A copy from before the latest loss does not count, because that may have taken rows from it.
   */
  private static boolean isCopied(CatalogContents contents, long storageId) {
    Collection<PendingLoss> losses = contents.getMap(CatalogMap.PENDING_LOSSES).values();
    return contents.getMap(CatalogMap.RECOVERED_TABLES).values().stream()
        .filter(rows -> rows.storageId() == storageId)
        .anyMatch(rows -> losses.stream().allMatch(loss -> loss.version() < rows.version()));
  }

  private void finishLosses(Map<Integer, PendingLoss> losses) {
    commitStep(
        losses,
        (transaction, _) ->
            losses.forEach(
                (shardId, loss) -> {
                  ShardCommand release = new ShardCommand.ReleasePreservedRows(loss.version());
                  Futures.await(
                      shards.append(
                          shardId, new ShardEntry(Resolution.NONE, List.of(), List.of(release))));
                  transaction.putEntry(CatalogMap.PENDING_LOSSES, shardId, null);
                }));
  }

  private boolean tryCommitStep(
      Map<Integer, PendingLoss> losses, BiConsumer<Transaction, Snapshot> step) {
    try {
      commitStep(losses, step);
      return true;
    } catch (SqlException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      LOG.warn("The recovery of a table after a loss of data will retry: {}", e.getMessage());
      return false;
    }
  }

  /**
   * Runs {@code step} in a transaction. Throws 40001 unless the catalog still has {@code losses}.
   */
  private void commitStep(
      Map<Integer, PendingLoss> losses, BiConsumer<Transaction, Snapshot> step) {
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (!snapshot.getContents().getMap(CatalogMap.PENDING_LOSSES).equals(losses)) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "the pending losses have changed concurrently");
      }
      transaction.raiseCatalogLimit();
      step.accept(transaction, snapshot);
      var _ = transaction.commit();
    }
  }
}
