package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.StoredSchema;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The schema, and the state of each table. An index is that of the metadata entry being applied.
 */
final class CatalogState {
  /** Every node holds the statistics of all tables, and receives them in one message. */
  private static final long MAX_STATISTICS_BYTES = 32 << 20;

  /** A new era uses the indexes of lost entries again, but must not match their cached plans. */
  private static final long CATALOG_VERSIONS_PER_ERA = 1L << 44;

  private final Map<Long, TableState> tables = new TreeMap<>();
  private CatalogContents schema = CatalogContents.EMPTY;
  private long schemaIndex;
  private long catalogIndex;
  private long lastTableId;

  record Image(
      StoredSchema schema,
      long schemaIndex,
      long catalogIndex,
      long lastTableId,
      Map<Long, TableState> tables) {}

  Image capture() {
    return new Image(
        new StoredSchema.IndexedSchema(schema),
        schemaIndex,
        catalogIndex,
        lastTableId,
        new TreeMap<>(tables));
  }

  void restore(Image image) {
    schema = image.schema().toSchema();
    schemaIndex = image.schemaIndex();
    catalogIndex = image.catalogIndex();
    lastTableId = image.lastTableId();
    tables.clear();
    tables.putAll(image.tables());
    // A snapshot of an earlier release may exceed the limit.
    limitStatistics(catalogIndex);
  }

  CatalogContents getSchema() {
    return schema;
  }

  Map<String, String> getProperties() {
    return schema.properties();
  }

  void skipTableIds(long count) {
    lastTableId += count;
  }

  /** Returns the ids of all tables and indexes. */
  Set<Long> getTableIds() {
    return tables.keySet();
  }

  long allocateTableId() {
    return ++lastTableId;
  }

  /** Returns the ids of the tables that {@code request} drops. Changes nothing if it throws. */
  List<Long> commit(CommitRequest request, long version, long index) {
    CatalogContents newSchema = schema.applyChanges(request.schemaChanges(), version);
    requireIndexChanges(request, newSchema);
    List<Long> createdIds = new ArrayList<>();
    List<Long> droppedIds = new ArrayList<>();
    for (SchemaChange change : request.schemaChanges()) {
      if (change instanceof SchemaChange.CreateTable(TableDescriptor table)) {
        createdIds.add(table.tableId());
      } else if (change instanceof SchemaChange.CreateIndex create) {
        createdIds.add(create.index().getIndexId());
      } else if (change instanceof SchemaChange.DropIndex(long indexId)) {
        droppedIds.add(indexId);
      } else if (change instanceof SchemaChange.DropTable(var table, long maxVersion, _)) {
        requireUnchangedRows(table.tableId(), table.name(), maxVersion);
        droppedIds.add(table.tableId());
      }
    }
    for (CommitRequest.TableChange change : request.tableChanges()) {
      if (!tables.containsKey(change.tableId()) && !createdIds.contains(change.tableId())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent DROP TABLE or TRUNCATE");
      }
    }
    if (request.requiredTables() != null) {
      request.requiredTables().forEach(this::requireTable);
    }
    request.tableChanges().forEach(change -> requireNoPendingRepair(newSchema, change.tableId()));
    droppedIds.forEach(tableId -> requireNoPendingRepair(newSchema, tableId));
    droppedIds.addAll(LostRewrites.listReleasedSourceIds(schema, request.schemaChanges()));
    if (!request.schemaChanges().stream().allMatch(SchemaChange.RequireCopying.class::isInstance)) {
      schema = newSchema;
      schemaIndex = index;
      catalogIndex = index;
    }
    createdIds.forEach(tableId -> tables.put(tableId, TableState.EMPTY));
    request
        .tableChanges()
        .forEach(
            change ->
                updateTable(change.tableId(), table -> table.withChange(change, version, index)));
    if (request.requiredTables() != null) {
      request.requiredTables().stream()
          .filter(CommitRequest.RequiredTable::isCopySource)
          .forEach(
              source -> updateTable(source.tableId(), table -> table.withReplacement(version)));
    }
    droppedIds.forEach(tables::remove);
    return droppedIds;
  }

  /** The repair would take a shard with a later commit for one that has the rewrite. */
  private static void requireNoPendingRepair(CatalogContents newSchema, long tableId) {
    if (LostRewrites.isRepairPending(newSchema, tableId)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access to a table whose rows are being restored after a loss of data");
    }
  }

  private void requireTable(CommitRequest.RequiredTable table) {
    Long writeVersion = table.writeVersion();
    if (table.isReplacedIn(schema)
        || (writeVersion != null
            && tables
                .getOrDefault(table.tableId(), TableState.EMPTY)
                .isReplacedAfter(writeVersion))) {
      throw CatalogContents.createConcurrentChangeFailure(table.name().name());
    }
    requireUnchangedRows(table.tableId(), table.name().name(), table.maxVersion());
  }

