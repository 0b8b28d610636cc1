package dev.convoy.cluster.loss;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.RecoveredRows;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The closed replicas of an earlier shard map, replayed so that their rows can be read. */
final class ReplacedShards implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedShards.class);

  private final long version;
  private final Map<Integer, ReplicaStore> storesByGroupId = new HashMap<>();
  private final Map<Long, Map<Integer, TableInventory>> partsByTableId = new TreeMap<>();

  /** {@code version} exceeds that of every commit and accepted loss on the shards. */
  ReplacedShards(long version) {
    this.version = version;
  }

  /** Takes ownership of {@code store}. */
  void addShard(int groupId, ReplicaStore store) {
    storesByGroupId.put(groupId, store);
    // With an empty catalog, the store preserves all tables and all undecided inserts.
    store.acceptLoss(
        new AcceptedLoss(version, Set.of()),
        new ShardCommand.Resolve(List.of(), store.getResolvedVersion(), 0));
    for (TableInventory part : store.listTablesAfterLoss(version).orElseThrow()) {
      LossFinding finding = part.finding();
      if (finding != null && finding.isPreserved()) {
        partsByTableId
            .computeIfAbsent(part.descriptor().tableId(), _ -> new TreeMap<>())
            .put(groupId, part);
      }
    }
  }

  /** Creates a recovered table for each stored one that has rows. */
  void copyRows(Gateway gateway, Transaction transaction, Snapshot snapshot) {
    for (Map<Integer, TableInventory> parts : partsByTableId.values()) {
      TableInventory widest = ShardInventories.getWidestPart(parts);
      TableDescriptor current = snapshot.getContents().findTable(widest.originId()).orElse(null);
      new RecoveredTableWriter(
              transaction,
              gateway,
              snapshot,
              new Source(this, RecoveredColumns.mergeColumns(widest.descriptor(), current)))
          .copyRows(
              widest.finding() == LossFinding.UNKNOWN_OUTCOME
                  ? RecoveredRows.Reason.UNKNOWN_OUTCOME
                  : RecoveredRows.Reason.REPLACED_SHARD,
              parts.keySet(),
              new Roaring64Bitmap());
    }
  }

  /**
   * Rethrows {@code failure} unless it reports corruption, which no further attempt would repair.
   */
  static void skipCorruptRows(int groupId, SqlException failure) {
    if (failure.getState() != SqlState.DATA_CORRUPTED) {
      throw failure;
    }
    LOG.error(
        "Cannot recover all rows of the replaced shard {}: {}", groupId, failure.getMessage());
  }

  @Override
  public void close() {
    storesByGroupId.values().forEach(ReplicaStore::close);
  }

  private record Source(ReplacedShards shards, TableDescriptor table) implements ShardSource {
    @Override
    public void readColumns(int groupId, int[] ordinals, Consumer<Batch> consumer) {
      boolean isReading = true;
      try (BatchSource rows =
          requireNonNull(shards.storesByGroupId.get(groupId))
              .createReader(new ReadSnapshot(shards.version, List.of(), null, 0, 0, null))
              .scan(ScanRequest.createUnfiltered(table, Ints.asList(ordinals)), () -> {})) {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          isReading = false;
          consumer.accept(batch.copy());
          isReading = true;
        }
      } catch (SqlException failure) {
        if (!isReading) {
          throw failure;
        }
        skipCorruptRows(groupId, failure);
      }
    }
  }
}
