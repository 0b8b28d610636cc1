package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of the metadata group below cluster version 4. It replays the entries of released
 * builds, whose results decide the commit versions that the shards have stored. So no rule here, or
 * in the other {@code Legacy} classes, may change.
 */
public final class LegacyCatalog {
  private final Tables tables;
  private final LegacyRewriteArchive rewrites = new LegacyRewriteArchive();
  private LegacySchema schema = LegacySchema.EMPTY;

  /** The table ids and row versions, which the conversion does not affect. */
  public interface Tables {
    long allocateTableId();

    boolean containsTable(long tableId);

    /** Returns the last commit that changed the rows of {@code tableId}, or 0. */
    long getVersion(long tableId);

    boolean isReplacedAfter(long tableId, long version);

    void recordReplacement(long tableId, long version);

    void addTable(long tableId, long index);

    void recordWrite(
        long tableId, long insertedRowCount, long deletedRowCount, long version, long index);

    void removeTable(long tableId, long index);
  }

  public LegacyCatalog(Tables tables) {
    this.tables = tables;
  }

  public LegacyCatalog(
      Tables tables, StoredSchema stored, @Nullable Map<Long, List<TableRewrite>> storedRewrites) {
    this(tables);
    schema =
        switch (stored) {
          case StoredSchema.UnindexedSchema old ->
              new LegacySchema(old.tables(), old.views(), old.properties(), Map.of());
          case StoredSchema.IndexedSchema indexed -> indexed.schema();
        };
    rewrites.restoreImage(storedRewrites);
  }

  public StoredSchema captureSchema() {
    return new StoredSchema.IndexedSchema(schema);
  }

  public Map<Long, List<TableRewrite>> captureRewrites() {
    return rewrites.captureImage();
  }

  /** Returns the catalog in the current format. Allocates the ids of the views. */
  public CatalogContents convertContents() {
    return new CatalogConverter(schema, tables::allocateTableId).convertCatalog();
  }

  /** Returns the ids of the tables that {@code request} drops. Changes nothing if it throws. */
  public List<Long> commit(LegacyCommitRequest request, long version, long index) {
    LegacySchema newSchema = schema.applyChanges(request.schemaChanges(), version);
    requireIndexChanges(request, newSchema);
    List<Long> createdIds = new ArrayList<>();
    List<Long> droppedIds = new ArrayList<>();
    for (LegacyChange change : request.schemaChanges()) {
      if (change instanceof LegacyChange.CreateTable(TableDescriptor table)) {
        createdIds.add(table.tableId());
      } else if (change instanceof LegacyChange.CreateIndex create) {
        createdIds.add(create.index().getIndexId());
      } else if (change instanceof LegacyChange.DropIndex(long indexId)) {
        droppedIds.add(indexId);
      } else if (change instanceof LegacyChange.DropTable(var table, long maxVersion, _)) {
        requireUnchangedRows(table.tableId(), table.name(), maxVersion);
        droppedIds.add(table.tableId());
      }
    }
    for (LegacyCommitRequest.TableChange change : request.tableChanges()) {
      if (!tables.containsTable(change.tableId()) && !createdIds.contains(change.tableId())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent DROP TABLE or TRUNCATE");
      }
    }
    List<LegacyCommitRequest.RequiredTable> requiredTables =
        Objects.requireNonNullElse(request.requiredTables(), List.of());
    requiredTables.forEach(this::requireTable);
    request
        .tableChanges()
        .forEach(change -> LegacyRepairs.requireNoPendingRepair(newSchema, change.tableId()));
    droppedIds.forEach(tableId -> LegacyRepairs.requireNoPendingRepair(newSchema, tableId));
    droppedIds.addAll(LegacyRepairs.listReleasedSourceIds(schema, request.schemaChanges()));

    schema = newSchema;
    createdIds.forEach(tableId -> tables.addTable(tableId, index));
    request
        .tableChanges()
        .forEach(
            change ->
                tables.recordWrite(
                    change.tableId(),
                    change.insertedRowCount(),
                    change.deletedRowCount(),
                    version,
                    index));
    droppedIds.forEach(tableId -> tables.removeTable(tableId, index));
    requiredTables.stream()
        .filter(LegacyCommitRequest.RequiredTable::isCopySource)
        .forEach(source -> tables.recordReplacement(source.tableId(), version));
    rewrites.addCommit(request, version, droppedIds);
    return droppedIds;
  }

