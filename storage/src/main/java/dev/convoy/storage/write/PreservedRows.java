package dev.convoy.storage.write;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.SegmentFormat;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.RecentRows;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.SqlException;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies an {@link AcceptedLoss}, and keeps every row that it cannot attribute to a table of the
 * catalog until the cluster has copied it to a new one. It decides from what this replica stores,
 * and needs no history of commits or schema changes.
 */
public final class PreservedRows {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreservedRows.class);

  /** The ids of copies start here, above all that the catalog allocates. */
  private static final long FIRST_COPY_ID = 1L << 62;

  private final ReplicaState state;
  private final Map<Long, Mark> marksByTableId = new TreeMap<>();

  /** A loss that is accepted twice must not copy their rows twice. */
  private final Set<TransactionId> copiedTransactions = new HashSet<>();

  /** The tables that had a commit at the loss. A statement from before it may write them later. */
  private final Set<Long> committedTableIds = new TreeSet<>();

  private volatile long lossVersion;

  /** See {@link TableInventory}. */
  @Tag("Mark")
  public record Mark(LossFinding finding, long originId) {}

  @Tag("Image")
  public record Image(
      long lossVersion,
      Map<Long, Mark> marksByTableId,
      Set<TransactionId> copiedTransactions,
      Set<Long> committedTableIds) {}

  PreservedRows(ReplicaState state) {
    this.state = state;
  }

  /** {@code survivors} has the commits whose prepares are all on this replica. */
  public void acceptLoss(AcceptedLoss loss, ShardCommand.Resolve survivors) {
    if (loss.version() <= lossVersion) {
      var _ = state.apply(survivors);
      return;
    }
    lossVersion = loss.version();
    cancelDrops(loss.tableIds());
    copyContestedPrepares();
    state.forgetRejections();
    var _ = state.apply(survivors);
    for (StoredTable table : new TreeMap<>(state.tables).values()) {
      if (!table.getDescriptor().isIndexStorage()) {
        copyPendingSegments(table);
        copyPendingRecentRows(table);
      }
      if (!loss.tableIds().contains(table.getDescriptor().tableId())) {
        markUnknownTable(table);
      }
    }
    copiedTransactions.addAll(state.transactions.keySet());
    committedTableIds.addAll(Maps.filterValues(state.tables, StoredTable::hasCommit).keySet());
  }

  private void cancelDrops(Set<Long> tableIds) {
    for (long tableId : tableIds) {
      if (state.dropVersions.getOrDefault(tableId, Long.MAX_VALUE) <= lossVersion
          || isPreserved(tableId)) {
        state.dropVersions.remove(tableId);
        marksByTableId.put(tableId, new Mark(LossFinding.CANCELLED_DROP, tableId));
      }
    }
  }

  /** A table without a commit before the loss may belong to a transaction that is creating it. */
  private void markUnknownTable(StoredTable table) {
    long tableId = table.getDescriptor().tableId();
    if (!table.hasCommit()
        || table.getLastCommitVersion() > lossVersion
        || state.dropVersions.containsKey(tableId)
        || isPreserved(tableId)) {
      return;
    }
    if (table.getDescriptor().isIndexStorage()) {
      var _ = state.apply(new ShardCommand.DropTable(tableId, lossVersion));
    } else {
      marksByTableId.put(tableId, new Mark(LossFinding.UNKNOWN_TABLE, tableId));
    }
  }

  private void copyContestedPrepares() {
    state.transactions.values().stream()
        .flatMap(transaction -> transaction.contestedPrepares.values().stream())
        .filter(prepare -> !prepare.table().isIndexStorage())
        .sorted(
            Comparator.comparing(
                ShardCommand.Prepare::transaction,
                Comparator.comparingLong(TransactionId::epoch)
                    .thenComparingLong(TransactionId::sequence)))
        .forEachOrdered(this::copyPayload);
  }

  private void copyPayload(ShardCommand.Prepare prepare) {
    byte[] payload = state.getOrCreateTransaction(prepare.transaction()).assemblePayload(prepare);
    if (payload != null && payload.length > 0) {
      TableDescriptor columns = StoredColumns.describe(prepare.table());
      byte[] bytes =
          PayloadEncoder.convertToSegment(
              columns, payload, SegmentFormat.selectForRowList(state.clusterVersion));
      addSegment(
          columns,
          state.files.create(bytes, bytes.length - 1),
          SegmentFiles.computeChecksum(bytes, bytes.length - 1),
          DeleteMarks.NONE);
    }
  }

  private void copyPendingSegments(StoredTable table) {
    List<StoredSegment> pending =
        table.getSegments().stream()
            .filter(stored -> needsCopy(stored.stamp()))
            .sorted(Comparator.comparingLong(StoredSegment::id))
            .toList();
    for (StoredSegment stored : pending) {
      try {
        addSegment(
            findWiderColumns(stored.stamp()).orElse(table.getDescriptor()),
            state.files.duplicateSegment(stored.segment()),
            stored.checksum(),
            commitMarks(stored));
      } catch (SqlException e) {
        if (!state.files.isPermanentCorruption(e)) {
          throw e;
        }
        LOGGER.error(
            "Cannot preserve uncommitted rows of table {}: {}",
            table.getDescriptor().name(),
            e.getMessage());
      }
    }
  }

  private Optional<TableDescriptor> findWiderColumns(WriteStamp stamp) {
    TransactionState transaction = state.getOrCreateTransaction(stamp.getTransaction());
    return transaction.widerTables.entrySet().stream()
        .filter(write -> stamp.equals(transaction.stampsByWriteNumber.get(write.getKey())))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** Only its own transaction can have deleted a pending row. */
  private DeleteMarks commitMarks(StoredSegment stored) {
    WriteStamp committed = WriteStamp.ofOutcome(lossVersion);
    @Nullable WriteStamp[] stamps = new WriteStamp[stored.segment().getRowCount()];
    stored.marks().forEachMark((_, position) -> stamps[position] = committed);
    return DeleteMarks.collect(stamps);
  }

  private void addSegment(
      TableDescriptor columns, Segment segment, String checksum, DeleteMarks marks) {
    getOrCreateCopy(columns)
        .addSegment(
            new StoredSegment(
                state.nextSegmentId++,
                segment,
                checksum,
                WriteStamp.ofOutcome(lossVersion),
                marks,
                System.nanoTime()));
  }

  private void copyPendingRecentRows(StoredTable table) {
    RecentRows recent = table.getRecentRows();
    TableDescriptor columns = table.getDescriptor();
    WriteStamp committed = WriteStamp.ofOutcome(lossVersion);
    for (int row = 0; row < recent.getRowCount(); row++) {
      if (needsCopy(recent.getInsertStamp(row)) && recent.findDeleteStamp(row) == null) {
        getOrCreateCopy(columns)
            .appendRows(
                recent.getValues(columns.columns().size()).readRange(row, row + 1), committed);
      }
    }
  }

  private boolean needsCopy(WriteStamp stamp) {
    return stamp.isPending() && !copiedTransactions.contains(stamp.getTransaction());
  }

  /** The id is a hash, so that it is equal on replicas that disagree about another transaction. */
  private StoredTable getOrCreateCopy(TableDescriptor columns) {
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putLong(lossVersion).putLong(columns.tableId());
    RecordCodec.writeExpanded(columns.getHistory(), hasher);
    long hash = hasher.hash().asLong();
    return state.tables.computeIfAbsent(
        FIRST_COPY_ID | (hash >>> 2),
        copyId -> {
          TableDescriptor descriptor = columns.withTableId(copyId);
          StoredTable copy = new StoredTable(descriptor, state.files);
          copy.widenTo(descriptor);
          copy.recordCommit(lossVersion);
          marksByTableId.put(copyId, new Mark(LossFinding.UNKNOWN_OUTCOME, columns.tableId()));
          return copy;
        });
  }

  boolean isPreserved(long tableId) {
    Mark mark = marksByTableId.get(tableId);
    return mark != null && mark.finding().isPreserved();
  }

  void releaseRows(long maxLossVersion) {
    if (lossVersion <= maxLossVersion) {
      marksByTableId.keySet().stream().filter(this::isPreserved).forEach(state::removeTable);
      marksByTableId.clear();
      copiedTransactions.clear();
      committedTableIds.clear();
    }
  }

  /** Returns the version of the last accepted loss, or 0. */
  public long getLossVersion() {
    return lossVersion;
  }

  /** Returns the tables that had a commit at the loss. */
  public List<TableInventory> listTables() {
    return committedTableIds.stream()
        .map(state.tables::get)
        .filter(Objects::nonNull)
        .map(
            table -> {
              long tableId = table.getDescriptor().tableId();
              Mark mark = marksByTableId.get(tableId);
              return new TableInventory(
                  table.getDescriptor(),
                  table.getLastCommitVersion(),
                  table.getDroppedColumnCount(),
                  mark == null ? tableId : mark.originId(),
                  mark == null ? null : mark.finding());
            })
        .toList();
  }

  public Image captureImage() {
    return new Image(
        lossVersion,
        new TreeMap<>(marksByTableId),
        new HashSet<>(copiedTransactions),
        new TreeSet<>(committedTableIds));
  }

  public void restoreImage(Image image) {
    lossVersion = image.lossVersion();
    marksByTableId.putAll(image.marksByTableId());
    copiedTransactions.addAll(image.copiedTransactions());
    committedTableIds.addAll(image.committedTableIds());
  }
}
