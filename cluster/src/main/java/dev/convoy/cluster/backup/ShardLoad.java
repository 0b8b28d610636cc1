package dev.convoy.cluster.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.SegmentTransaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.Repository;
import dev.convoy.repository.ShardManifest;
import dev.convoy.storage.scan.ExportedSegment;
import dev.convoy.storage.write.RestoredPayload;
import dev.convoy.types.vector.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Restores one shard of a backup, in <em>parts</em> that commit together with the count of the
 * loaded segments. With an equal shard count, the segments of tables and indexes are logged as they
 * are. Otherwise the tables' rows are inserted, as are those whose OIDs are translated.
 */
final class ShardLoad implements PolledJobs.Body {
  private static final long PART_BYTES = 64 << 20;

  private final ShardTask.Load task;
  private final Gateway gateway;
  private final TransferResources resources;
  private final RestoredTables tables;
  private final Map<Long, BackupCatalog.Table> sourcesByStorageId = new HashMap<>();

  private final Set<String> missingNames = new TreeSet<>();
  private final Map<Long, Function<Batch, Batch>> translatorsByTableId = new HashMap<>();

  ShardLoad(ShardTask.Load task, Gateway gateway, TransferResources resources) {
    this.task = task;
    this.gateway = gateway;
    this.resources = resources;
    tables = new RestoredTables(gateway, task.source().restoreId(), task.tables());
    task.tables()
        .forEach(
            source ->
                source
                    .streamStorage()
                    .forEach(storage -> sourcesByStorageId.put(storage.tableId(), source)));
    OidTranslation translation = task.translation();
    for (BackupCatalog.Table source : task.tables()) {
      TableDescriptor table = source.descriptor();
      if (translation != null && OidTranslation.streamNamedColumns(table).findAny().isPresent()) {
        translatorsByTableId.put(
            table.tableId(), translation.createTranslator(table, missingNames));
      }
    }
  }

  private boolean isTranslated(ShardManifest.Entry entry) {
    return translatorsByTableId.containsKey(
        requireNonNull(sourcesByStorageId.get(entry.tableId())).descriptor().tableId());
  }

  @Override
  public JobStatus.Result runJob(AtomicLong byteCount) {
    return resources.callWithPermit(
        () -> {
          try (Repository repository = Repository.open(task.location())) {
            List<ShardManifest.Entry> entries =
                repository.readManifest(task.manifest()).entries().stream()
                    .filter(entry -> sourcesByStorageId.containsKey(entry.tableId()))
                    .toList();
            while (tryLoadNextPart(repository, entries, byteCount)) {
              TransferResources.checkCancellation();
            }
            return new JobStatus.Report(
                missingNames.stream()
                    .map(
                        name ->
                            "the references to "
                                + name
                                + ", which does not exist; they have its former OID")
                    .toList());
          }
        });
  }

  private boolean tryLoadNextPart(
      Repository repository, List<ShardManifest.Entry> entries, AtomicLong byteCount) {
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      tables.requireUnchangedShardMap(snapshot);
      Integer loadedCount =
          snapshot.getContents().getMap(CatalogMap.RESTORED_SEGMENT_COUNTS).get(task.source());
      int start = requireNonNullElse(loadedCount, 0);
      byteCount.set(new ShardManifest(entries.subList(0, start)).getSegmentBytes());
      if (start == entries.size()) {
        return false;
      }
      int end = start;
      boolean isTranslated = isTranslated(entries.get(start));
      for (long partBytes = 0;
          end < entries.size()
              && partBytes < PART_BYTES
              && isTranslated(entries.get(end)) == isTranslated;
          end++) {
        partBytes += entries.get(end).segment().length();
      }
      List<SchemaChange> progress =
          List.of(
              new SchemaChange.Require(
                  CatalogMap.RESTORED_SEGMENT_COUNTS.createEntry(task.source(), loadedCount)),
              new SchemaChange.Put(
                  CatalogMap.RESTORED_SEGMENT_COUNTS.createEntry(task.source(), end)),
              // Fails a slow first part after the finished restore's counts have been removed.
              new SchemaChange.Require(
                  CatalogMap.RESTORES.createEntry(
                      task.source().restoreId(),
                      new RestoreState(snapshot.getShardMap().version(), false))));
      if (!isTranslated && task.shardCount() == snapshot.getShardMap().shardCount()) {
        try (SegmentTransaction segments =
            new SegmentTransaction(gateway, snapshot, TransferResources.PACK_BYTES)) {
          entries
              .subList(start, end)
              .forEach(entry -> copySegment(repository, entry, snapshot.getContents(), segments));
          segments.commit(progress);
        }
      } else {
        entries
            .subList(start, end)
            .forEach(entry -> insertRows(repository, entry, snapshot.getContents(), transaction));
        transaction.raiseCatalogLimit();
        progress.forEach(transaction::changeSchema);
        var _ = transaction.commit();
      }
      return true;
    }
  }

  private void copySegment(
      Repository repository,
      ShardManifest.Entry entry,
      CatalogContents contents,
      SegmentTransaction transaction) {
    BackupCatalog.Table source = requireNonNull(sourcesByStorageId.get(entry.tableId()));
    TableDescriptor table = tables.requireTable(contents, source);
    Optional<TableDescriptor> storage =
        entry.tableId() == source.descriptor().tableId()
            ? Optional.of(table)
            : contents.listIndexes(table.tableId()).stream()
                .map(IndexState::descriptor)
                .filter(
                    index ->
                        RestoredTables.findStoredIndex(source, index)
                            .filter(stored -> stored.getIndexId() == entry.tableId())
                            .isPresent())
                .findFirst()
                .map(IndexDescriptor::storage);
    storage.ifPresent(
        target ->
            transaction.insertPayload(
                target,
                task.source().shardIndex(),
                RestoredPayload.encodeSegment(
                    repository.readSegment(entry.segment()), entry.excludedPositions()),
                entry.rowCount()));
  }

  private void insertRows(
      Repository repository,
      ShardManifest.Entry entry,
      CatalogContents contents,
      Transaction transaction) {
    BackupCatalog.Table source = requireNonNull(sourcesByStorageId.get(entry.tableId()));
    if (entry.tableId() != source.descriptor().tableId()) {
      return;
    }
    TableDescriptor table = tables.requireTable(contents, source);
    byte[] bytes = repository.readSegment(entry.segment());
    var _ =
        resources.callInTemporaryDirectory(
            directory -> {
              ExportedSegment.readRows(
                  bytes,
                  RestoredPayload.decodePositions(ByteBuffer.wrap(entry.excludedPositions())),
                  table,
                  directory,
                  rows ->
                      transaction.insertRows(
                          table,
                          translatorsByTableId
                              .getOrDefault(entry.tableId(), Function.identity())
                              .apply(rows)));
              return true;
            });
  }
}
