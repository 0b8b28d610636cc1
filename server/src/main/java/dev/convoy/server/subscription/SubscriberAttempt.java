package dev.convoy.server.subscription;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.statement.KeyedTableWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Copies the tables that need it, and then streams until a failure. */
record SubscriberAttempt(
    SubscriberSession session,
    Subscription subscription,
    SourceConnection connection,
    PositionWriter positions,
    SubscriptionProgress progress) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  /**
   * Each commit costs a round on every written shard, so the commits of a busy source are combined.
   */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(100);

  /** A schema change can become visible on the source after the stream has passed it. */
  private static final Duration MAX_COMMIT_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MAX_BATCH_DURATION = Duration.ofMillis(300);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  void run() throws InterruptedException {
    checkSourceHistory();
    if (subscription.needsCopy(session.readCatalog())) {
      copyTables();
    }
    ReplicationSlot slot = getSlot();
    try (ChangeStream stream = new ChangeStream(slot, positions.getPosition().lsn())) {
      StreamCursor cursor =
          new StreamCursor(
              stream,
              createApplier(subscription.listTables(session.readCatalog())),
              positions.getPosition());
      Stopwatch commitAge = Stopwatch.createStarted();
      Stopwatch positionAge = Stopwatch.createStarted();
      Stopwatch batchAge = Stopwatch.createStarted();
      Stopwatch sampleAge = Stopwatch.createUnstarted();
      while (true) {
        cursor.applyTransaction(
            Long.MAX_VALUE, POLL_TIMEOUT, () -> sampleSource(stream, sampleAge));
        if (cursor.getApplier().isHalfFull()
            || batchAge.elapsed().compareTo(MAX_BATCH_DURATION) >= 0
            || (stream.isDrained() && commitAge.elapsed().compareTo(MIN_COMMIT_INTERVAL) >= 0)) {
          commitAge.reset().start();
          if ((cursor.getLsn() > positions.getPosition().lsn()
                  || positionAge.elapsed().compareTo(MAX_COMMIT_INTERVAL) >= 0)
              && cursor.getApplier().getSchema().checkDefinitions(cursor.getLsn())) {
            positionAge.reset().start();
            progress.setIgnoredTables(cursor.getApplier().getSchema().listIgnoredTables());
            cursor.getApplier().writeChanges();
            positions.commitLsn(cursor.getLsn(), cursor.getLastCommit());
            stream.confirmLsn(cursor.getLsn());
          }
          progress.recordSuccess(cursor.removeChangeCount());
          sampleSource(stream, sampleAge);
          batchAge.reset().start();
        }
      }
    }
  }

  /** The result holds for the whole attempt, since a restart of the source ends its connection. */
  private void checkSourceHistory() throws InterruptedException {
    Stopwatch sampleAge = Stopwatch.createUnstarted();
    new SourceHistoryCheck(
            getSlot(), positions.getPosition(), stream -> sampleSource(stream, sampleAge))
        .requireSameHistory(
            Maps.filterValues(
                    subscription.listTables(session.readCatalog()), table -> !table.needsCopy())
                .keySet());
  }

  /** Also detects a replication connection that has broken without an error. */
  private void sampleSource(ChangeStream stream, Stopwatch sampleAge) {
    if (!sampleAge.isRunning() || sampleAge.elapsed().compareTo(SAMPLE_INTERVAL) >= 0) {
      sampleAge.reset().start();
      progress.recordSourceLsn(connection.readFlushedLsn());
      if (!getSlot().isReadBy(stream.getProcessId())) {
        throw new SqlException(
            SqlState.CONNECTION_FAILURE, "the source has ended the replication connection");
      }
    }
  }

  /**
   * One transaction brings the copied tables to the LSN of a new snapshot, and replaces the rows of
   * the others by those of the snapshot.
   */
  private void copyTables() throws InterruptedException {
    getSlot().requireChangesFrom(positions.getPosition().lsn());
    try (SourceConnection reader = SourceConnection.open(subscription.source(), false)) {
      SourceConnection.SlotSnapshot snapshot;
      try (SourceConnection exporter = SourceConnection.open(subscription.source(), true)) {
        snapshot = exporter.exportSnapshot();
        reader.importSnapshot(snapshot);
      }
      long snapshotTimeMillis = System.currentTimeMillis();
      snapshot =
          new SourceConnection.SlotSnapshot(
              snapshot.lsn(), reader.queryTexts("SELECT pg_export_snapshot()").getFirst());
      Map<Long, PublishedTable> published =
          new SourceCatalog(reader, subscription.source().publicationNames()).readTables();
      Map<Long, SubscribedTable> tables = subscription.listTables(session.readCatalog());
      advanceTables(Maps.filterValues(tables, table -> !table.needsCopy()), snapshot.lsn());
      Map<Long, PublishedTable> copied = new TreeMap<>();
      Maps.filterValues(tables, SubscribedTable::needsCopy)
          .forEach(
              (relationId, table) -> {
                PublishedTable current = SchemaTracker.getPublishedTable(published, table.source());
                getDefinitions().truncateTable(relationId);
                getDefinitions().renameTable(relationId, table.source(), current);
                getDefinitions().alterTable(relationId, table.source(), current, Map.of());
                session.changeCatalog(
                    transaction ->
                        transaction.putEntry(
                            CatalogMap.SUBSCRIBED_TABLES,
                            relationId,
                            new SubscribedTable(subscription.name(), current, false)));
                copied.put(relationId, current);
              });
      loadTables(copied, reader, snapshot);
      positions.commitLsn(
          snapshot.lsn(),
          new SubscriptionPosition.Commit(snapshot.lsn() - 1, snapshotTimeMillis, List.of()));
    }
  }

  private void advanceTables(Map<Long, SubscribedTable> tables, long endLsn)
      throws InterruptedException {
    if (tables.isEmpty()) {
      return;
    }
    try (ChangeStream stream = new ChangeStream(getSlot(), positions.getPosition().lsn())) {
      StreamCursor cursor =
          new StreamCursor(stream, createApplier(tables), positions.getPosition());
      Stopwatch sampleAge = Stopwatch.createUnstarted();
      while (cursor.getLsn() < endLsn) {
        cursor.applyTransaction(endLsn, POLL_TIMEOUT, () -> sampleSource(stream, sampleAge));
      }
      var _ = cursor.getApplier().getSchema().checkDefinitions(endLsn);
      cursor.getApplier().writeChanges();
    }
  }

  private void loadTables(
      Map<Long, PublishedTable> tables,
      SourceConnection reader,
      SourceConnection.SlotSnapshot snapshot)
      throws InterruptedException {
    StatementContext context = session.startWrite(tables.keySet());
    try (Snapshot local = context.snapshot()) {
      Map<PublishedTable, TableCopier.RowLoader> loaders = new LinkedHashMap<>();
      tables.forEach(
          (relationId, published) -> {
            TableDescriptor table = SubscriberSession.getTable(local.getContents(), relationId);
            KeyedTableWriter writer = new KeyedTableWriter(context, table);
            List<Integer> ordinals =
                published.listColumnNames().stream()
                    .map(Lists.transform(table.columns(), ColumnDescriptor::name)::indexOf)
                    .toList();
            loaders.put(published, input -> writer.loadRows(ordinals, input));
          });
      new TableCopier(subscription.source(), snapshot, progress).copyTables(reader, loaders);
      context.transaction().flush();
    }
  }

  private ChangeApplier createApplier(Map<Long, SubscribedTable> tables) {
    return new ChangeApplier(
        getDefinitions(),
        new SourceCatalog(connection, subscription.source().publicationNames()),
        tables);
  }

  private TableDefinitions getDefinitions() {
    return new TableDefinitions(session, subscription.source());
  }

  private ReplicationSlot getSlot() {
    return new ReplicationSlot(connection, subscription.source());
  }
}
