package dev.convoy.cluster.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.loss.ShardScanner;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The catalog changes of one restore. Its tables have been created from their definitions. They are
 * <em>prepared</em> with the backup's stored columns and spread keys, and refuse all statements
 * until they are <em>published</em> together.
 */
record RestoredTables(Gateway gateway, long restoreId, List<BackupCatalog.Table> sources) {
  private static final int TABLES_PER_TRANSACTION = 32;

  /** Prepares the tables, unless that has been done. */
  RestoreState prepareTables() {
    Optional<RestoreState> stored = gateway.readSchema().find(CatalogMap.RESTORES, restoreId);
    if (stored.isPresent()) {
      return stored.get();
    }
    for (List<BackupCatalog.Table> batch : Lists.partition(sources, TABLES_PER_TRANSACTION)) {
      commitChanges(
          (transaction, snapshot) ->
              batch.forEach(source -> prepareTable(transaction, snapshot, source)));
    }
    commitChanges(
        (transaction, snapshot) -> {
          if (snapshot.getContents().find(CatalogMap.RESTORES, restoreId).isEmpty()) {
            transaction.putEntry(
                CatalogMap.RESTORES,
                restoreId,
                new RestoreState(snapshot.getShardMap().version(), false));
          }
        });
    return requireState(gateway.readSchema());
  }

  private void prepareTable(
      Transaction transaction, Snapshot snapshot, BackupCatalog.Table source) {
    CatalogContents contents = snapshot.getContents();
    TableDescriptor stored = source.descriptor();
    TableDescriptor created =
        contents
            .findTable(CatalogContents.Name.of(stored))
            .orElseThrow(() -> createChangeFailure(stored));
    if (isPrepared(contents, created)) {
      return;
    }
    if (snapshot.getTableVersion(created.tableId()) != 0 || !hasSameLayout(stored, created)) {
      throw createChangeFailure(stored);
    }
    requireStoredLabels(stored, created);
    transaction.putEntry(CatalogMap.RESTORED_TABLES, created.tableId(), null);
    // The new table id fails the transactions that have begun to write.
    TableDescriptor table =
        transaction.rewriteTable(
            created,
            new TableDescriptor(
                created.tableId(),
                created.schema(),
                created.name(),
                adoptTypes(created, stored.getColumnTypes()),
                created.distribution(),
                created.shardKey(),
                created.primaryKey(),
                created.sortKey(),
                stored.history(),
                created.primaryKeyName()),
            List.of());
    for (IndexState state : contents.listIndexes(created.tableId())) {
      IndexDescriptor index = adoptIndexTypes(state.descriptor(), table);
      var _ =
          transaction.createIndex(
              table,
              findStoredIndex(source, index)
                  .map(other -> index.withSpreadKeys(other.spreadKeys()))
                  .orElse(index));
    }
    transaction.putEntry(CatalogMap.RESTORED_TABLES, table.tableId(), restoreId);
  }

  /**
   * Returns the columns of {@code created} with {@code storedTypes}. The name of a type determines
   * neither its stored form nor its collation: the bpchar of release 0.1.0 is {@link
   * SqlType#TRIMMED_CHAR}. An enum keeps the id that it has in this cluster.
   */
  private static List<ColumnDescriptor> adoptTypes(
      TableDescriptor created, List<SqlType> storedTypes) {
    return Streams.zip(
            created.columns().stream(),
            storedTypes.stream(),
            (column, storedType) ->
                column.withType(
                    storedType.getScalarType().enumType() == null
                        ? storedType
                        : storedType.withScalarType(column.type().getScalarType())))
        .toList();
  }

  private static IndexDescriptor adoptIndexTypes(IndexDescriptor index, TableDescriptor table) {
    List<SqlType> types = index.tableOrdinals().stream().map(table.getColumnTypes()::get).toList();
    return index.withStorage(
        index.tableId(), index.storage().withColumns(adoptTypes(index.storage(), types)));
  }

