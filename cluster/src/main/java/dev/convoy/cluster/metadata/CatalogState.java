package dev.convoy.cluster.metadata;

import dev.convoy.cluster.migration.catalog.StoredSchema;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogEditor;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, and the state of each table. A parameter {@code index} is that of the metadata entry
 * being applied.
 */
final class CatalogState {
  /** A new era uses the indexes of lost entries again, but must not match their cached plans. */
  private static final long CATALOG_VERSIONS_PER_ERA = 1L << 44;

  private final TableStates tables = new TableStates();
  private final RecentChanges<CatalogKey<?, ?>> recentChanges = new RecentChanges<>();
  private final SequenceCounters sequences = new SequenceCounters();
  private CatalogContents contents = CatalogContents.EMPTY;
  private ClusterVersion clusterVersion = ClusterVersion.UNVERSIONED;

  /** The metadata entry that last changed {@link #contents}. */
  private long contentsIndex;

  /** {@code legacySchema} is null from cluster version 4 on. */
  @Tag("Image")
  record Image(
      @Nullable StoredSchema legacySchema,
      long contentsIndex,
      long catalogIndex,
      long lastTableId,
      Map<Long, TableState> tables,
      @Appended @Nullable List<CatalogEntry> entries) {}

  Image captureImage(@Nullable StoredSchema legacySchema) {
    return new Image(
        legacySchema,
        contentsIndex,
        getCatalogIndex(),
        tables.getLastTableId(),
        new TreeMap<>(tables.getStates()),
        contents.listEntries());
  }

  /** {@code image} is the state after the entry {@code index}. */
  void restoreImage(Image image, long index) {
    replaceContents(
        CatalogContents.EMPTY.withEntries(Objects.requireNonNullElse(image.entries(), List.of())),
        image.contentsIndex());
    tables.restoreImage(image, index);
  }

  void replaceContents(CatalogContents newContents, long index) {
    contents = newContents;
    contentsIndex = index;
    recentChanges.discardChanges(index);
  }

  CatalogContents getSchema() {
    return contents;
  }

  TableStates getTableStates() {
    return tables;
  }

  void skipTableIds(long count) {
    tables.skipTableIds(count);
  }

