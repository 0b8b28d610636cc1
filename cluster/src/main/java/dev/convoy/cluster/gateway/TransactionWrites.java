package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.Vector;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows that one transaction inserts and deletes. */
final class TransactionWrites {
  private final Gateway gateway;
  private final TransactionContext context;
  private final TransactionSchema schema;
  private final MaintainedIndexes maintainedIndexes;

  private final WriteMemory.Account memory;
  private final Executor encoder;

  private final AtomicInteger lastWriteNumber = new AtomicInteger();

  /** The writers of the current statement, by table id. */
  private final Map<Long, IndexedTableWriter> writers = new ConcurrentHashMap<>();

  private final TableChanges changes = new TableChanges();
  private final Map<Long, CommitRequest.TableChange> tableChanges = changes.getTotals();
  private final StatementLocks statementLocks = new StatementLocks();

  /** Null until the transaction writes. */
  private volatile @Nullable WriteBuffer buffer;

  private volatile @Nullable Long shardMapVersion;

  /** The number of shards that hold each row of a written replicated table, by table id. */
  private final Map<Long, Integer> copyCounts = new ConcurrentHashMap<>();

  /** The written indexes that were dropped. Their rows stay on the shards, and do not count. */
  private final Set<Long> droppedIndexIds = new HashSet<>();

  /** The names of the written tables that other transactions can drop, by table id. */
  private final Map<Long, String> committedTableNames = new ConcurrentHashMap<>();

  TransactionWrites(
      Gateway gateway,
      TransactionContext context,
      TransactionSchema schema,
      MaintainedIndexes maintainedIndexes,
      WriteMemory.Account memory,
      Executor encoder) {

    this.gateway = gateway;
    this.context = context;
    this.schema = schema;
    this.maintainedIndexes = maintainedIndexes;
    this.memory = memory;
    this.encoder = encoder;
  }

