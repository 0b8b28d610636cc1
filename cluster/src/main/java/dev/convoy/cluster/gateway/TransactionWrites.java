package dev.convoy.cluster.gateway;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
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

  private final Map<Long, CommitRequest.TableChange> tableChanges = new TreeMap<>();

  private final Set<Long> reservedTableIds = new HashSet<>();
  private volatile @Nullable Long shardMapVersion;

  /** The number of shards that hold each row of a written replicated table, by table id. */
  private final Map<Long, Integer> copyCounts = new ConcurrentHashMap<>();

  /** The written indexes that were dropped. Their rows stay on the shards, and do not count. */
  private final Set<Long> droppedIndexIds = new HashSet<>();

  private boolean usesBackgroundWrites;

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

  void setUsesBackgroundWrites(boolean isEnabled) {
    usesBackgroundWrites = isEnabled;
  }

  void enableSmallSegments() {
    memory.enableRowListBudget();
  }

  /** See {@link IndexedTableWriter#replaceRows}. */
  void replaceRows(TableDescriptor table, Batch keys, @Nullable Batch newRows) {
    if (keys.getRowCount() > 0) {
      awaitReservations(table, keys.getVector(1));
      getWriter(table).replaceRows(keys, newRows);
    }
  }

  private void awaitReservations(TableDescriptor table, @Nullable Vector shardKeys) {
    if (!reservedTableIds.contains(table.tableId())
        && !gateway
            .getReservations()
            .awaitRelease(
                context.getCommittedSchema(),
                table.tableId(),
                shardKeys,
                context.getParticipants())) {
      // The holder waits for this transaction, so each further wait would be a deadlock too.
      reservedTableIds.add(table.tableId());
    }
  }

  /** See {@link Transaction#prepareWrites}. */
  BitSet prepareWrites(TableDescriptor table) {
    IndexedTableWriter writer = writers.get(table.tableId());
    if (writer == null || writers.size() > 1 || !writer.canDiscardShards()) {
      return new BitSet();
    }
    // These writes get a statement number of their own, which a shard can roll back.
    context.advanceStatementNumber();
    BitSet discardedShards = writer.prepareTableRows(usesBackgroundWrites);
    context.advanceStatementNumber();
    return discardedShards;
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
    List<IndexState> indexes = schema.getSchema().listIndexes(table.tableId());
    if (hasChanges(table.tableId())
        || writers.containsKey(table.tableId())
        || !RangeDeleter.isApplicable(table, ordinal, indexes)) {
      return OptionalLong.empty();
    }
    awaitReservations(table, null);
    Runnable beforeWrite =
        () -> {
          checkReads.run();
          // A writer registers the table and its indexes for the commit.
          var _ = getWriter(table);
        };
    List<CommitRequest.TableChange> changes =
        new RangeDeleter(createWriteContext(), minimum, maximum, beforeWrite)
            .deleteRows(table, ordinal, indexes);
    changes.forEach(this::recordChange);
    return OptionalLong.of(changes.isEmpty() ? 0 : changes.getFirst().deletedRowCount());
  }

  /** Returns this transaction's id, for which other writers of the table then wait. */
  TransactionId ignoreReservations(long tableId) {
    reservedTableIds.add(tableId);
    return context.getParticipants().getTransaction();
  }

  void recordChange(CommitRequest.TableChange change) {
    tableChanges.merge(change.tableId(), change, CommitRequest.TableChange::add);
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
    requireUnchangedShardMap();
    shardMapVersion = context.getMetadata().shardMap().version();
    return new WriteContext(
        gateway,
        context.getParticipants(),
        memory,
        lastWriteNumber,
        context::getStatementNumber,
        context.getMetadata(),
        this::spreadKeys,
        encoder);
  }

  private IndexedTableWriter getWriter(TableDescriptor table) {
    context.requireOpen();
    return writers.computeIfAbsent(
        table.tableId(),
        tableId -> {
          List<IndexState> indexes = schema.getSchema().listIndexes(tableId);
          maintainedIndexes.recordWrite(tableId, indexes);
          if (table.distribution() == TableDistribution.REPLICATED) {
            copyCounts.put(tableId, context.getMetadata().shardMap().shardCount());
          }
          context
              .getCommittedSchema()
              .findTable(tableId)
              .ifPresent(committed -> committedTableNames.put(tableId, committed.name()));
          return new IndexedTableWriter(createWriteContext(), table, indexes, maintainedIndexes);
        });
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

  /** Waits until all writes are prepared. */
  void flush() {
    context.requireOpen();
    Participants participants = context.findParticipants().orElse(null);
    if (participants != null) {
      participants.checkFailure();
      boolean hasWriters = !writers.isEmpty();
      writers
          .values()
          .forEach(writer -> writer.finish(usesBackgroundWrites).forEach(this::recordChange));
      writers.clear();
      participants.await(participants.drain());
      if (hasWriters) {
        participants.awaitRollbacks();
      }
      memory.releaseShare();
    }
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

  /** Returns whether a flushed write has changed {@code tableId}. */
  boolean hasChanges(long tableId) {
    return tableChanges.containsKey(tableId);
  }

  /** Returns the flushed writes, in the order of their table ids. */
  List<CommitRequest.TableChange> listChanges() {
    return List.copyOf(tableChanges.values());
  }

  Set<Long> getChangedTableIds() {
    return Set.copyOf(tableChanges.keySet());
  }

  void removeChanges(long tableId) {
    tableChanges.remove(tableId);
    droppedIndexIds.add(tableId);
  }

  /** See {@link CommitVerifier}. Call once no write is in flight or deferred. */
  void verifyWrites() {
    Participants participants = context.getParticipants();
    CommitVerifier.verifyRowCounts(
        Maps.transformValues(tableChanges, this::multiplyByCopyCount),
        Lists.transform(
            participants.listAcceptedChanges(),
            changes -> Maps.filterKeys(changes, tableId -> !droppedIndexIds.contains(tableId))));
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

  /** Discards the writes from {@code firstStatement} on, which leaves {@code earlierChanges}. */
  void rollBack(int firstStatement, List<CommitRequest.TableChange> earlierChanges) {
    writers.clear();
    memory.releaseShare();
    context
        .findParticipants()
        .ifPresent(
            participants -> participants.rollBack(firstStatement, context.getStatementNumber()));
    tableChanges.clear();
    earlierChanges.forEach(this::recordChange);
    maintainedIndexes.retainTables(tableChanges.keySet());
    if (tableChanges.isEmpty()) {
      shardMapVersion = null;
    }
    memory.releaseShare();
  }

  void close() {
    writers.clear();
    memory.close();
  }
}
