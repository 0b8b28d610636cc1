package dev.convoy.cluster.loss;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.RecoveredRows;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The closed replicas of an earlier shard map, replayed so that their rows can be read. */
final class ReplacedShards implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedShards.class);

  private final long version;
  private final Map<Integer, ReplicaStore> storesByGroupId = new HashMap<>();
  private final Map<Long, Map<Integer, TableInventory>> partsByTableId = new TreeMap<>();

  /** The shards that lack some rows of a stored table, by its id. */
  private final SetMultimap<Long, Integer> corruptGroupIds = TreeMultimap.create();

  /** The shards that may have tables of which not even the name is readable. */
  private final Set<Integer> unreadableGroupIds = new TreeSet<>();

  /** {@code version} exceeds that of every commit and accepted loss on the shards. */
  ReplacedShards(long version) {
    this.version = version;
  }

  /** Takes ownership of {@code store}, which lacks the end of its log unless {@code isComplete}. */
  void addShard(int groupId, ReplicaStore store, boolean isComplete) {
    storesByGroupId.put(groupId, store);
    store.acceptMissingRows().forEach(tableId -> corruptGroupIds.put(tableId, groupId));
    if (!isComplete) {
      unreadableGroupIds.add(groupId);
    }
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
        if (!isComplete) {
          corruptGroupIds.put(part.descriptor().tableId(), groupId);
        }
      }
    }
  }

  /** Rethrows {@code failure} unless it reports corruption. */
  void addUnreadableShard(int groupId, SqlException failure) {
    requireCorruption(groupId, failure);
    unreadableGroupIds.add(groupId);
  }

  /** Creates a recovered table for each stored one that has rows, or has lost some. */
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
    if (!unreadableGroupIds.isEmpty()) {
      new RecoveredTableWriter(
              transaction, gateway, snapshot, new UnknownTables(unreadableGroupIds))
          .copyRows(RecoveredRows.Reason.REPLACED_SHARD, List.of(), new Roaring64Bitmap());
    }
  }

  /**
   * Rethrows {@code failure} unless it reports corruption, which no further attempt would repair.
   */
  private static void requireCorruption(int groupId, SqlException failure) {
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
    /** Reads each segment in a scan of its own, so that a corrupt one hides no other. */
    @Override
    public void readColumns(int groupId, int[] ordinals, Consumer<Batch> consumer) {
      ReplicaStore store = requireNonNull(shards.storesByGroupId.get(groupId));
      TableReader reader =
          store.createReader(new ReadSnapshot(shards.version, List.of(), null, 0, 0, null));
      ScanRequest request = ScanRequest.createUnfiltered(table, Ints.asList(ordinals));
      try (SplittableScan scan = tryRead(groupId, () -> (SplittableScan) reader.scan(request))) {
        List<SplittableScan.Part> segments =
            scan == null ? null : tryRead(groupId, () -> scan.detachParts(0));
        if (scan == null || segments == null) {
          return;
        }
        for (SplittableScan.Part segment : segments) {
          try (BatchSource rows = scan.openParts(List.of(segment), false)) {
            readIntactRows(groupId, rows, consumer);
          }
        }
        readIntactRows(groupId, scan, consumer);
      }
    }

    private void readIntactRows(int groupId, BatchSource rows, Consumer<Batch> consumer) {
      for (Batch batch; (batch = tryRead(groupId, () -> copyBatch(rows.readBatch()))) != null; ) {
        consumer.accept(batch);
      }
    }

    private static @Nullable Batch copyBatch(@Nullable Batch batch) {
      return batch == null ? null : batch.copy();
    }

    /** Returns null, and records the loss, if {@code read} meets a corrupt file. */
    private <T> @Nullable T tryRead(int groupId, Supplier<@Nullable T> read) {
      try {
        return read.get();
      } catch (SqlException failure) {
        requireCorruption(groupId, failure);
        shards.corruptGroupIds.put(table.tableId(), groupId);
        return null;
      }
    }

    @Override
    public List<Integer> listCorruptShardIds() {
      return List.copyOf(shards.corruptGroupIds.get(table.tableId()));
    }
  }

  /** Stands in the report for the tables of shards whose snapshot or log is corrupt. */
  private record UnknownTables(Set<Integer> groupIds) implements ShardSource {
    @Override
    public TableDescriptor table() {
      return new TableDescriptor(
          0,
          SchemaNames.PUBLIC,
          "(any table)",
          List.of(new ColumnDescriptor("unreadable", SqlType.BIGINT, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());
    }

    @Override
    public void readColumns(int groupId, int[] ordinals, Consumer<Batch> consumer) {}

    @Override
    public List<Integer> listCorruptShardIds() {
      return List.copyOf(groupIds);
    }
  }
}
