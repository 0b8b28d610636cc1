package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of one transaction's statements to their writers, and flushes its {@link
 * WriteBuffer} before a statement reads or writes a row that the buffer may hold.
 */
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

  private final WrittenTables tables;
  private final WriteBuffer buffer;
  private final DeferredUpserts upserts;

  private final StatementLocks statementLocks = new StatementLocks();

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
    tables = new WrittenTables(context);
    buffer = new WriteBuffer(context::getParticipants, gateway.getMetadataReader(), memory);
    upserts = new DeferredUpserts(gateway, context, schema, this, buffer);
  }

  WrittenTables getTables() {
    return tables;
  }

  void insertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      if (!table.primaryKey().isEmpty()) {
        if (!buffer.isEmpty()) {
          flushIfBuffered(RowKeys.hashRows(table, rows));
        }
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
    if (tables.hasChanges(table.tableId())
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
    tables.addChange(context.getStatementNumber(), change);
  }

  WriteContext createWriteContext() {
    return createWriteContext(context::getStatementNumber);
  }

  private WriteContext createWriteContext(IntSupplier statementNumber) {
    tables.recordShardMap();
    return new WriteContext(
        gateway,
        context.getParticipants(),
        buffer,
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

  IndexedTableWriter createWriter(TableDescriptor table, IntSupplier statementNumber) {
    List<IndexState> indexes = schema.getSchema().listIndexes(table.tableId());
    maintainedIndexes.recordWrite(table.tableId(), indexes);
    tables.addTable(table);
    return new IndexedTableWriter(
        createWriteContext(statementNumber), table, indexes, maintainedIndexes);
  }

  /** See {@link Transaction#tryDeferUpsert}. */
  boolean tryDeferUpsert(DeferredUpsert upsert) {
    context.requireOpen();
    if (!upserts.canDefer(upsert)) {
      return false;
    }
    long[] keyHashes = RowKeys.hashRows(upsert.table(), upsert.input());
    flushIfBuffered(keyHashes);
    upserts.addUpsert(new WriteBuffer.Upsert(context.getStatementNumber(), keyHashes, upsert));
    return true;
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
    buffer.finishLookups();
  }

  /** See {@link Transaction#bufferWrites}. */
  void bufferWrites() {
    lockWrittenKeys();
    finishWriters();
    if (buffer.isFull()) {
      flushBuffer();
    }
  }

  /** One round of locks is cheaper than one of replication. */
  private void lockWrittenKeys() {
    List<KeyedRead> reads =
        writers.values().stream()
            .map(writer -> writer.findMissingLocks(statementLocks))
            .filter(Objects::nonNull)
            .toList();
    if (!reads.isEmpty()) {
      // The prepares check these keys, so the snapshot need not be confirmed first.
      statementLocks.addReads(reads, lockUntilEnd(context.getStatementNumber(), reads));
    }
  }

  /** See {@link RowLocks#lockRows}. The rows include the writes before {@code statementNumber}. */
  LockedRows lockUntilEnd(int statementNumber, List<KeyedRead> reads) {
    buffer.startLookups();
    MetadataSnapshot metadata = context.getMetadata();
    return context
        .getParticipants()
        .getRowLocks()
        .lockRows(statementNumber, metadata, reads, createTokenFactory(statementNumber));
  }

  /**
   * See {@link Transaction#lockRows}. The current statement may buffer its writes to these keys.
   */
  LockedRows lockRows(List<KeyedRead> reads, @Nullable Supplier<List<KeyedRead>> neededReads) {
    reads.forEach(read -> flushForLookup(read.table(), read.keys()));
    context.advanceOpenSnapshot();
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
    upserts.evaluateUpserts();
    buffer.sendMergedWrites();
  }

  /** Call before the current statement reads rows that it does not name by key. */
  void prepareScan() {
    context.confirmSnapshot();
    flushBuffer();
    context.includeUpsertReads();
  }

  /** Waits until the writes of the statements that have ended are prepared. */
  private void flushBuffer() {
    Long reorderedVersion =
        context.getLockWaits().isReordering() ? context.getMetadata().version() : null;
    upserts.evaluateUpserts();
    buffer.sendWrites();
    if (reorderedVersion != null && context.getMetadata().version() != reorderedVersion) {
      // Statements that run out of order must all read one snapshot.
      throw SqlException.createChangedLockedRow();
    }
  }

  /** See {@link Transaction#flushDeferredUpserts}. */
  void flushDeferredUpserts() {
    if (!buffer.listUpserts().isEmpty()) {
      flush();
    }
  }

  private void flushIfBuffered(long[] keyHashes) {
    if (buffer.containsAnyKey(keyHashes)) {
      flushBuffer();
    }
  }

  /**
   * Call before the current statement reads the rows of {@code table} with {@code keys}, without
   * locks.
   */
  void prepareLookup(TableDescriptor table, Collection<Batch> keys) {
    keys.forEach(batch -> flushForLookup(table, batch));
    context.includeUpsertReads();
  }

  private void flushForLookup(TableDescriptor table, Batch keys) {
    if (!buffer.isEmpty()) {
      flushIfBuffered(RowKeys.hashKeys(table, keys));
      buffer.startLookups();
    }
  }

  /**
   * Returns whether the shards have all writes of the statements before {@code statementNumber}.
   */
  boolean isFlushedBefore(int statementNumber) {
    return buffer.isEmptyBefore(statementNumber);
  }

  /** Includes the indexes that the deferred upserts will change. */
  Set<Long> getChangedTableIds() {
    Set<Long> tableIds = new HashSet<>(tables.getTableIds());
    for (WriteBuffer.Upsert entry : buffer.listUpserts()) {
      schema
          .getSchema()
          .listIndexes(entry.upsert().table().tableId())
          .forEach(index -> tableIds.add(index.descriptor().getIndexId()));
    }
    return tableIds;
  }

  /** Discards the writes from {@code firstStatement} on. */
  void rollBack(int firstStatement) {
    writers.clear();
    statementLocks.clear();
    memory.releaseShare();
    Participants participants = context.findParticipants().orElse(null);
    if (participants != null) {
      participants.stopStatement();
      buffer.discardStatements(firstStatement);
      participants.rollBack(firstStatement, context.getStatementNumber());
      buffer.finishLookups();
    }
    tables.removeStatements(firstStatement);
    maintainedIndexes.retainTables(tables.getTableIds());
    memory.releaseShare();
  }

  void close() {
    writers.clear();
    buffer.close();
    memory.close();
  }
}