  /** Returns the ids of all tables and indexes. */
  Set<Long> getTableIds() {
    return tables.getStates().keySet();
  }

  ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  void setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
  }

  SequenceCounters getSequences() {
    return sequences;
  }

  long allocateTableId() {
    return tables.allocateTableId();
  }

  /** Returns the ids of the tables that {@code request} drops. Changes nothing if it throws. */
  List<Long> commit(CommitRequest request, long version, long index) {
    CatalogEditor editor = new CatalogEditor(contents, version);
    CatalogContents newContents = editor.applyChanges(request.schemaChanges());
    requireIndexChanges(request, newContents);
    for (SchemaChange change : request.schemaChanges()) {
      if (change instanceof SchemaChange.ReplaceStorage(var previous, _, long maxVersion, _)) {
        requireUnchangedRows(previous.tableId(), previous.name(), maxVersion);
      }
    }
    requireWrittenTables(request, Set.copyOf(editor.getCreatedTableIds()));
    List<Long> droppedIds = List.copyOf(editor.getDroppedTableIds());
    request
        .tableChanges()
        .forEach(change -> TableDamage.rejectMarkedTable(contents, change.tableId()));
    newContents = editor.applyChanges(TableDamage.planRemovals(contents, droppedIds));

    if (!contents.getMap(CatalogMap.SUBSCRIBED_TABLES).isEmpty()
        && editor.getChangedKeys().stream().noneMatch(CatalogState::isSubscriptionPosition)) {
      // A statement whose snapshot is older than the subscription has not been refused.
      Stream.concat(
              request.tableChanges().stream().map(CommitRequest.TableChange::tableId),
              droppedIds.stream())
          .flatMap(tableId -> contents.findRelationOfTable(tableId).stream())
          .filter(table -> !requiresSubscription(request, table.relationId()))
          .forEach(table -> SubscribedTable.requireWritable(contents, table));
    }

    if (!editor.getChangedKeys().isEmpty()) {
      contents = newContents;
      if (!editor.getChangedKeys().stream().allMatch(CatalogState::isSubscriptionPosition)) {
        contentsIndex = index;
      }
      editor.getChangedKeys().forEach(key -> recentChanges.recordChange(key, index));
      editor
          .getDroppedRelationIds()
          .forEach(id -> sequences.removeCounters(id, index, clusterVersion));
    }
    editor.getCreatedTableIds().forEach(tableId -> tables.addTable(tableId, index));
    for (CommitRequest.TableChange change : request.tableChanges()) {
      tables.recordWrite(
          change.tableId(), change.insertedRowCount(), change.deletedRowCount(), version, index);
    }
    droppedIds.forEach(tableId -> tables.removeTable(tableId, index));
    return droppedIds;
  }

  /**
   * Returns whether the statement has seen the subscription, and has rewritten the table with the
   * same rows. Below cluster version 5, no request that writes a table has this precondition
   * without a position.
   */
  private static boolean requiresSubscription(CommitRequest request, long relationId) {
    return request.schemaChanges().stream()
        .anyMatch(
            change ->
                change instanceof SchemaChange.Require(CatalogEntry.SubscribedTableEntry entry)
                    && entry.key() == relationId);
  }

  private static boolean isSubscriptionPosition(CatalogKey<?, ?> key) {
    return key.map().equals(CatalogMap.SUBSCRIPTION_POSITIONS);
  }

  private void requireWrittenTables(CommitRequest request, Set<Long> createdIds) {
    if (!request.tableChanges().stream()
        .map(CommitRequest.TableChange::tableId)
        .allMatch(tableId -> tables.containsTable(tableId) || createdIds.contains(tableId))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent DROP TABLE or TRUNCATE");
    }
  }

  private void requireUnchangedRows(long tableId, String tableName, long maxVersion) {
    if (tables.getVersion(tableId) > maxVersion) {
      throw CatalogContents.createConcurrentWriteFailure(tableName);
    }
  }

  /** Rejects a transaction that wrote to a table without knowing one of its indexes. */
  private void requireIndexChanges(CommitRequest request, CatalogContents newContents) {
    Set<Long> changedIds =
        request.tableChanges().stream()
            .map(CommitRequest.TableChange::tableId)
            .collect(Collectors.toSet());
    if (changedIds.stream()
        .flatMap(tableId -> contents.listIndexes(tableId).stream())
        .map(state -> state.descriptor().getIndexId())
        .anyMatch(
            indexId ->
                !changedIds.contains(indexId) && newContents.findIndex(indexId).isPresent())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent CREATE INDEX");
    }
  }

  /**
   * Lowers {@code horizon} to the oldest version that an index build reads or a snapshot retains.
   */
  long limitHorizon(long horizon) {
    return Math.min(horizon, Math.min(getRetainedVersion(), getBuildVersion()));
  }

  /** Returns the oldest version that a snapshot retains, or {@link Long#MAX_VALUE}. */
  long getRetainedVersion() {
    return contents.getMap(CatalogMap.RETAINED_SNAPSHOTS).values().stream()
        .mapToLong(RetainedSnapshot::version)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the oldest version that an index build reads, or {@link Long#MAX_VALUE}. */
  long getBuildVersion() {
    return contents.getMap(CatalogMap.INDEXES).values().stream()
        .map(IndexState::build)
        .filter(Objects::nonNull)
        .mapToLong(IndexBuild::startVersion)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * Returns the changes that invalidate what is derived from the lost {@code shardIds}: retained
   * snapshots, copies of replicated tables, and indexes, whose replacements get ids here.
   */
  List<SchemaChange> planRepairs(List<Integer> shardIds) {
    List<SchemaChange> changes = new ArrayList<>();
    for (Subscription subscription : contents.getMap(CatalogMap.SUBSCRIPTIONS).values()) {
      subscription
          .listTables(contents)
          .forEach(
              (relationId, table) ->
                  changes.add(
                      new SchemaChange.Put(
                          CatalogMap.SUBSCRIBED_TABLES.createEntry(
                              relationId, table.requestCopy()))));
      changes.add(
          new SchemaChange.Put(
              CatalogMap.SUBSCRIPTIONS.createEntry(
                  subscription.name(),
                  subscription.withFailure(
                      Subscription.describeGap("an operator has accepted a loss of data")))));
    }
    for (int snapshotId : contents.getMap(CatalogMap.RETAINED_SNAPSHOTS).keySet()) {
      changes.add(
          new SchemaChange.Put(CatalogMap.RETAINED_SNAPSHOTS.createEntry(snapshotId, null)));
    }
    for (TableDescriptor table : contents.listTables()) {
      if (table.distribution() == TableDistribution.REPLICATED
          && contents.find(CatalogMap.DAMAGED_TABLES, table.tableId()).isEmpty()) {
        changes.add(DamagedCopies.readFrom(contents, table).planAddition(shardIds));
      }
    }
    for (IndexState state : contents.getMap(CatalogMap.INDEXES).values()) {
      IndexDescriptor index = state.descriptor();
      changes.add(new SchemaChange.DropIndex(index.getIndexId()));
      changes.add(
          new SchemaChange.CreateIndex(
              contents.findTable(index.tableId()).orElseThrow(),
              index
                  .withStorage(index.tableId(), index.storage().withTableId(allocateTableId()))
                  .withReadiness(false)));
    }
    return changes;
  }

  void setStatistics(MetadataCommand.SetStatistics command, long index) {
    tables.setStatistics(command, index);
  }

  /** Returns the version of each table whose statistics are stale, by table id. */
  Map<Long, Long> listStaleTables() {
    return streamChangedTables(true)
        .collect(Collectors.toMap(tableId -> tableId, tables::getVersion));
  }

  /** Returns the tables that have changed, but whose statistics are not stale, by table id. */
  Map<Long, TableChanges> listChangedTables() {
    return streamChangedTables(false)
        .collect(
            Collectors.toMap(tableId -> tableId, tableId -> tables.getState(tableId).getChanges()));
  }

  private Stream<Long> streamChangedTables(boolean isStale) {
    // Plans on an index use the statistics of its table.
    return tables.getChangedTableIds().stream()
        .filter(tableId -> tables.getState(tableId).hasStaleStatistics() == isStale)
        .filter(tableId -> contents.findIndex(tableId).isEmpty());
  }

  /** Returns the changes after {@code knownIndex}, or everything if some of them are forgotten. */
  MetadataUpdate.CatalogUpdate createUpdate(long knownIndex, long era) {
    boolean isComplete =
        !recentChanges.hasAllChangesAfter(knownIndex)
            || !tables.getRecentChanges().hasAllChangesAfter(knownIndex);
    Map<Long, Long> versions = new HashMap<>();
    Map<Long, EncodedStatistics> statistics = new HashMap<>();
    List<Long> droppedIds = new ArrayList<>();
    for (long tableId :
        isComplete ? getTableIds() : tables.getRecentChanges().listKeysChangedAfter(knownIndex)) {
      TableState table = tables.getStates().get(tableId);
      if (table == null) {
        droppedIds.add(tableId);
        continue;
      }
      if (table.version() > 0) {
        versions.put(tableId, table.version());
      }
      if (table.statisticsIndex() > (isComplete ? 0 : knownIndex)) {
        statistics.put(tableId, table.statistics());
      }
    }
    return new MetadataUpdate.CatalogUpdate(
        era * CATALOG_VERSIONS_PER_ERA + getCatalogIndex(),
        isComplete,
        isComplete
            ? contents.listEntries()
            : recentChanges.listKeysChangedAfter(knownIndex).stream()
                .map(key -> key.readEntry(contents))
                .toList(),
        versions,
        statistics,
        droppedIds);
  }

  private long getCatalogIndex() {
    return Math.max(contentsIndex, tables.getStatisticsIndex());
  }

  CatalogContents getContents() {
    return contents;
  }
}
