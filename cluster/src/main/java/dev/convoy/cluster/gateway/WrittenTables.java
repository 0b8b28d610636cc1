package dev.convoy.cluster.gateway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one transaction has written, and the row counts that its statements have
 * reported. Only {@link #addTable} and {@link #recordShardMap} may be called from several threads.
 */
final class WrittenTables {
  private final TransactionContext context;
  private final Map<Long, TableChange> totals = new TreeMap<>();
  private final NavigableMap<Integer, List<TableChange>> changesByStatement = new TreeMap<>();

  /** The number of recorded changes that {@link #totals} sums, by table id. */
  private final Multiset<Long> changeCounts = HashMultiset.create();

  private volatile @Nullable Long shardMapVersion;

  /** The number of shards that hold each row of a written replicated table, by table id. */
  private final Map<Long, Integer> copyCounts = new ConcurrentHashMap<>();

  /** The written indexes that were dropped. Their rows stay on the shards, and do not count. */
  private final Set<Long> droppedIndexIds = new HashSet<>();

  /** The names of the written tables that other transactions can drop, by table id. */
  private final Map<Long, String> committedTableNames = new ConcurrentHashMap<>();

  WrittenTables(TransactionContext context) {
    this.context = context;
  }

  /** Call before a statement writes to {@code table}. */
  void addTable(TableDescriptor table) {
    long tableId = table.tableId();
    if (table.distribution() == TableDistribution.REPLICATED) {
      copyCounts.put(tableId, context.getMetadata().shardMap().shardCount());
    }
    context
        .getCommittedSchema()
        .findTable(tableId)
        .ifPresent(committed -> committedTableNames.put(tableId, committed.name()));
  }

  /** Call before a statement routes rows. Throws 40001 if earlier ones had another shard map. */
  void recordShardMap() {
    requireUnchangedShardMap();
    shardMapVersion = context.getMetadata().shardMap().version();
  }

  void addChange(int statementNumber, TableChange change) {
    changesByStatement.computeIfAbsent(statementNumber, _ -> new ArrayList<>(1)).add(change);
    changeCounts.add(change.tableId());
    totals.merge(change.tableId(), change, TableChange::add);
  }

  void removeStatements(int firstStatement) {
    Map<Integer, List<TableChange>> removed = changesByStatement.tailMap(firstStatement);
    for (TableChange change : Iterables.concat(removed.values())) {
      long tableId = change.tableId();
      changeCounts.remove(tableId);
      if (changeCounts.contains(tableId)) {
        totals.merge(
            tableId,
            new TableChange(tableId, -change.insertedRowCount(), -change.deletedRowCount()),
            TableChange::add);
      } else {
        totals.remove(tableId);
      }
    }
    removed.clear();
    if (totals.isEmpty()) {
      shardMapVersion = null;
    }
  }

  void removeDroppedIndex(long tableId) {
    droppedIndexIds.add(tableId);
    changeCounts.setCount(tableId, 0);
    totals.remove(tableId);
  }

  Set<Long> getTableIds() {
    return Collections.unmodifiableSet(totals.keySet());
  }

  /** Returns the version of the shard map that routes all writes, or null before the first one. */
  @Nullable Long getShardMapVersion() {
    return shardMapVersion;
  }

  /** Throws 40001 if the current statement's shard map is not the one of the earlier writes. */
  private void requireUnchangedShardMap() {
    Long writtenVersion = shardMapVersion;
    if (writtenVersion != null) {
      context.getMetadata().shardMap().requireVersion(writtenVersion);
    }
  }

  /**
   * Throws 40001 if the current statement would not see earlier writes, because the shard map has
   * changed, or their table has been dropped or truncated. Their lock prevents that until the epoch
   * ends.
   */
  void checkWrittenTables() {
    if (!totals.isEmpty()) {
      requireUnchangedShardMap();
    }
    committedTableNames.forEach(
        (tableId, name) -> {
          if (hasChanges(tableId) && context.getCommittedSchema().findTable(tableId).isEmpty()) {
            throw CatalogContents.createConcurrentChangeFailure(name);
          }
        });
  }

  /** Returns whether a statement that has ended has changed {@code tableId}. */
  boolean hasChanges(long tableId) {
    return totals.containsKey(tableId);
  }

  /** Returns the writes of the statements that have ended, in the order of their table ids. */
  List<TableChange> listChanges() {
    return List.copyOf(totals.values());
  }

  /** See {@link CommitVerifier}. Call once no write is in flight or buffered. */
  void verifyWrites(Gateway gateway) {
    Participants participants = context.getParticipants();
    CommitVerifier.verifyRowCounts(
        Maps.transformValues(totals, this::multiplyByCopyCount),
        Lists.transform(
            participants.listAcceptedChanges(),
            accepted -> Maps.filterKeys(accepted, tableId -> !droppedIndexIds.contains(tableId))));
    Long mapVersion = shardMapVersion;
    if (mapVersion != null) {
      CommitVerifier.verifyFingerprints(gateway, participants, mapVersion);
    }
  }

  private TableChange multiplyByCopyCount(TableChange change) {
    int copyCount = copyCounts.getOrDefault(change.tableId(), 1);
    return new TableChange(
        change.tableId(),
        copyCount * change.insertedRowCount(),
        copyCount * change.deletedRowCount());
  }
}
