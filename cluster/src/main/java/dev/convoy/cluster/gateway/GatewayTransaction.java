package dev.convoy.cluster.gateway;

import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.RowLockCollector;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction, which delegates to one class for each of its jobs. It gets an id, and becomes
 * known to the cluster, with its first lock or write.
 */
final class GatewayTransaction implements Transaction {
  private final Gateway gateway;
  private final TransactionContext context;
  private final TransactionSchema schema;
  private final TransactionWrites writes;
  private final TransactionIndexes indexes;
  private final TransactionCommit commit;
  private final MaintainedIndexes maintainedIndexes = new MaintainedIndexes();
  private final TransactionLocks locks;
  private final TransactionReads reads;

  private record SavedState(
      int statementNumber,
      int schemaChangeCount,
      boolean hasWrites,
      int lockCount,
      int removalCount)
      implements Savepoint {
    private static final long FIXED_BYTES = 256;

    @Override
    public long estimateBytes() {
      return FIXED_BYTES;
    }

    @Override
    public boolean holdsLocks() {
      return lockCount > 0 || hasWrites;
    }
  }

  GatewayTransaction(
      Gateway gateway,
      IsolationLevel isolationLevel,
      WriteMemory.Account memory,
      Executor encoder) {
    this.gateway = gateway;
    context = new TransactionContext(gateway, isolationLevel);
    locks = new TransactionLocks(gateway, context);
    reads = new TransactionReads(gateway, context);
    schema = new TransactionSchema(gateway, context, this::isTableWritten, memory);
    writes = new TransactionWrites(gateway, context, schema, maintainedIndexes, memory, encoder);
    indexes = new TransactionIndexes(context, schema, writes, maintainedIndexes);
    commit = new TransactionCommit(gateway, context, schema, writes, indexes);
  }

  private boolean isTableWritten(long tableId) {
    return writes.getTables().hasChanges(tableId);
  }

  @Override
  public Snapshot acquireSnapshot() {
    return openSnapshot(
        context.getLockWaits().isReordering()
            ? this::startStatementInLastSnapshot
            : context::startStatement);
  }

  @Override
  public Snapshot acquireTentativeSnapshot() {
    return openSnapshot(context::startTentativeStatement);
  }

  @Override
  public void confirmSnapshot() {
    context.confirmSnapshot();
  }

  private Snapshot openSnapshot(Supplier<MetadataReader.PinnedMetadata> statementStarter) {
    writes.finishStatement();
    MetadataReader.PinnedMetadata pinned = statementStarter.get();
    try {
      schema.startStatement();
      if (!context.isRepeatableRead()) {
        writes.getTables().checkWrittenTables();
      }
      GatewaySnapshot snapshot =
          new GatewaySnapshot(
              gateway,
              pinned,
              context.findParticipants().map(this::describeOwnWrites).orElse(null));
      if (context.isSnapshotTentative()) {
        snapshot.markTentative();
      }
      context.setSnapshot(snapshot);
      return snapshot;
    } catch (SqlException e) {
      pinned.pin().close();
      throw checkLocksAfterConflict(e);
    }
  }

  /** The caller keeps an earlier snapshot open, whose pin covers this one. */
  private MetadataReader.PinnedMetadata startStatementInLastSnapshot() {
    context.advanceStatementNumber();
    return gateway.getMetadataReader().pin(context.getMetadata(), context.getSnapshotOwner());
  }

  /** Returns {@code failure}, unless it is a conflict that the loss of a table lock explains. */
  private SqlException checkLocksAfterConflict(SqlException failure) {
    if (failure.getState() == SqlState.SERIALIZATION_FAILURE) {
      locks.requireLoggedLocks();
    }
    return failure;
  }

  private GatewaySnapshot.OwnWrites describeOwnWrites(Participants participants) {
    participants.requireUnchangedEras();
    return new GatewaySnapshot.OwnWrites(
        -gateway.allocateIds(1),
        participants,
        writes,
        context.getStatementNumber(),
        writes.getChangedTableIds(),
        schema.getSchema(),
        maintainedIndexes.listUnusableIds(context.getCommittedSchema(), gateway.getLatestSchema()),
        findRepeatedKeyTableIds());
  }

  /** See {@link Snapshot#getRepeatedKeyTableIds}. */
  private Set<Long> findRepeatedKeyTableIds() {
    if (!context.isRepeatableRead()) {
      return Set.of();
    }
    Set<Long> tableIds =
        writes.getTables().listChanges().stream()
            .filter(change -> change.insertedRowCount() > 0)
            .map(CommitRequest.TableChange::tableId)
            .collect(Collectors.toCollection(HashSet::new));
    if (!tableIds.isEmpty()) {
      Map<Long, Long> latestVersions = Futures.await(gateway.readMetadata()).tableVersions();
      tableIds.removeIf(
          tableId -> latestVersions.getOrDefault(tableId, 0L) <= context.getMetadata().version());
    }
    return tableIds;
  }