  private void requireUnchangedRows(long tableId, String tableName, long maxVersion) {
    if (tables.getOrDefault(tableId, TableState.EMPTY).version() > maxVersion) {
      throw CatalogContents.createConcurrentWriteFailure(tableName);
    }
  }

  /** Rejects a transaction that wrote to a table without knowing one of its indexes. */
  private void requireIndexChanges(CommitRequest request, CatalogContents newSchema) {
    Set<Long> changedIds =
        request.tableChanges().stream()
            .map(CommitRequest.TableChange::tableId)
            .collect(Collectors.toSet());
    schema
        .indexes()
        .forEach(
            (indexId, state) -> {
              if (changedIds.contains(state.descriptor().tableId())
                  && !changedIds.contains(indexId)
                  && newSchema.indexes().containsKey(indexId)) {
                throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent CREATE INDEX");
              }
            });
  }

  /**
   * Lowers {@code horizon} to the oldest version that an index build reads or a snapshot retains.
   */
  long limitHorizon(long horizon) {
    long retainedVersion =
        RetainedSnapshot.listAll(schema).values().stream()
            .mapToLong(RetainedSnapshot::version)
            .reduce(horizon, Math::min);
    return schema.indexes().values().stream()
        .map(IndexState::build)
        .filter(Objects::nonNull)
        .mapToLong(IndexBuild::startVersion)
        .reduce(retainedVersion, Math::min);
  }

  /**
   * Returns the changes that invalidate what is derived from the lost {@code shardIds}: retained
   * snapshots, copies of replicated tables, and indexes, whose replacements get ids here.
   */
  List<SchemaChange> planRepairs(List<Integer> shardIds) {
    List<SchemaChange> changes = new ArrayList<>();
    for (String key : RetainedSnapshot.listAll(schema).keySet()) {
      changes.add(new SchemaChange.SetProperty(key, null));
    }
    for (TableDescriptor table : schema.tables().values()) {
      if (table.distribution() == TableDistribution.REPLICATED) {
        changes.add(DamagedCopies.readFrom(schema, table).planAddition(shardIds));
      }
    }
    for (IndexState state : schema.indexes().values()) {
      IndexDescriptor index = state.descriptor();
      changes.add(new SchemaChange.DropIndex(index.getIndexId()));
      changes.add(
          new SchemaChange.CreateIndex(
              schema.findTable(index.tableId()).orElseThrow(),
              index
                  .withStorage(index.tableId(), index.storage().withTableId(allocateTableId()))
                  .withReadiness(false)));
    }
    return changes;
  }

  void setStatistics(MetadataCommand.SetStatistics command, long index) {
    updateTable(
        command.tableId(),
        table -> table.withStatistics(command.statistics(), command.version(), index));
    limitStatistics(index);
  }

  private void limitStatistics(long index) {
    while (tables.keySet().stream().mapToLong(this::getStatisticsBytes).sum()
        > MAX_STATISTICS_BYTES) {
      long largestId =
          Collections.max(tables.keySet(), Comparator.comparingInt(this::getStatisticsBytes));
      updateTable(largestId, table -> table.withReducedStatistics(index));
    }
  }

  private int getStatisticsBytes(long tableId) {
    return tables.getOrDefault(tableId, TableState.EMPTY).statistics().getByteCount();
  }

  /** Returns the version of each table whose statistics are stale, by table id. */
  Map<Long, Long> listStaleTables() {
    Map<Long, Long> versions = new HashMap<>();
    tables.forEach(
        (tableId, table) -> {
          // Plans on an index use the statistics of its table.
          if (table.hasStaleStatistics() && !schema.indexes().containsKey(tableId)) {
            versions.put(tableId, table.version());
          }
        });
    return versions;
  }

  MetadataUpdate.CatalogUpdate createUpdate(long knownIndex, long knownVersion, long era) {
    Map<Long, Long> versions = new HashMap<>();
    Map<Long, EncodedStatistics> statistics = new HashMap<>();
    tables.forEach(
        (tableId, table) -> {
          if (table.version() > knownVersion) {
            versions.put(tableId, table.version());
          }
          if (table.statisticsIndex() > knownIndex) {
            statistics.put(tableId, table.statistics());
          }
        });
    return new MetadataUpdate.CatalogUpdate(
        era * CATALOG_VERSIONS_PER_ERA + catalogIndex,
        schemaIndex > knownIndex ? schema : null,
        versions,
        statistics);
  }

  private void updateTable(long tableId, UnaryOperator<TableState> update) {
    TableState table = tables.computeIfPresent(tableId, (_, old) -> update.apply(old));
    if (table != null) {
      catalogIndex = Math.max(catalogIndex, table.statisticsIndex());
    }
  }
}
