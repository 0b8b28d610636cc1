package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.HeapShare;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's writes to one table. It buffers them per shard; a full buffer is encoded in the
 * background and queued for its shard. Thread-safe.
 */
final class TableWriter {
  // Larger buffers of an UPDATE lengthen the pauses of the collector, and of the shards that apply
  // them.
  private static final int MAX_DELETED_ROW_COUNT = 1 << 14;

  /** Every core may be encoding a buffer, and then holds its decoded values and their encoding. */
  private static final long MAX_BUFFER_BYTES =
      Math.clamp(
          HeapShare.UNRESERVED.getBytes() / 2 / Runtime.getRuntime().availableProcessors(),
          4 << 20,
          32 << 20);

  /** Smaller buffers are encoded faster than another thread wakes. */
  private static final long MAX_INLINE_BYTES = 32 << 10;

  private final Gateway gateway;
  private final Participants participants;
  private final WriteMemory.Account memory;
  private final AtomicInteger lastWriteNumber;
  private final TableDescriptor table;
  private final IntSupplier statementNumber;
  private final ShardMap shardMap;
  private final Executor encodingExecutor;
  private final List<SqlType> rowTypes;
  // The encoder stores a NULL for each dropped column.
  private final long droppedRowBytes;
  private final ObjIntConsumer<Batch> rowListener;
  private final AtomicReference<CompletableFuture<Void>> encodings =
      new AtomicReference<>(CompletableFuture.allOf());

  /** By shard id; a replicated table uses only 0. */
  private final Map<Integer, Buffer> buffers = new ConcurrentHashMap<>();

  private volatile boolean hasSentRows;
  private volatile boolean isDeleteOptional;
  private volatile boolean hasCopiedRows;

  private final LongAdder insertedRowCount = new LongAdder();
  private final LongAdder deletedRowCount = new LongAdder();

  /**
   * @param table if it is the storage of an index, the inserted rows end with their ids
   * @param rowListener gets the inserted rows of a shard, followed by the ids that they were given
   */
  TableWriter(WriteContext context, TableDescriptor table, ObjIntConsumer<Batch> rowListener) {
    gateway = context.gateway();
    participants = context.participants();
    memory = context.memory();
    lastWriteNumber = context.lastWriteNumber();
    statementNumber = context.statementNumber();
    shardMap = context.getShardMap();
    this.table = table;
    encodingExecutor = context.encoder();
    this.rowListener = rowListener;
    droppedRowBytes =
        table.history() == null
            ? 0
            : (long) Long.BYTES * (table.history().types().size() - table.columns().size());
    rowTypes = new ArrayList<>(table.getColumnTypes());
    if (table.isIndexStorage()) {
      rowTypes.add(SqlType.BIGINT);
    }
  }

  /** Returns the shard of each row of {@code batch}: 0 in a replicated table. */
  int[] computeShardIndexes(Batch batch, int shardKeyIndex) {
    int[] shardIndexes = new int[batch.getRowCount()];
    if (!isReplicated()) {
      long[] hashes = new long[shardIndexes.length];
      VectorHasher.hashVector(batch.getVector(shardKeyIndex), hashes);
      Arrays.setAll(
          shardIndexes, row -> ShardFunction.getShard(hashes[row], shardMap.shardCount()));
    }
    return shardIndexes;
  }

  /**
   * {@code replacedIds} has the id of the deleted row with the same keys, or NULL, for each row.
   */
  void insertRows(Batch rows, int[] shardIndexes, @Nullable Vector replacedIds) {
    routeRows(
        shardIndexes,
        (buffer, indexes, offset, count) ->
            buffer.addRows(rows, indexes, offset, count, replacedIds));
    insertedRowCount.add(rows.getRowCount());
  }

  /**
   * As {@link #deleteRows(Vector, int[])}, for rows on which another transaction may have a lock.
   */
  void deleteAddressedRows(Batch addresses, int[] shardIndexes) {
    long[] keys = RowKeys.hashAddresses(table, addresses);
    routeRows(
        shardIndexes,
        (buffer, indexes, offset, count) -> {
          synchronized (buffer) {
            appendKeys(buffer.deletedKeys, keys, indexes, offset, count);
            buffer.addDeletes(addresses.getVector(0), indexes, offset, count, false);
          }
        });
    deletedRowCount.add(shardIndexes.length);
  }

  void deleteRows(Vector rowIds, int[] shardIndexes) {
    routeRows(
        shardIndexes,
        (buffer, indexes, offset, count) ->
            buffer.addDeletes(rowIds, indexes, offset, count, false));
    deletedRowCount.add(shardIndexes.length);
  }