  @Override
  public LockedRows lockRows(
      Snapshot snapshot,
      List<KeyedRead> keyedReads,
      @Nullable Supplier<List<KeyedRead>> neededReads) {
    LockedRows rows = writes.lockRows(keyedReads, neededReads);
    context.confirmSnapshot();
    ((GatewaySnapshot) snapshot).recordRead();
    if (rows.hasChanged()) {
      if (context.getLockWaits().isReordering()) {
        throw SqlException.createChangedLockedRow();
      }
      MetadataSnapshot latest = gateway.getMetadataReader().getLatestMetadata();
      ((GatewaySnapshot) snapshot).advanceTo(latest);
      context.setMetadata(latest);
    }
    return rows;
  }

  @Override
  public boolean isRepeatableRead() {
    return context.isRepeatableRead();
  }

  @Override
  public RowLockCollector collectRowLocks(TableDescriptor table, MemoryReservation memory) {
    return new CollectedRowLocks(context, table, memory);
  }

  @Override
  public void insertRows(TableDescriptor table, Batch rows) {
    writes.insertRows(table, rows);
  }

  @Override
  public void updateRows(TableDescriptor table, Batch addresses, Batch newRows) {
    if (!IntStream.range(0, addresses.getRowCount()).allMatch(addresses.getVector(0)::isNull)) {
      reads.checkDelete(table.tableId());
    }
    writes.updateRows(table, addresses, newRows);
  }

  @Override
  public boolean tryDeferUpsert(DeferredUpsert upsert) {
    return !reads.mayRefuseDelete(upsert.table().tableId()) && writes.tryDeferUpsert(upsert);
  }

  @Override
  public void flushDeferredUpserts() {
    writes.flushDeferredUpserts();
  }

  @Override
  public void bufferWrites() {
    writes.bufferWrites();
  }

  @Override
  public void enableSmallSegments() {
    writes.enableSmallSegments();
  }

  @Override
  public void deleteRows(TableDescriptor table, Batch keys) {
    checkReadsBeforeDelete(table);
    writes.replaceRows(table, keys, null);
  }

  @Override
  public OptionalLong tryDeleteRange(
      TableDescriptor table, int ordinal, long minimum, long maximum) {
    return writes.tryDeleteRange(
        table, ordinal, minimum, maximum, () -> checkReadsBeforeDelete(table));
  }

  private void checkReadsBeforeDelete(TableDescriptor table) {
    reads.checkDelete(table.tableId());
    reads.checkAddedColumns(table.tableId());
  }

  @Override
  public void checkRows(TableDescriptor table, Batch keys) {
    writes.checkRows(table, keys);
  }

  @Override
  public void flush() {
    writes.flush();
  }

  /**
   * Runs a statement that writes to one index alone, at the latest version whatever the isolation
   * level. Does nothing if the index has been dropped.
   */
  void writeIndex(long indexId, Consumer<IndexWriter> statement) {
    indexes.writeIndex(indexId, statement);
  }

  @Override
  public TableLocks getLocks() {
    return locks;
  }

  @Override
  public void discardUnusedSnapshot() {
    var _ = context.discardUnusedSnapshot();
  }

  @Override
  public boolean trySetIsolationLevel(IsolationLevel level) {
    return context.trySetIsolationLevel(level);
  }

  @Override
  public void recordRead(long relationId, boolean includesRows) {
    reads.recordRead(relationId, includesRows);
  }

  @Override
  public void recordRemoval(long relationId) {
    try {
      reads.recordRemoval(relationId);
    } catch (SqlException e) {
      throw checkLocksAfterConflict(e);
    }
  }

  @Override
  public void cancelWrites(SqlException reason) {
    context.findParticipants().ifPresent(participants -> participants.fail(reason));
  }

  @Override
  public TableDescriptor createTable(TableDescriptor table) {
    return schema.createTable(table);
  }

  @Override
  public void dropTable(TableDescriptor table) {
    schema.dropTable(table);
  }

  @Override
  public void dropTableById(long tableId) {
    schema.dropTable(schema.getSchema().findTable(tableId).orElseThrow());
  }

  @Override
  public TableDescriptor rewriteTable(
      TableDescriptor previous, TableDescriptor table, List<Integer> droppedOrdinals) {
    return schema.rewriteTable(previous, table, droppedOrdinals);
  }

  @Override
  public TableDescriptor truncateTable(TableDescriptor table) {
    flush();
    return schema.truncateTable(table);
  }

  @Override
  public IndexDescriptor createIndex(TableDescriptor table, IndexDescriptor index) {
    flush();
    return schema.createIndex(table, index);
  }

  @Override
  public void dropIndex(IndexDescriptor index) {
    schema.dropIndex(index);
  }

  @Override
  public void alterTable(TableDescriptor table) {
    schema.alterTable(table);
  }

  @Override
  public long createObject(LongFunction<RelationDescriptor> factory) {
    return schema.createObject(factory);
  }

  @Override
  public <K extends Comparable<K>> void requireUnchangedEntry(CatalogMap<K, ?> map, K key) {
    schema.requireUnchangedEntry(new CatalogKey<>(map, key));
  }

  @Override
  public void addPrecondition(SchemaChange.Precondition precondition) {
    schema.addPrecondition(precondition);
  }