  /** The rows hold the sort keys of their enum labels. */
  private static void requireStoredLabels(TableDescriptor stored, TableDescriptor created) {
    for (int ordinal = 0; ordinal < stored.columns().size(); ordinal++) {
      EnumType storedType = stored.columns().get(ordinal).type().getScalarType().enumType();
      EnumType type = created.columns().get(ordinal).type().getScalarType().enumType();
      if (storedType != null
          && type != null
          && !storedType.labels().stream()
              .allMatch(
                  label ->
                      type.labels().contains(label)
                          && type.getSortKey(label) == storedType.getSortKey(label))) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT,
            "type %s of \"%s\" is incompatible with that of the backup, which has the labels %s; drop the restored objects, and restore into another cluster"
                .formatted(type, stored.name(), storedType.labels()));
      }
    }
  }

  /**
   * Types are compared by name, because a type that the restore has created has a new id; {@link
   * #adoptTypes} makes their stored forms equal. An invalid primary key is left out.
   */
  private static boolean hasSameLayout(TableDescriptor stored, TableDescriptor created) {
    return stored.getColumnTypes().toString().equals(created.getColumnTypes().toString())
        && stored.distribution() == created.distribution()
        && stored.shardKey() == created.shardKey()
        && (created.primaryKey().isEmpty() || stored.primaryKey().equals(created.primaryKey()));
  }

  /** Returns the index of the backup whose segments {@code index} can use. */
  static Optional<IndexDescriptor> findStoredIndex(
      BackupCatalog.Table source, IndexDescriptor index) {
    return source.indexes().stream()
        .filter(
            stored ->
                stored.hasKnownRows()
                    && stored.storage().name().equals(index.storage().name())
                    && stored.tableOrdinals().equals(index.tableOrdinals())
                    && stored.storage().sortKey().equals(index.storage().sortKey())
                    && hasSameLayout(stored.storage(), index.storage()))
        .findFirst();
  }

  /** Returns the prepared table for {@code source}. */
  TableDescriptor requireTable(CatalogContents contents, BackupCatalog.Table source) {
    return contents
        .findTable(CatalogContents.Name.of(source.descriptor()))
        .filter(table -> isPrepared(contents, table))
        .orElseThrow(() -> createChangeFailure(source.descriptor()));
  }

  private boolean isPrepared(CatalogContents contents, TableDescriptor table) {
    return contents
        .find(CatalogMap.RESTORED_TABLES, table.tableId())
        .equals(Optional.of(restoreId));
  }

  private RestoreState requireState(CatalogContents contents) {
    return contents
        .find(CatalogMap.RESTORES, restoreId)
        .orElseThrow(() -> createRestartFailure("the progress table was dropped"));
  }

  void requireUnchangedShardMap(Snapshot snapshot) {
    if (requireState(snapshot.getContents()).shardMapVersion()
        != snapshot.getShardMap().version()) {
      throw createRestartFailure("the shard count has changed");
    }
  }

  /** Makes the tables usable, and starts the builds of the indexes that have no rows yet. */
  void publishTables(int storedShardCount, Map<Long, Long> storedRowCounts) {
    requireAllRows(storedRowCounts);
    commitChanges(
        (transaction, snapshot) -> {
          requireUnchangedShardMap(snapshot);
          for (BackupCatalog.Table source : sources) {
            TableDescriptor table = requireTable(snapshot.getContents(), source);
            transaction.putEntry(CatalogMap.RESTORED_TABLES, table.tableId(), null);
            for (IndexState index : snapshot.getContents().listIndexes(table.tableId())) {
              if (storedShardCount == snapshot.getShardMap().shardCount()
                  && findStoredIndex(source, index.descriptor()).isEmpty()) {
                transaction.dropIndex(index.descriptor());
                var _ = transaction.createIndex(table, index.descriptor());
              }
            }
          }
          transaction.putEntry(
              CatalogMap.RESTORES,
              restoreId,
              new RestoreState(snapshot.getShardMap().version(), true));
        });
  }

  /** An accepted loss of data removes the rows of a shard, but not the record of their parts. */
  private void requireAllRows(Map<Long, Long> storedRowCounts) {
    try (Snapshot snapshot = gateway.acquireSnapshot()) {
      requireUnchangedShardMap(snapshot);
      for (BackupCatalog.Table source : sources) {
        TableDescriptor table = requireTable(snapshot.getContents(), source);
        requireRowCount(
            snapshot, table, storedRowCounts.getOrDefault(source.descriptor().tableId(), 0L));
        for (IndexState index : snapshot.getContents().listIndexes(table.tableId())) {
          // The predicate of an index whose rows were inserted may select others now.
          findStoredIndex(source, index.descriptor())
              .filter(stored -> stored.predicateSql() == null)
              .ifPresent(
                  stored ->
                      requireRowCount(
                          snapshot,
                          index.descriptor().storage(),
                          storedRowCounts.getOrDefault(stored.getIndexId(), 0L)));
        }
      }
    }
  }

  private void requireRowCount(Snapshot snapshot, TableDescriptor storage, long expectedCount) {
    long rowCount = new ShardScanner(gateway, snapshot, storage).countTableRows();
    if (rowCount != expectedCount) {
      throw createRestartFailure(
          "\"%s\" has %d rows, but the backup has %d: data was lost"
              .formatted(storage.name(), rowCount, expectedCount));
    }
  }

  private void commitChanges(BiConsumer<Transaction, Snapshot> statement) {
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      transaction.raiseCatalogLimit();
      statement.accept(transaction, snapshot);
      var _ = transaction.commit();
    }
  }

  /** Removes the entries whose table, or progress table, has been dropped. */
  static void removeUnusedEntries(Gateway gateway, CatalogContents contents) {
    LongPredicate isDropped = tableId -> contents.findTable(tableId).isEmpty();
    List<CatalogEntry> removals =
        Streams.concat(
                planRemovals(contents, CatalogMap.RESTORES, isDropped::test),
                planRemovals(contents, CatalogMap.RESTORED_TABLES, isDropped::test),
                planRemovals(
                    contents,
                    CatalogMap.RESTORED_SEGMENT_COUNTS,
                    shard -> isDropped.test(shard.restoreId())))
            .toList();
    if (!removals.isEmpty()) {
      try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED)) {
        removals.forEach(entry -> transaction.changeSchema(new SchemaChange.Put(entry)));
        var _ = transaction.commit();
      }
    }
  }

  private static <K extends Comparable<K>> Stream<CatalogEntry> planRemovals(
      CatalogContents contents, CatalogMap<K, ?> map, Predicate<K> isUnused) {
    return contents.getMap(map).keySet().stream()
        .filter(isUnused)
        .map(key -> map.createEntry(key, null));
  }

  private static SqlException createChangeFailure(TableDescriptor table) {
    return createRestartFailure("table \"" + table.name() + "\" was written, altered or dropped");
  }

  private static SqlException createRestartFailure(String cause) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        cause + " during the restore; drop the restored objects and start it again");
  }
}
