package dev.convoy.server.subscription;

import com.google.common.base.Preconditions;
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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the tables that need it, and then streams until a failure. */
record SubscriberAttempt(
    SubscriberSession session,
    Subscription subscription,
    SourceConnection connection,
    PositionWriter positions,
    SubscriptionProgress progress) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriberAttempt.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  /**
   * Each commit costs a round on every written shard, so the commits of a busy source are combined.
   */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(100);

  /** A schema change can become visible on the source after the stream has passed it. */
  private static final Duration MAX_COMMIT_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MAX_BATCH_DURATION = Duration.ofMillis(300);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  /**
   * The DDL that requires a snapshot may end before the transactions that the snapshot waits for.
   * The timeout doubles until either the stream or a snapshot has advanced the position.
   */
  private static final Duration MIN_SNAPSHOT_TIMEOUT = Duration.ofSeconds(1);

  void run() throws InterruptedException {
    CommitVisibility visibility = new CommitVisibility(connection);
    ChangeApplier applier;
    try (var _ = new CommitAcknowledger(subscription.source())) {
      checkSourceHistory();
      progress.setCheckedConnection(connection);
      correctCollations();
      if (subscription.needsCopy(session.readCatalog())) {
        copyTables(Duration.ZERO);
      }
      applier = createApplier(visibility);
    }
    Duration snapshotTimeout = MIN_SNAPSHOT_TIMEOUT;
    while (true) {
      long startLsn = positions.getPosition().lsn();
      try {
        streamChanges(applier);
      } catch (SchemaTracker.SnapshotRequiredException
          | CommitVisibility.PendingCommitException cause) {
        session.rollBack();
        if (positions.getPosition().lsn() > startLsn) {
          snapshotTimeout = MIN_SNAPSHOT_TIMEOUT;
        }
        try (var _ = new CommitAcknowledger(subscription.source())) {
          if (cause instanceof SchemaTracker.SnapshotRequiredException
              && !tryAdvanceToSnapshot(snapshotTimeout)) {
            snapshotTimeout = snapshotTimeout.multipliedBy(2);
          }
          while (visibility.hasInvisibleDefinitions()) {
            progress.recordSourceLsn(connection.readFlushedLsn());
            Thread.sleep(SAMPLE_INTERVAL);
          }
          applier = createApplier(visibility);
        }
      }
    }
  }

  private void correctCollations() {
    TableDefinitions definitions = createDefinitions();
    subscription
        .listTables(session.readCatalog())
        .forEach(
            (relationId, table) -> {
              if (definitions.correctCollations(relationId, table.source())) {
                // Lets the commit rewrite a subscribed table without a new position.
                session.changeCatalog(
                    transaction ->
                        transaction.requireUnchangedEntry(
                            CatalogMap.SUBSCRIBED_TABLES, relationId));
                session.commit();
              }
            });
  }

  /** Returns false if a transaction of the source outlasts {@code timeout}. */
  private boolean tryAdvanceToSnapshot(Duration timeout) throws InterruptedException {
    try {
      copyTables(timeout);
      return true;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.LOCK_NOT_AVAILABLE) {
        throw failure;
      }
      session.rollBack();
      LOGGER.info(
          "Subscription {} returns to its stream, since its snapshot waits for a transaction: {}",
          subscription.name(),
          failure.getMessage());
      return false;
    }
  }

  private ChangeApplier createApplier(CommitVisibility visibility) {
    return new ChangeApplier(
        createDefinitions(),
        getCatalog(connection),
        visibility,
        subscription.listTables(session.readCatalog()));
  }

  private void streamChanges(ChangeApplier applier) throws InterruptedException {
    long startLsn = positions.getPosition().lsn();
    try (ChangeStream stream = new ChangeStream(getSlot(), startLsn)) {
      StreamCursor cursor = new StreamCursor(stream, applier, positions.getPosition());
      Stopwatch commitAge = Stopwatch.createStarted();
      Stopwatch positionAge = Stopwatch.createStarted();
      Stopwatch batchAge = Stopwatch.createStarted();
      Stopwatch sampleAge = Stopwatch.createUnstarted();
      while (true) {
        cursor.applyTransaction(
            applier.getSchema().getNextCheckLsn(),
            POLL_TIMEOUT,
            () -> sampleSource(stream, sampleAge));
        if (cursor.getLsn() >= applier.getSchema().getNextCheckLsn()
            || cursor.getApplier().isHalfFull()
            || batchAge.elapsed().compareTo(MAX_BATCH_DURATION) >= 0
            || (stream.isDrained() && commitAge.elapsed().compareTo(MIN_COMMIT_INTERVAL) >= 0)) {
          commitAge.reset().start();
          if ((cursor.getLsn() > positions.getPosition().lsn()
                  || positionAge.elapsed().compareTo(MAX_COMMIT_INTERVAL) >= 0)
              && cursor.getApplier().getSchema().checkDefinitions(cursor.getLsn())) {
            positionAge.reset().start();
            progress.setIgnoredTables(cursor.getApplier().getSchema().listIgnoredTables());
            cursor.getApplier().writeChanges();
            positions.commitLsn(cursor.getLsn(), cursor.getLastCommit(), getSlot().readServer());
            stream.confirmLsn(cursor.getLsn());
          }
          progress.addAppliedChanges(cursor.removeChangeCount());
          sampleSource(stream, sampleAge);
          // A batch that has not committed may fail again.
          long lsn = positions.getPosition().lsn();
          if (lsn > startLsn || progress.isAtEndOfLog(lsn)) {
            progress.recordSuccess();
          }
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
        stream.throwReadFailure();
        throw new SqlException(
            SqlState.CONNECTION_FAILURE, "the source has ended the replication connection");
      }
    }
  }

  /**
   * One transaction brings the copied tables to the LSN of a new snapshot, and replaces the rows of
   * the others by those of the snapshot. A {@code snapshotTimeout} of zero means no limit.
   */
  private void copyTables(Duration snapshotTimeout) throws InterruptedException {
    getSlot().requireChangesFrom(positions.getPosition().lsn());
    try (SourceConnection reader = SourceConnection.open(subscription.source(), false)) {
      SourceConnection.SlotSnapshot snapshot;
      try (SourceConnection exporter = SourceConnection.open(subscription.source(), true)) {
        snapshot = exporter.exportSnapshot(snapshotTimeout);
        reader.importSnapshot(snapshot);
      }
      long snapshotTimeMillis = System.currentTimeMillis();
      snapshot =
          new SourceConnection.SlotSnapshot(
              snapshot.lsn(), reader.queryTexts("SELECT pg_export_snapshot()").getFirst());
      Map<Long, PublishedTable> published = getCatalog(reader).readTables();
      Map<Long, SubscribedTable> tables = subscription.listTables(session.readCatalog());
      TableDefinitions definitions = createDefinitions();
      definitions.enums().setSnapshotTables(published.values());
      Map<Long, SubscribedTable> intactTables =
          Maps.filterValues(tables, table -> !table.needsCopy());
      if (!intactTables.isEmpty()) {
        advanceTables(
            new ChangeApplier(definitions, getCatalog(reader), null, intactTables), snapshot.lsn());
      }
      Map<Long, PublishedTable> copied = new TreeMap<>();
      Maps.filterValues(tables, SubscribedTable::needsCopy)
          .forEach(
              (relationId, table) -> {
                PublishedTable current = SchemaTracker.getPublishedTable(published, table.source());
                definitions.truncateTable(relationId);
                definitions.renameTable(relationId, table.source(), current);
                definitions.alterTable(relationId, table.source(), current, Map.of());
                session.putSubscribedTable(
                    relationId, new SubscribedTable(subscription.name(), current, false));
                copied.put(relationId, current);
              });
      if (!copied.isEmpty()) {
        loadCheckedTables(copied, reader, snapshot);
      }
      copied.forEach(
          (relationId, table) -> {
            if (definitions.hasTemporaryName(relationId, table)) {
              session.putSubscribedTable(
                  relationId,
                  new SubscribedTable(
                      subscription.name(), TemporaryNames.addVersion(table, reader), false));
            }
          });
      positions.commitLsn(
          snapshot.lsn(),
          new SubscriptionPosition.Commit(snapshot.lsn() - 1, snapshotTimeMillis, List.of()),
          getSlot().readServer());
      progress.recordSuccess();
    }
  }

  private void loadCheckedTables(
      Map<Long, PublishedTable> copied,
      SourceConnection reader,
      SourceConnection.SlotSnapshot snapshot)
      throws InterruptedException {
    try {
      loadTables(copied, reader, snapshot);
    } catch (SqlException failure) {
      if (Subscriber.isPermanent(failure)) {
        requireSameDefinitions(copied.values(), TableChanges::isUnchanged);
      }
      throw failure;
    }
    requireSameDefinitions(copied.values(), TableChanges::hasSameOutput);
  }

  /** Raises 40001, which repeats the copy, unless {@code isSame} holds for the latest catalog. */
  private void requireSameDefinitions(
      Collection<PublishedTable> tables, Predicate<TableChanges> isSame) {
    Map<Long, PublishedTable> latest = getCatalog(connection).readCurrentTables();
    for (PublishedTable table : tables) {
      PublishedTable current = latest.get(table.oid());
      if (current == null || !isSame.test(new TableChanges(table, current))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the definition of source table " + table.getLabel() + " has changed during the copy");
      }
    }
  }

  /** {@code applier} has the definitions at {@code endLsn}. */
  private void advanceTables(ChangeApplier applier, long endLsn) throws InterruptedException {
    try (ChangeStream stream = new ChangeStream(getSlot(), positions.getPosition().lsn())) {
      StreamCursor cursor = new StreamCursor(stream, applier, positions.getPosition());
      Stopwatch sampleAge = Stopwatch.createUnstarted();
      while (cursor.getLsn() < endLsn) {
        cursor.applyTransaction(endLsn, POLL_TIMEOUT, () -> sampleSource(stream, sampleAge));
      }
      Preconditions.checkState(applier.getSchema().checkDefinitions(endLsn));
      applier.writeChanges();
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
      new TableCopier(subscription.source(), snapshot, progress, new CopiedNames(connection))
          .copyTables(reader, loaders);
      context.transaction().flush();
    }
  }

  private SourceCatalog getCatalog(SourceConnection reader) {
    return new SourceCatalog(reader, subscription.source().publicationNames());
  }

  private TableDefinitions createDefinitions() {
    return new TableDefinitions(session, subscription, SourceLocale.readFrom(connection));
  }

  private ReplicationSlot getSlot() {
    return new ReplicationSlot(connection, subscription.source());
  }
}