  /**
   * Lowers {@code horizon} to the oldest version that an index build reads or a snapshot retains.
   */
  public long limitHorizon(long horizon) {
    return LongStream.concat(
            LegacyRetainedSnapshot.listAll(schema).values().stream()
                .mapToLong(LegacyRetainedSnapshot::version),
            schema.indexes().values().stream()
                .map(IndexState::build)
                .filter(Objects::nonNull)
                .mapToLong(IndexBuild::startVersion))
        .reduce(horizon, Math::min);
  }

  public void releaseRewrites(Map<Integer, Long> resolvedVersions) {
    resolvedVersions.forEach(rewrites::releaseEntries);
  }

  /** Passes the commit that records an accepted loss of metadata to {@code committer}. */
  public void recordMetadataLoss(Consumer<LegacyCommitRequest> committer) {
    commitChanges(LegacyRepairs.planLostColumns(tables.allocateTableId()), committer);
  }

  /** Passes the commits that record an accepted loss of {@code shardIds} to {@code committer}. */
  public void recordShardLoss(List<Integer> shardIds, Consumer<LegacyCommitRequest> committer) {
    commitChanges(planRepairs(shardIds), committer);
    commitChanges(rewrites.planRepairs(schema, shardIds), committer);
  }

  private static void commitChanges(
      List<LegacyChange> changes, Consumer<LegacyCommitRequest> committer) {
    if (!changes.isEmpty()) {
      committer.accept(
          new LegacyCommitRequest(new TransactionId(0, 0), List.of(), List.of(), changes, null));
    }
  }

  private List<LegacyChange> planRepairs(List<Integer> shardIds) {
    List<LegacyChange> changes = new ArrayList<>();
    for (String key : LegacyRetainedSnapshot.listAll(schema).keySet()) {
      changes.add(new LegacyChange.SetProperty(key, null));
    }
    for (TableDescriptor table : schema.tables().values()) {
      if (table.distribution() == TableDistribution.REPLICATED) {
        changes.add(LegacyRepairs.planDamagedCopies(schema, table.tableId(), shardIds));
      }
    }
    for (IndexState state : schema.indexes().values()) {
      IndexDescriptor index = state.descriptor();
      changes.add(new LegacyChange.DropIndex(index.getIndexId()));
      changes.add(
          new LegacyChange.CreateIndex(
              schema.findTable(index.tableId()).orElseThrow(),
              index
                  .withStorage(
                      index.tableId(), index.storage().withTableId(tables.allocateTableId()))
                  .withReadiness(false)));
    }
    return changes;
  }

  private void requireTable(LegacyCommitRequest.RequiredTable table) {
    Long writeVersion = table.writeVersion();
    if (table.isReplacedIn(schema)
        || (writeVersion != null && tables.isReplacedAfter(table.tableId(), writeVersion))) {
      throw LegacySchema.createConcurrentChangeFailure(table.name().name());
    }
    requireUnchangedRows(table.tableId(), table.name().name(), table.maxVersion());
  }

  private void requireUnchangedRows(long tableId, String tableName, long maxVersion) {
    if (tables.getVersion(tableId) > maxVersion) {
      throw LegacySchema.createConcurrentWriteFailure(tableName);
    }
  }

  private void requireIndexChanges(LegacyCommitRequest request, LegacySchema newSchema) {
    Set<Long> changedIds =
        request.tableChanges().stream()
            .map(LegacyCommitRequest.TableChange::tableId)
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
}