  void insertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      if (!table.primaryKey().isEmpty() && !isBufferEmpty()) {
        flushIfBuffered(RowKeys.hashRows(table, rows));
      }
      if (!table.primaryKey().isEmpty()) {
        context.getParticipants().getRowLocks().recordWrites(() -> RowKeys.hashRows(table, rows));
      }
      getWriter(table).insertRows(rows, table.shardKey());
    }
  }

  /** See {@link Transaction#updateRows}. */
  void updateRows(TableDescriptor table, Batch addresses, Batch newRows) {
    Vector rowIds = addresses.getVector(0);
    // Without a primary key, a row may move to another shard.
    IntPredicate keepsKeys =
        row ->
            !rowIds.isNull(row)
                && (table.shardKey() < 0
                    || table.primaryKey().contains(table.shardKey())
                    || Objects.deepEquals(
                        addresses.getVector(1).getValue(row),
                        newRows.getVector(table.shardKey()).getValue(row)));
    replaceRows(
        table,
        AddressedRows.filterBatch(addresses, keepsKeys),
        AddressedRows.filterBatch(newRows, keepsKeys));
    replaceRows(
        table,
        AddressedRows.filterBatch(addresses, row -> !rowIds.isNull(row) && !keepsKeys.test(row)),
        null);
    insertRows(table, AddressedRows.filterBatch(newRows, keepsKeys.negate()));
  }

  void enableSmallSegments() {
    memory.enableRowListBudget();
  }

  /** See {@link IndexedTableWriter#replaceRows}. */
  void replaceRows(TableDescriptor table, Batch keys, @Nullable Batch newRows) {
    if (keys.getRowCount() > 0) {
      context
          .getParticipants()
          .getRowLocks()
          .recordWrites(() -> RowKeys.hashAddresses(table, keys));
      getWriter(table).replaceRows(keys, newRows);
    }
  }

  void checkRows(TableDescriptor table, Batch keys) {
    if (keys.getRowCount() > 0) {
      getWriter(table).checkRows(keys);
    }
  }

  /** See {@link IndexedTableWriter#sendUniqueKeys}. */
  void sendUniqueKeys(TableDescriptor table) {
    IndexedTableWriter writer = writers.get(table.tableId());
    if (writer != null) {
      writer.sendUniqueKeys();
    }
  }

  /** See {@link Transaction#tryDeleteRange}. {@code checkReads} runs before each write. */
  OptionalLong tryDeleteRange(
      TableDescriptor table, int ordinal, long minimum, long maximum, Runnable checkReads) {
    context.requireOpen();
    context.confirmSnapshot();
    List<IndexState> indexes = schema.getSchema().listIndexes(table.tableId());
    if (hasChanges(table.tableId())
        || writers.containsKey(table.tableId())
        || !RangeDeleter.isApplicable(table, ordinal, indexes)) {
      return OptionalLong.empty();
    }
    prepareScan();

    Runnable beforeWrite =
        () -> {
          checkReads.run();
          // A writer registers the table and its indexes for the commit.
          var _ = getWriter(table);
        };
    List<CommitRequest.TableChange> deletes =
        new RangeDeleter(createWriteContext(), minimum, maximum, beforeWrite)
            .deleteRows(table, ordinal, indexes);
    deletes.forEach(this::recordChange);
    return OptionalLong.of(deletes.isEmpty() ? 0 : deletes.getFirst().deletedRowCount());
  }

  void recordChange(CommitRequest.TableChange change) {
    changes.addChange(context.getStatementNumber(), change);
  }

  List<Integer> listPreparedShardIds() {
    return context.getParticipants().listPrepared().stream()
        .map(CommitRequest.Participant::shardId)
        .toList();
  }

  /** Returns the version of the shard map that routes all writes, or null before the first one. */
  @Nullable Long getShardMapVersion() {
    return shardMapVersion;
  }

  /** Throws 40001 if the current statement's shard map is not the one of the earlier writes. */
  private void requireUnchangedShardMap() {
    Long writtenVersion = shardMapVersion;
    if (writtenVersion != null) {
      context.getMetadata().shardMap().requireVersion(writtenVersion);
    }
  }

  WriteContext createWriteContext() {
    return createWriteContext(context::getStatementNumber);
  }

  private WriteContext createWriteContext(IntSupplier statementNumber) {
    requireUnchangedShardMap();
    shardMapVersion = context.getMetadata().shardMap().version();
    return new WriteContext(
        gateway,
        context.getParticipants(),
        getBuffer(),
        memory,
        lastWriteNumber,
        statementNumber,
        context.getMetadata(),
        this::spreadKeys,
        encoder);
  }

  private IndexedTableWriter getWriter(TableDescriptor table) {
    context.requireOpen();
    context.advanceOpenSnapshot();
    return writers.computeIfAbsent(
        table.tableId(), _ -> createWriter(table, context::getStatementNumber));
  }

  private IndexedTableWriter createWriter(TableDescriptor table, IntSupplier statementNumber) {
    List<IndexState> indexes = schema.getSchema().listIndexes(table.tableId());
    maintainedIndexes.recordWrite(table.tableId(), indexes);
    if (table.distribution() == TableDistribution.REPLICATED) {
      copyCounts.put(table.tableId(), context.getMetadata().shardMap().shardCount());
    }
    recordTableName(table.tableId());
    return new IndexedTableWriter(
        createWriteContext(statementNumber), table, indexes, maintainedIndexes);
  }

  private void recordTableName(long tableId) {
    context
        .getCommittedSchema()
        .findTable(tableId)
        .ifPresent(committed -> committedTableNames.put(tableId, committed.name()));
  }

  /** See {@link Transaction#tryDeferUpsert}. */
  boolean tryDeferUpsert(DeferredUpsert upsert) {
    context.requireOpen();
    TableDescriptor table = upsert.table();
    if (context.isRepeatableRead()
        || context.getLockWaits().hasLockTimeout()
        || upsert.getRowCount() > WriteBuffer.getMaxStatementRowCount()
        || !schema.getSchema().listIndexes(table.tableId()).stream()
            .allMatch(index -> acceptsAnyRow(table, index.descriptor()))
        || new KeyIndex(upsert.selectKeys()).getDuplicateRow() != KeyIndex.NOT_FOUND) {
      return false;
    }
    long[] keyHashes = RowKeys.hashRows(table, upsert.input());
    flushIfBuffered(keyHashes);
    getBuffer().addUpsert(new WriteBuffer.Upsert(context.getStatementNumber(), keyHashes, upsert));
    recordTableName(table.tableId());
    // Counted now, so that the commit notices an upsert that was never evaluated.
    recordChange(new CommitRequest.TableChange(table.tableId(), upsert.getRowCount(), 0));
    return true;
  }

  private boolean acceptsAnyRow(TableDescriptor table, IndexDescriptor index) {
    return !index.isUnique()
        && (index.predicateSql() == null
            || (index.hasCurrentPredicate()
                && !ExpressionFailures.needsGuard(
                    new IndexProjection(table, index, gateway.getPredicateBinder())
                        .getPredicate())));
  }

  /** See {@link IndexedTableWriter#listAddressOrdinals}. */
  List<Integer> listAddressOrdinals(TableDescriptor table) {
    return IndexedTableWriter.listAddressOrdinals(
        table, schema.getSchema().listIndexes(table.tableId()), gateway.getPredicateBinder());
  }

  /**
   * Buffers or prepares what {@code producer} writes, as writes of the statement of {@code entry}.
   */
  void writeUpsert(
      WriteBuffer.Upsert entry, StatementLocks locks, Consumer<IndexedTableWriter> producer) {
    TableDescriptor table = entry.upsert().table();
    IndexedTableWriter writer = createWriter(table, entry::statementNumber);
    producer.accept(writer);
    writer.finish(locks).forEach(change -> changes.addChange(entry.statementNumber(), change));
    changes.addChange(
        entry.statementNumber(),
        new CommitRequest.TableChange(table.tableId(), -entry.upsert().getRowCount(), 0));
    Participants participants = context.getParticipants();
    participants.await(participants.drain());
    if (getBuffer().isFull()) {
      getBuffer().sendWrites();
    }
  }

  private IndexDescriptor spreadKeys(IndexDescriptor index, List<@Nullable Object> keys) {
    if (context.getCommittedSchema().findIndex(index.getIndexId()).isPresent()) {
      return gateway.spreadKeys(index, keys);
    }
    // This transaction has created the index. The writers of several indexes may call at once.
    synchronized (schema) {
      schema.changeSchema(
          new SchemaChange.SpreadKeys(index.getIndexId(), index.spreadKeys().size(), keys));
      return schema.getSchema().findIndex(index.getIndexId()).orElseThrow().descriptor();
    }
  }

  private synchronized WriteBuffer getBuffer() {
    WriteBuffer current = buffer;
    if (current == null) {
      current = new WriteBuffer(context.getParticipants(), gateway.getMetadataReader(), memory);
      buffer = current;
    }
    return current;
  }

  private Optional<WriteBuffer> findBuffer() {
    return Optional.ofNullable(buffer);
  }

  private boolean isBufferEmpty() {
    return findBuffer().map(WriteBuffer::isEmpty).orElse(true);
  }

  /** Ends the current statement. Its writes are prepared, unless it has buffered them. */
  void finishStatement() {
    if (writers.isEmpty()) {
      finishWriters();
    } else {
      flush();
    }
  }

  /** Waits until each write of the current statement is buffered or prepared. */
  private void finishWriters() {
    context.requireOpen();
    context.confirmSnapshot();
    Participants participants = context.findParticipants().orElse(null);
    if (participants == null) {
      return;
    }
    participants.checkFailure();
    writers.values().forEach(writer -> writer.finish(statementLocks).forEach(this::recordChange));
    writers.clear();
    statementLocks.clear();
    participants.await(participants.drain());
    memory.releaseShare();
    findBuffer().ifPresent(WriteBuffer::finishLookups);
  }

  /** See {@link Transaction#bufferWrites}. */
  void bufferWrites() {
    if (!context.isRepeatableRead()) {
      lockInsertedKeys();
    }
    finishWriters();
    if (findBuffer().filter(WriteBuffer::isFull).isPresent()) {
      flushBuffer();
    }
  }

  private void lockInsertedKeys() {
    List<KeyedRead> reads =
        writers.values().stream()
            .map(writer -> writer.findMissingLocks(statementLocks))
            .filter(Objects::nonNull)
            .toList();
    if (!reads.isEmpty()) {
      // The prepares check these keys, so the snapshot need not be confirmed first.
      statementLocks.addReads(
          reads, lockUntilEnd(context.getStatementNumber(), reads, context.getStatementNumber()));
    }
  }

  /** See {@link RowLocks#lockRows}. The rows include the writes before {@code readingStatement}. */
  LockedRows lockUntilEnd(int statementNumber, List<KeyedRead> reads, int readingStatement) {
    getBuffer().startLookups();
    MetadataSnapshot metadata = context.getMetadata();
    return context
        .getParticipants()
        .getRowLocks()
        .lockRows(statementNumber, metadata, reads, createTokenFactory(readingStatement));
  }

  /**
   * See {@link Transaction#lockRows}. The current statement may buffer its writes to these keys.
   */
  LockedRows lockRows(List<KeyedRead> reads, @Nullable Supplier<List<KeyedRead>> neededReads) {
    reads.forEach(read -> prepareLookup(read.table(), read.keys()));
    AtomicReference<List<KeyedRead>> lockedReads = new AtomicReference<>(reads);
    int statementNumber = context.getStatementNumber();
    LockedRows rows =
        context
            .getParticipants()
            .getRowLocks()
            .lockStatementRows(
                statementNumber,
                context.getMetadata(),
                reads,
                context.getConfirmedMetadata(),
                createTokenFactory(statementNumber),
                neededReads == null
                    ? null
                    : () -> lockedReads.updateAndGet(_ -> neededReads.get()));
    statementLocks.addReads(requireNonNull(lockedReads.get()), rows);
    return rows;
  }

  private RowLocks.TokenFactory createTokenFactory(int readingStatement) {
    Participants participants = context.getParticipants();
    return (metadata, groupId) -> participants.createReadToken(metadata, groupId, readingStatement);
  }

  /** Waits until all writes are prepared. */
  void flush() {
    finishWriters();
    flushBuffer();
  }

  /** As {@link #flush}, once no statement can be rolled back. */
  void flushForCommit() {
    finishWriters();
    evaluateUpserts();
    findBuffer().ifPresent(WriteBuffer::sendMergedWrites);
  }

  /** Call before the current statement reads rows that it does not name by key. */
  void prepareScan() {
    context.confirmSnapshot();
    flushBuffer();
    context.advanceOpenSnapshot();
  }

  /** Waits until the writes of the statements that have ended are prepared. */
  private void flushBuffer() {
    evaluateUpserts();
    findBuffer().ifPresent(WriteBuffer::sendWrites);
  }

  /** See {@link Transaction#flushDeferredUpserts}. */
  void flushDeferredUpserts() {
    if (!listUpserts().isEmpty()) {
      flush();
    }
  }

  private List<WriteBuffer.Upsert> listUpserts() {
    return findBuffer().map(WriteBuffer::listUpserts).orElse(List.of());
  }

  private void evaluateUpserts() {
    context.confirmSnapshot();
    List<WriteBuffer.Upsert> upserts = findBuffer().map(WriteBuffer::takeUpserts).orElse(List.of());
    if (!upserts.isEmpty()) {
      new UpsertEvaluator(gateway, context, this).evaluateUpserts(upserts);
    }
  }

  private void flushIfBuffered(long[] keyHashes) {
    if (getBuffer().containsAnyKey(keyHashes)) {
      flushBuffer();
    }
  }

  /** Call before the current statement reads the rows of {@code table} with {@code keys}. */
  void prepareLookup(TableDescriptor table, Batch keys) {
    if (!isBufferEmpty()) {
      flushIfBuffered(RowKeys.hashKeys(table, keys));
      getBuffer().startLookups();
    }
    context.advanceOpenSnapshot();
  }

  /**
   * Returns whether the shards have all writes of the statements before {@code statementNumber}.
   */
  boolean isFlushedBefore(int statementNumber) {
    return findBuffer().map(current -> current.isEmptyBefore(statementNumber)).orElse(true);
  }

  /**
   * Throws 40001 if the current statement would not see earlier writes, because the shard map has
   * changed, or their table has been dropped or truncated. Their lock prevents that until the epoch
   * ends.
   */
  void checkWrittenTables() {
    if (!tableChanges.isEmpty()) {
      requireUnchangedShardMap();
    }
    committedTableNames.forEach(
        (tableId, name) -> {
          if (hasChanges(tableId) && context.getCommittedSchema().findTable(tableId).isEmpty()) {
            throw CatalogContents.createConcurrentChangeFailure(name);
          }
        });
  }

  /** Returns whether a statement that has ended has changed {@code tableId}. */
  boolean hasChanges(long tableId) {
    return tableChanges.containsKey(tableId);
  }

  /** Returns the writes of the statements that have ended, in the order of their table ids. */
  List<CommitRequest.TableChange> listChanges() {
    return List.copyOf(tableChanges.values());
  }

  /** Includes the indexes that the deferred upserts will change. */
  Set<Long> getChangedTableIds() {
    Set<Long> tableIds = new HashSet<>(tableChanges.keySet());
    for (WriteBuffer.Upsert entry : listUpserts()) {
      schema
          .getSchema()
          .listIndexes(entry.upsert().table().tableId())
          .forEach(index -> tableIds.add(index.descriptor().getIndexId()));
    }
    return tableIds;
  }

  void removeChanges(long tableId) {
    changes.removeTable(tableId);
    droppedIndexIds.add(tableId);
  }

  /** See {@link CommitVerifier}. Call once no write is in flight or buffered. */
  void verifyWrites() {
    Participants participants = context.getParticipants();
    CommitVerifier.verifyRowCounts(
        Maps.transformValues(tableChanges, this::multiplyByCopyCount),
        Lists.transform(
            participants.listAcceptedChanges(),
            accepted -> Maps.filterKeys(accepted, tableId -> !droppedIndexIds.contains(tableId))));
    Long mapVersion = shardMapVersion;
    if (mapVersion != null) {
      CommitVerifier.verifyFingerprints(gateway, participants, mapVersion);
    }
  }

  private CommitRequest.TableChange multiplyByCopyCount(CommitRequest.TableChange change) {
    int copyCount = copyCounts.getOrDefault(change.tableId(), 1);
    return new CommitRequest.TableChange(
        change.tableId(),
        copyCount * change.insertedRowCount(),
        copyCount * change.deletedRowCount());
  }

  /** Discards the writes from {@code firstStatement} on. */
  void rollBack(int firstStatement) {
    writers.clear();
    statementLocks.clear();
    memory.releaseShare();
    Participants participants = context.findParticipants().orElse(null);
    if (participants != null) {
      participants.stopStatement();
      findBuffer().ifPresent(current -> current.discardStatements(firstStatement));
      participants.rollBack(firstStatement, context.getStatementNumber());
      findBuffer().ifPresent(WriteBuffer::finishLookups);
    }
    changes.removeStatements(firstStatement);
    maintainedIndexes.retainTables(tableChanges.keySet());
    if (tableChanges.isEmpty()) {
      shardMapVersion = null;
    }
    memory.releaseShare();
  }

  void close() {
    writers.clear();
    findBuffer().ifPresent(WriteBuffer::close);
    memory.close();
  }
}
