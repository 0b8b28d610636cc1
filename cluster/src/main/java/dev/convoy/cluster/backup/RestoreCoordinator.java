package dev.convoy.cluster.backup;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.ShardManifest;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads the rows of a backup into tables that exist and are empty. Every step can be repeated. */
record RestoreCoordinator(
    Cluster cluster,
    Gateway gateway,
    MetadataClient metadata,
    TaskRunner tasks,
    Supplier<CatalogReader> catalogReader) {
  private static final long REGISTRATION_DELAY_MILLIS = 1200;

  /** Returns a line for each index that could not be built, and for the OIDs that it has kept. */
  List<String> restoreRows(RepositoryRequest.Restore request, AtomicLong byteCount) {
    BackupDescriptor backup;
    BackupCatalog catalog;
    try (Repository repository = Repository.open(request.location())) {
      backup = repository.readBackup(request.backupNumber());
      catalog = repository.readCatalog(backup);
    }
    List<BackupCatalog.Table> sources =
        catalog.tables().stream()
            .filter(table -> request.tableIds().contains(table.descriptor().tableId()))
            .toList();
    Set<String> omissions = new LinkedHashSet<>();
    return tasks.callWithRetries(
        byteCount,
        attempt -> {
          RestoredTables tables =
              new RestoredTables(gateway, findRestoreId(request.progressTable()), sources);
          OidTranslation translation = createTranslation(catalog, sources, omissions);
          if (!tables.prepareTables().isFinished()) {
            skipStoredNumbers(backup);
            attempt.startTasks(assignShards(request.location(), backup, tables, translation));
            attempt
                .awaitResults()
                .forEach(result -> omissions.addAll(((JobStatus.Report) result).lines()));
            tables.publishTables(
                backup.shards().size(), countStoredRows(request.location(), backup));
          }
          omissions.addAll(completeTables(sources));
          return List.copyOf(omissions);
        });
  }

  /** Returns null, and reports the columns that need one, if the names are unknown. */
  private @Nullable OidTranslation createTranslation(
      BackupCatalog catalog, List<BackupCatalog.Table> sources, Set<String> omissions) {
    Map<String, String> storedDirectories = catalog.getObjectDirectories();
    if (!storedDirectories.isEmpty()) {
      try (Snapshot snapshot = gateway.acquireSnapshot()) {
        return new OidTranslation(
            storedDirectories,
            OidTranslation.encodeDirectories(
                sources, kind -> catalogReader.get().getDirectory(snapshot, kind)));
      }
    }
    for (BackupCatalog.Table source : sources) {
      OidTranslation.streamNamedColumns(source.descriptor())
          .forEach(
              column ->
                  omissions.add(
                      "the names in the column %s.%s.%s, which has the OIDs of the backed-up cluster (release 0.3.0 has written the backup)"
                          .formatted(
                              source.descriptor().schema(),
                              source.descriptor().name(),
                              column.name())));
    }
    return null;
  }

  /** Returns the row count of each table and index of {@code backup}, by its id there. */
  private static Map<Long, Long> countStoredRows(StoreLocation location, BackupDescriptor backup) {
    try (Repository repository = Repository.open(location)) {
      return backup.shards().stream()
          .flatMap(shard -> repository.readManifest(shard.manifest()).entries().stream())
          .collect(
              Collectors.groupingBy(
                  ShardManifest.Entry::tableId,
                  Collectors.summingLong(ShardManifest.Entry::rowCount)));
    }
  }

  /**
   * Copied segments keep their versions and row ids. Every backup counts as foreign: a cluster that
   * was started from copied directories has the original's id, but another history.
   */
  private void skipStoredNumbers(BackupDescriptor backup) {
    if (backup.shards().size() == Futures.await(gateway.readMetadata()).shardMap().shardCount()
        && Futures.await(
                metadata.skipNumbers(
                    new MetadataCommand.SkipNumbers(
                        backup.maxVersion(),
                        backup.maxRegistrationNumber(),
                        /* isForeign= */ true)))
            .hasEndedEpochs()) {
      // A part that starts before its node has registered again would be loaded twice.
      Futures.await(Futures.delay(REGISTRATION_DELAY_MILLIS));
    }
  }

  private long findRestoreId(String progressTable) {
    return gateway
        .readSchema()
        .findTable(new CatalogContents.Name(SchemaNames.PUBLIC, progressTable))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + progressTable + "\" does not exist"))
        .tableId();
  }

  /** A shard of the backup goes to the replicas of the shard with the start of its hash range. */
  private List<TaskRunner.Assignment> assignShards(
      StoreLocation location,
      BackupDescriptor backup,
      RestoredTables tables,
      @Nullable OidTranslation translation) {
    int storedCount = backup.shards().size();
    try (Snapshot snapshot = gateway.acquireSnapshot()) {
      return IntStream.range(0, storedCount)
          .mapToObj(
              shardIndex ->
                  new TaskRunner.Assignment(
                      new ShardTask.Load(
                          location,
                          new RestoreState.SourceShard(tables.restoreId(), shardIndex),
                          storedCount,
                          backup.shards().get(shardIndex).manifest(),
                          tables.sources(),
                          translation),
                      snapshot.getReplicaNodeIds(
                          shardIndex * snapshot.getShardMap().shardCount() / storedCount)))
          .toList();
    }
  }

  /** Collects the statistics, and waits for the index builds. */
  private List<String> completeTables(List<BackupCatalog.Table> sources) {
    CatalogContents contents = gateway.readSchema();
    List<TableDescriptor> tables =
        sources.stream()
            .flatMap(
                source -> contents.findTable(CatalogContents.Name.of(source.descriptor())).stream())
            .toList();
    cluster.analyzeTables(tables);
    List<String> omissions = new ArrayList<>();
    for (IndexState state :
        tables.stream().flatMap(table -> contents.listIndexes(table.tableId()).stream()).toList()) {
      try {
        while (state.build() != null && !cluster.awaitIndex(state.descriptor())) {
          TransferResources.checkCancellation();
        }
      } catch (SqlException failure) {
        if (gateway.readSchema().findIndex(state.descriptor().getIndexId()).isPresent()) {
          throw failure;
        }
        omissions.add(
            "the index %s (%s)"
                .formatted(state.descriptor().storage().name(), failure.getMessage()));
      }
    }
    return omissions;
  }
}