  void deleteRows(int shardIndex, Vector rowIds) {
    deleteRows(rowIds, repeatShardIndex(shardIndex, rowIds.getRowCount()));
  }

  private static int[] repeatShardIndex(int shardIndex, int rowCount) {
    int[] shardIndexes = new int[rowCount];
    Arrays.fill(shardIndexes, shardIndex);
    return shardIndexes;
  }

  /** Repeats the deletes of index rows on a further shard. Each row is on only one of the two. */
  void repeatDeletes(int shardIndex, Vector rowIds) {
    routeRows(
        repeatShardIndex(shardIndex, rowIds.getRowCount()),
        (buffer, indexes, offset, count) ->
            buffer.addDeletes(rowIds, indexes, offset, count, true));
  }

  /**
   * Declares that the inserted rows end with their ids, and have valid keys. Call before the first.
   */
  void expectCopiedRows() {
    hasCopiedRows = true;
    if (!table.isIndexStorage()) {
      rowTypes.add(SqlType.BIGINT);
    }
  }

  /** Lets the shards skip the deletes, from now on, of rows that they lack. */
  void makeDeletesOptional() {
    isDeleteOptional = true;
  }

  /** Queues the check that no other transaction has deleted these rows. */
  void checkRows(Batch addresses, int[] shardIndexes) {
    long[] keys = RowKeys.hashAddresses(table, addresses);
    routeRows(
        shardIndexes,
        (buffer, indexes, offset, count) -> {
          synchronized (buffer) {
            appendKeys(buffer.checkedKeys, keys, indexes, offset, count);
            buffer.addChecks(addresses.getVector(0), indexes, offset, count);
          }
        });
  }

  /** Queues everything that is buffered. */
  void sendBuffers() {
    buffers.values().forEach(buffer -> buffer.send(false));
  }

