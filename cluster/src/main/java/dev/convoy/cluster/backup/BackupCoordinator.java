package dev.convoy.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.DamagedCopies;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.repository.AreaWriter;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.ObjectKey;
import dev.convoy.repository.Repository;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes backups. */
record BackupCoordinator(
    Gateway gateway,
    MetadataClient metadata,
    TaskRunner tasks,
    Supplier<CatalogReader> catalogReader) {
  /** A greater lead of the previous backup is taken for an error of its clock. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  /** {@code omissions} describe what a restore of the backup will report as left out. */
  record Result(BackupDescriptor backup, List<String> omissions) {}

  /** Returns a complete backup that has every commit from before this call. */
  Result takeBackup(StoreLocation location, AtomicLong byteCount) {
    try (Repository repository = Repository.open(location)) {
      return tasks.callWithRetries(byteCount, attempt -> runAttempt(repository, location, attempt));
    }
  }

  private Result runAttempt(
      Repository repository, StoreLocation location, TaskRunner.Attempt attempt) {
    long number = repository.listBackups().lastNumber() + 1;
    Optional<BackupDescriptor> previous =
        Repository.readIfIntact(() -> repository.readBackup(number - 1));
    Snapshot snapshot = gateway.acquireSnapshot();
    long timeMillis = System.currentTimeMillis() + 1;
    BackupCatalog catalog;
    try (snapshot) {
      catalog = captureCatalog(snapshot);
      attempt.startTasks(
          IntStream.range(0, snapshot.getShardMap().shardCount())
              .mapToObj(
                  shardIndex ->
                      new TaskRunner.Assignment(
                          new ShardTask.Upload(
                              location,
                              number,
                              shardIndex,
                              snapshot.getReadToken(shardIndex),
                              catalog.tables().stream()
                                  .flatMap(BackupCatalog.Table::streamStorage)
                                  .filter(
                                      table ->
                                          shardIndex == 0
                                              || table.distribution()
                                                  != TableDistribution.REPLICATED)
                                  .toList(),
                              previous
                                  .filter(backup -> shardIndex < backup.shards().size())
                                  .map(backup -> backup.shards().get(shardIndex).manifest())
                                  .orElse(null)),
                          snapshot.getReplicaNodeIds(shardIndex)))
              .toList());
    }
    AreaWriter catalogWriter = new AreaWriter(repository, ObjectKey.CATALOG_AREA, number);
    ObjectKey catalogKey =
        catalogWriter.writeManifest(catalog, previous.map(BackupDescriptor::catalog).orElse(null));
    List<JobStatus.UploadedShard> uploads =
        attempt.awaitResults().stream().map(JobStatus.UploadedShard.class::cast).toList();
    // Fails if the path names another directory on some node.
    uploads.forEach(upload -> repository.requireObject(upload.shard().manifest()));
    MetadataReply.UsedNumbers used =
        Futures.await(metadata.skipNumbers(new MetadataCommand.SkipNumbers(0, 0, false)));
    BackupDescriptor backup =
        new BackupDescriptor(
            number,
            previous
                .map(earlier -> earlier.timeMillis() + 1)
                .filter(
                    minTime ->
                        minTime > timeMillis && minTime <= timeMillis + MAX_CLOCK_SKEW_MILLIS)
                .orElse(timeMillis),
            snapshot.getClusterId(),
            snapshot.getVersion(),
            used.version(),
            used.registrationNumber(),
            catalogKey,
            uploads.stream().map(JobStatus.UploadedShard::shard).toList(),
            catalogWriter.getAddedBytes()
                + uploads.stream().mapToLong(JobStatus.UploadedShard::addedBytes).sum());
    // The concurrent backup may be of a copy of this cluster, with its id but another history.
    if (!repository.tryPublishBackup(backup)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a concurrent backup to " + location + " has taken the number " + number);
    }
    return new Result(
        backup,
        catalog.definitions().stream()
            .filter(definition -> definition.kind().equals(BackupCatalog.Definition.OMISSION_KIND))
            .map(BackupCatalog.Definition::sql)
            .toList());
  }

  private BackupCatalog captureCatalog(Snapshot snapshot) {
    CatalogContents contents = snapshot.getContents();
    TableDamage.requireIntactTables(contents);
    List<BackupCatalog.Definition> definitions = catalogReader.get().listDefinitions(snapshot);
    List<TableDescriptor> tables =
        definitions.stream()
            .filter(BackupCatalog.Definition::hasRows)
            .map(
                definition ->
                    contents
                        .findTable(
                            new CatalogContents.Name(
                                requireNonNull(definition.schema()), definition.name()))
                        .orElseThrow())
            .toList();
    for (TableDescriptor table : tables) {
      if (!DamagedCopies.readFrom(contents, table).shardIds().isEmpty()) {
        throw Futures.createUnavailable(
            "table \"" + table.name() + "\" is being repaired after a loss of data");
      }
    }
    List<BackupCatalog.Table> sources =
        tables.stream()
            .map(
                table ->
                    new BackupCatalog.Table(
                        table,
                        contents.listIndexes(table.tableId()).stream()
                            .map(IndexState::descriptor)
                            .filter(IndexDescriptor::hasKnownRows)
                            .toList()))
            .toList();
    Map<String, String> directories =
        OidTranslation.encodeDirectories(
            sources, kind -> catalogReader.get().getDirectory(snapshot, kind));
    return new BackupCatalog(
        definitions,
        sources,
        directories.isEmpty() ? null : directories,
        catalogReader.get().createObjectGraph(snapshot));
  }
}