  @Override
  public CatalogContents readLatestSchema() {
    return schema.readLatestSchema();
  }

  @Override
  public void setProcessId(int processId) {
    context.getSnapshotOwner().setProcessId(processId);
  }

  @Override
  public void raiseCatalogLimit() {
    schema.raiseCatalogLimit();
  }

  @Override
  public void changeSchema(SchemaChange change) {
    schema.changeSchema(change);
  }

  @Override
  public void setLockTimeout(Duration timeout) {
    context.getLockWaits().setLockTimeout(timeout);
  }

  @Override
  public void advanceSnapshot(Snapshot snapshot) {
    MetadataSnapshot latest = Futures.await(gateway.readMetadata());
    ((GatewaySnapshot) snapshot).advanceTo(latest);
    context.setMetadata(latest);
  }

  @Override
  public void setReordering(boolean isReordering) {
    if (isReordering) {
      context.confirmSnapshot();
    }
    context.getLockWaits().setReordering(isReordering);
  }

  @Override
  public void deferDuplicates() {
    context.getParticipants().getPostponedFailure().postponeDuplicates(() -> {});
  }

  @Override
  public void awaitUniqueKeysOnDuplicate(TableDescriptor table) {
    context
        .getParticipants()
        .getPostponedFailure()
        .postponeDuplicates(() -> writes.sendUniqueKeys(table));
  }

  @Override
  public void setRestartPoint(Savepoint savepoint) {
    context.getLockWaits().setRestartStatement(((SavedState) savepoint).statementNumber());
  }

  @Override
  public long getLockWaitNanos() {
    return context.getLockWaits().getTotalNanos();
  }

  @Override
  public Savepoint createSavepoint() {
    finishStatement();
    context.advanceStatementNumber();
    return new SavedState(
        context.getStatementNumber(),
        schema.getChangeCount(),
        !writes.getTables().listChanges().isEmpty(),
        locks.getLockCount(),
        reads.getRemovalCount());
  }

  @Override
  public void finishStatement() {
    writes.finishStatement();
    context.findRowLocks().ifPresent(this::releaseUnneededRowLocks);
    context
        .findParticipants()
        .ifPresent(participants -> participants.getPostponedFailure().reset());
    context.getLockWaits().setRestartStatement(Integer.MAX_VALUE);
  }

  private void releaseUnneededRowLocks(RowLocks rowLocks) {
    rowLocks.finishStatement();
    if (rowLocks.isLarge()) {
      writes.flush();
      rowLocks.releasePrepared();
    }
  }

  @Override
  public void rollbackToSavepoint(Savepoint target) {
    context.requireOpen();
    SavedState savepoint = (SavedState) target;
    context.discardConfirmation();
    writes.rollBack(savepoint.statementNumber());
    context
        .findRowLocks()
        .ifPresent(rowLocks -> rowLocks.discardWrites(savepoint.statementNumber()));
    context.getLockWaits().setRestartStatement(Integer.MAX_VALUE);
    context.advanceStatementNumber();
    schema.retainSchemaChanges(savepoint.schemaChangeCount());
    reads.retainRemovals(savepoint.removalCount());
  }

  @Override
  public void releaseLocksAfter(Savepoint savepoint) {
    releaseRowLocksAfter(savepoint);
    locks.retainLocks(((SavedState) savepoint).lockCount());
  }

  @Override
  public void releaseRowLocksAfter(Savepoint savepoint) {
    context
        .findRowLocks()
        .ifPresent(
            rowLocks -> rowLocks.releaseStatements(((SavedState) savepoint).statementNumber()));
  }

  @Override
  public OptionalLong commit() {
    try {
      writes.flushForCommit();
      if (writes.getTables().listChanges().isEmpty() && schema.getChangeCount() == 0) {
        locks.requireLoggedLocks();
        commit.markEmpty();
        return OptionalLong.empty();
      }
      context.requireNoAcceptedLoss();
      context.getSnapshotOwner().requireNotEnded();
      reads.checkRemovals();
      recordExclusiveWrites();
      return OptionalLong.of(commit.commit());
    } catch (SqlException e) {
      throw checkLocksAfterConflict(e);
    } finally {
      close();
    }
  }

  /** Lets {@link TransactionReads} detect a migration of rows. */
  private void recordExclusiveWrites() {
    for (long relationId : locks.listExclusiveRelationIds()) {
      if (schema.getSchema().findRelation(relationId).orElse(null)
              instanceof RelationDescriptor.Table table
          && writes.getTables().hasChanges(table.descriptor().tableId())) {
        schema.changeSchema(
            new SchemaChange.Put(
                CatalogMap.EXCLUSIVE_WRITERS.createEntry(
                    relationId, context.getParticipants().getTransaction())));
      }
    }
  }

  @Override
  public void close() {
    if (!context.isClosed()) {
      context.close();
      writes.close();
      try {
        commit.abortUnlessCommitted();
      } finally {
        context.findRowLocks().ifPresent(RowLocks::close);
        locks.close();
      }
    }
  }
}