  /**
   * Empties the buffers. Returns their writes, one for each shard, if they are all of the
   * statement's and may enter the {@link WriteBuffer}. Otherwise queues them, and returns none.
   */
  List<ShardWrite> takeOrSendWrites() {
    if (hasSentRows
        || isReplicated()
        || insertedRowCount.sum() > WriteBuffer.getMaxStatementRowCount()) {
      sendBuffers();
      return List.of();
    }
    Map<Integer, CompletableFuture<EncodedWrite>> writes = new TreeMap<>();
    buffers.forEach(
        (shardIndex, buffer) -> {
          if (!buffer.isEmpty()) {
            writes.put(shardIndex, buffer.startEncoding(false));
          }
        });
    if (CompletableFuture.allOf(writes.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, cause) -> cause != null)
        .join()) {
      // A duplicate key may have to wait for the prepares on the other shards.
      writes.forEach(
          (shardIndex, write) -> {
            var _ = enqueue(shardIndex, write);
          });
      participants.await(participants.drain());
    }
    return writes.entrySet().stream()
        .map(
            entry ->
                new ShardWrite(
                    shardMap.getGroupId(entry.getKey()), Futures.await(entry.getValue())))
        .toList();
  }

  boolean hasSentRows() {
    return hasSentRows;
  }

  /** Returns a future that is done once the listener has all rows that were queued so far. */
  CompletableFuture<Void> getEncodingFuture() {
    return requireNonNull(encodings.get());
  }

  /** Queues everything that is buffered, and returns the totals. */
  CommitRequest.TableChange finish() {
    sendBuffers();
    return new CommitRequest.TableChange(
        table.tableId(), insertedRowCount.sum(), deletedRowCount.sum());
  }

  private static void appendKeys(
      LongVector target, long[] keys, int[] indexes, int offset, int count) {
    for (int i = offset; i < offset + count; i++) {
      target.appendLong(keys[indexes[i]]);
    }
  }

  private interface RowConsumer {
    void accept(Buffer buffer, int[] indexes, int offset, int count);
  }

  private void routeRows(int[] shardIndexes, RowConsumer consumer) {
    RowPartitioner partitioner = new RowPartitioner(shardMap.shardCount());
    partitioner.partitionRows(shardIndexes, shardIndexes.length);
    for (int shardIndex = 0; shardIndex < shardMap.shardCount(); shardIndex++) {
      int end = partitioner.getOffset(shardIndex) + partitioner.getRowCount(shardIndex);
      for (int offset = partitioner.getOffset(shardIndex);
          offset < end;
          offset += Batch.MAX_ROW_COUNT) {
        consumer.accept(
            buffers.computeIfAbsent(shardIndex, Buffer::new),
            partitioner.getRows(),
            offset,
            Math.min(end - offset, Batch.MAX_ROW_COUNT));
      }
    }
  }

  /** The rows of an index, and copied ones, are locked only by their prepares. */
  private long[] computeLockKeys(Batch insertedRows, long[] addressedKeys) {
    return RowKeys.sortDistinct(
        table.isIndexStorage() || hasCopiedRows || table.primaryKey().isEmpty()
            ? addressedKeys
            : Longs.concat(addressedKeys, RowKeys.hashRows(table, insertedRows)));
  }

  private boolean isReplicated() {
    return table.distribution() == TableDistribution.REPLICATED;
  }

  private CompletableFuture<?> enqueue(int shardIndex, CompletableFuture<EncodedWrite> write) {
    CompletableFuture<EncodedWrite> prepared =
        participants.enqueue(
            shardMap.getGroupId(shardIndex), table, statementNumber.getAsInt(), write);
    if (!isReplicated()) {
      return prepared;
    }
    // Shard 0 goes first and so decides conflicts; writers could otherwise split the other shards.
    return Futures.collectAll(
        IntStream.range(0, shardMap.shardCount())
            .mapToObj(
                other ->
                    other == 0
                        ? prepared
                        : participants.enqueue(
                            shardMap.getGroupId(other),
                            table,
                            statementNumber.getAsInt(),
                            prepared))
            .toList());
  }

  /** The unsent writes to one shard. */
  private final class Buffer {
    private final int shardIndex;
    private PackedRows rows = new PackedRows(rowTypes);
    private final LongVector deletedRowIds = new LongVector(SqlType.BIGINT);
    private final LongVector checkedRowIds = new LongVector(SqlType.BIGINT);

    private final LongVector deletedKeys = new LongVector(SqlType.BIGINT);
    private final LongVector checkedKeys = new LongVector(SqlType.BIGINT);
    private int repeatedDeleteCount;
    private long byteCount;
    private @Nullable LongVector replacedIds;

    Buffer(int shardIndex) {
      this.shardIndex = shardIndex;
    }

    synchronized void addRows(
        Batch batch, int[] indexes, int offset, int count, @Nullable Vector replaced) {
      if (rows.getRowCount() + count > PayloadEncoder.MAX_ROW_COUNT) {
        send(true);
      }
      if (replaced != null) {
        padReplacedIds().appendSelected(replaced, indexes, offset, count);
      }

      rows.appendSelected(batch, indexes, offset, count);
      sendIfFull();
    }

    private LongVector padReplacedIds() {
      if (replacedIds == null) {
        replacedIds = new LongVector(SqlType.BIGINT);
      }
      while (replacedIds.getRowCount() < rows.getRowCount()) {
        replacedIds.appendValue(null);
      }
      return replacedIds;
    }

    /**
     * Skewed keys fill few buffers, which may then be larger. Many indexes make all smaller. Every
     * shard receives a copy of a replicated table's buffer.
     */
    private long getMaxBytes() {
      return memory.getBufferBytes()
          / (isReplicated() ? shardMap.shardCount() : Math.max(1, buffers.size()))
          / (memory.isShareExceeded() ? 16 : 1);
    }

    synchronized void addDeletes(
        Vector rowIds, int[] indexes, int offset, int count, boolean isRepeated) {
      repeatedDeleteCount += isRepeated ? count : 0;
      deletedRowIds.appendSelected(rowIds, indexes, offset, count);
      sendIfFull();
    }

    synchronized void addChecks(Vector rowIds, int[] indexes, int offset, int count) {
      checkedRowIds.appendSelected(rowIds, indexes, offset, count);
      sendIfFull();
    }

    private int countRowIds() {
      return deletedRowIds.getRowCount() + checkedRowIds.getRowCount();
    }

    private void sendIfFull() {
      long newByteCount =
          rows.getRetainedBytes()
              + (long) Long.BYTES
                  * (countRowIds() + (replacedIds == null ? 0 : rows.getRowCount()));
      memory.addBufferedBytes(newByteCount - byteCount);
      byteCount = newByteCount;
      if (byteCount >= getMaxBytes()
          || Math.max(byteCount, rows.getUnpackedBytes()) + droppedRowBytes * rows.getRowCount()
              >= Limits.getLimit("shard buffer bytes", 512, MAX_BUFFER_BYTES)
          || countRowIds() >= MAX_DELETED_ROW_COUNT) {
        send(true);
      }
    }

    private byte[] encodeRows(Batch batch, boolean isFull) {
      if (batch.getRowCount() == 0) {
        return new byte[0];
      }
      if (hasCopiedRows) {
        return PayloadEncoder.encodeCopiedRows(table, batch, isFull);
      }
      if (table.isIndexStorage()) {
        return PayloadEncoder.encodeIndexRows(table, batch, isFull);
      }
      LongVector rowIds = new LongVector(SqlType.BIGINT);
      byte[] payload =
          PayloadEncoder.encodeRows(
              table, batch, gateway.allocateIds(batch.getRowCount()), rowIds, isFull);
      rowListener.accept(
          batch
              .selectColumns(IntStream.range(0, rowTypes.size()).toArray())
              .appendColumns(new Batch(batch.getRowCount(), rowIds)),
          shardIndex);
      return payload;
    }

    private byte[] applyBudget(byte[] payload) {
      RowListBudget budget = memory.getRowListBudget();
      return budget == null
              || payload.length == 0
              || budget.tryReserve(payload, isReplicated() ? shardMap.shardCount() : 1)
          ? payload
          : PayloadEncoder.convertToSegment(StoredColumns.describe(table), payload);
    }

    synchronized boolean isEmpty() {
      return rows.getRowCount() == 0 && countRowIds() == 0;
    }

    /** Queues under this buffer's lock, so that an update's insert cannot overtake its delete. */
    synchronized void send(boolean isFull) {
      if (isEmpty()) {
        return;
      }
      hasSentRows = true;
      AtomicLong heldBytes = new AtomicLong(byteCount);
      memory.addInFlightBytes(byteCount);
      CompletableFuture<EncodedWrite> write =
          startEncoding(isFull)
              .thenApply(
                  encoded -> {
                    // Each shard's request is a copy of the payload, and another is in its
                    // connection.
                    long encodedBytes =
                        encoded.estimateBytes() * (isReplicated() ? 2L * shardMap.shardCount() : 3);
                    memory.addInFlightBytes(encodedBytes - heldBytes.getAndSet(encodedBytes));
                    return encoded;
                  });
      var _ = encodings.updateAndGet(earlier -> CompletableFuture.allOf(earlier, write));
      var _ =
          CompletableFuture.allOf(write, enqueue(shardIndex, write))
              .whenComplete((_, _) -> memory.addInFlightBytes(-heldBytes.get()));
    }

    synchronized CompletableFuture<EncodedWrite> startEncoding(boolean isFull) {
      Executor executor = byteCount <= MAX_INLINE_BYTES ? Runnable::run : encodingExecutor;
      return CompletableFuture.supplyAsync(takeWrite(isFull), executor);
    }

    /** Empties this buffer. The result encodes what it had. */
    private Supplier<EncodedWrite> takeWrite(boolean isFull) {
      PackedRows sentRows = rows;
      LongVector replaced = replacedIds == null ? null : padReplacedIds();
      long[] rowIds = Arrays.copyOf(deletedRowIds.getValues(), deletedRowIds.getRowCount());
      long[] checkedIds =
          checkedRowIds.getRowCount() == 0
              ? new long[0]
              : Arrays.stream(checkedRowIds.getValues(), 0, checkedRowIds.getRowCount())
                  .distinct()
                  .toArray();
      long[] addressedKeys = Arrays.copyOf(deletedKeys.getValues(), deletedKeys.getRowCount());
      long[] keysToCheck = Arrays.copyOf(checkedKeys.getValues(), checkedKeys.getRowCount());
      int writeNumber = lastWriteNumber.incrementAndGet();
      int writingStatement = statementNumber.getAsInt();
      CommitRequest.TableChange change =
          new CommitRequest.TableChange(
              table.tableId(), sentRows.getRowCount(), rowIds.length - repeatedDeleteCount);
      clear();
      return () -> {
        participants.checkFailure();
        Batch batch = sentRows.unpackRows();
        byte[] payload = applyBudget(encodeRows(appendIds(batch, replaced), isFull));
        return new EncodedWrite(
            table,
            writingStatement,
            writeNumber,
            change,
            rowIds,
            payload,
            checkedIds,
            isDeleteOptional,
            computeLockKeys(batch, addressedKeys),
            RowKeys.sortDistinct(keysToCheck),
            null);
      };
    }

    private static Batch appendIds(Batch rows, @Nullable LongVector replacedIds) {
      return replacedIds == null ? rows : PayloadEncoder.appendColumns(rows, replacedIds);
    }

    private void clear() {
      memory.addBufferedBytes(-byteCount);
      rows = new PackedRows(rowTypes);
      replacedIds = null;
      deletedRowIds.clear();
      repeatedDeleteCount = 0;
      checkedRowIds.clear();
      deletedKeys.clear();
      checkedKeys.clear();
      byteCount = 0;
    }
  }
}
