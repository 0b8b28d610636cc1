package dev.convoy.storage.write;

import com.google.common.collect.Maps;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.WriteStamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows about a transaction, from its first command until it is aborted or resolved.
 */
public final class TransactionState {
  /**
   * Small writes stay on the heap until they commit. Without a limit, a replay of the log could
   * exhaust it again and again.
   */
  public static final long MAX_HEAP_BYTES = 64 << 20;

  private static final int WRITE_OVERHEAD_BYTES = 128;

  public final Map<Integer, WriteStamp> stampsByWriteNumber = new ConcurrentSkipListMap<>();
  public final List<ShardCommand.Rollback> rollbacks = new ArrayList<>();
  public final Map<Integer, Map<Integer, ShardCommand.PayloadChunk>> chunksByWriteNumber =
      new TreeMap<>();

  /** For each table that has segments of this transaction, a lower bound of their ids. */
  public final Map<Long, Long> firstSegmentIds = new TreeMap<>();

  /** The number of its delete marks in each table that it has written to, by table id. */
  public final Map<Long, Long> markCounts = new TreeMap<>();

  /** The stored columns of each write that has some which its table lacks, by write number. */
  public final Map<Integer, TableDescriptor> widerTables = new TreeMap<>();

  /** By write number. A rollback or a later acceptance removes an entry. */
  public final Map<Integer, RejectedWrite> rejectedWrites = new ConcurrentHashMap<>();

  /**
   * The rejected prepares whose original result may have been an acceptance, by write number. It
   * was if this transaction commits.
   */
  public final NavigableMap<Integer, ShardCommand.Prepare> contestedPrepares =
      new ConcurrentSkipListMap<>();

  /** Whether the original result of a stored write may have been a rejection. */
  public volatile boolean hasUncertainWrite;

  /**
   * The number of its last write to each table, by table id, if that write is uncertain. Its chunks
   * stay, for a retry after a revocation.
   */
  public final Map<Long, Integer> retriableWriteNumbers = new TreeMap<>();

  /** Whether a prepare failed on a corrupt file that no peer can replace. Not in checkpoints. */
  boolean hasCorruptionFailure;

  /** The commit version, or {@link WriteStamp#PENDING}. */
  public volatile long version = WriteStamp.PENDING;

  /** An estimate of the heap that the accepted writes take. */
  public volatile long heapBytes;

  /** The part of {@link #heapBytes} that rows take, by statement number. */
  public final NavigableMap<Integer, Long> rowBytesByStatement = new TreeMap<>();

  // Unlike heapBytes, these decide no command.
  private final AtomicLong chunkBytes = new AtomicLong();
  private final AtomicLong widerSegmentBytes = new AtomicLong();

  public static long estimateHeapBytes(byte[] payload) {
    return WRITE_OVERHEAD_BYTES
        + (payload.length == 0 || PayloadEncoder.isSegment(payload) ? 0 : 2L * payload.length);
  }

  /** Counts an accepted write. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time applies commands.
  void addHeapBytes(int statementNumber, byte[] payload) {
    long byteCount = estimateHeapBytes(payload);
    heapBytes += byteCount;
    if (byteCount > WRITE_OVERHEAD_BYTES) {
      rowBytesByStatement.merge(statementNumber, byteCount - WRITE_OVERHEAD_BYTES, Long::sum);
    }
  }

  public boolean isPending() {
    return version == WriteStamp.PENDING;
  }

  boolean isRolledBack(int statementNumber) {
    return rollbacks.stream()
        .anyMatch(
            rollback ->
                statementNumber >= rollback.firstStatementNumber()
                    && statementNumber <= rollback.lastStatementNumber());
  }

  private boolean isRolledBack(ShardCommand.PayloadChunk chunk) {
    return isRolledBack(chunk.statementNumber());
  }

  /** Aborts the writes of the statements in {@code rollback}, and releases what they hold. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time applies commands.
  void rollBack(ShardCommand.Rollback rollback) {
    rollbacks.add(rollback);

    Map<Integer, Long> released =
        rowBytesByStatement.subMap(
            rollback.firstStatementNumber(), true, rollback.lastStatementNumber(), true);
    long releasedBytes = released.values().stream().mapToLong(Long::longValue).sum();
    heapBytes -= releasedBytes;
    released.clear();
    stampsByWriteNumber.forEach(
        (writeNumber, stamp) -> {
          if (stamp.getStatementNumber() >= rollback.firstStatementNumber()
              && stamp.getStatementNumber() <= rollback.lastStatementNumber()) {
            abortWrite(writeNumber, stamp);
          }
        });
    removeChunks(this::isRolledBack);
    rejectedWrites.values().removeIf(write -> isRolledBack(write.statementNumber()));
    contestedPrepares.values().removeIf(prepare -> isRolledBack(prepare.statementNumber()));
  }

  /** Returns whether another replica may hold other writes of this transaction, or none. */
  public boolean isUncertain() {
    return hasUncertainWrite || !contestedPrepares.isEmpty();
  }

  /** Turns the pending write with {@code stamp} into a rejected one. */
  void revokeWrite(WriteStamp stamp, long tableId) {
    int writeNumber =
        Maps.filterValues(stampsByWriteNumber, stamp::equals).keySet().iterator().next();
    abortWrite(writeNumber, stamp);
    stampsByWriteNumber.remove(writeNumber);
    retriableWriteNumbers.remove(tableId, writeNumber);
    rejectedWrites.put(writeNumber, new RejectedWrite(stamp.getStatementNumber(), tableId, false));
  }

  /**
   * Removes the chunks that no retry needs once {@code prepare} is stored. A gateway sends a write
   * only after the acceptance of its previous one to that table.
   */
  void releaseChunks(ShardCommand.Prepare prepare, boolean isUncertain) {
    Integer previous = retriableWriteNumbers.remove(prepare.table().tableId());
    if (previous != null) {
      removeChunks(chunk -> chunk.writeNumber() == previous);
    }
    if (isUncertain) {
      retriableWriteNumbers.put(prepare.table().tableId(), prepare.writeNumber());
    } else {
      removeChunks(chunk -> chunk.writeNumber() == prepare.writeNumber());
    }
  }

  private void abortWrite(int writeNumber, WriteStamp stamp) {
    stamp.decide(Outcome.ABORTED);
    TableDescriptor columns = widerTables.remove(writeNumber);
    if (columns != null) {
      widerSegmentBytes.addAndGet(-Segment.estimateHeapBytes(columns.columns().size()));
    }
  }

  /** Returns the tables that lack a write if this transaction commits. */
  LongStream streamIncompleteTableIds() {
    return rejectedWrites.values().stream()
        .filter(write -> !write.isStored())
        .mapToLong(RejectedWrite::tableId);
  }

  /** Records an accepted write with {@code columns}, some of which its table lacks. */
  public void addWiderTable(int writeNumber, TableDescriptor columns) {
    widerTables.put(writeNumber, StoredColumns.intern(columns));
    widerSegmentBytes.addAndGet(Segment.estimateHeapBytes(columns.columns().size()));
  }

  /** Returns the heap of the segments that hold writes with added columns, however small. */
  public long getWiderSegmentBytes() {
    return widerSegmentBytes.get();
  }

  public long getChunkBytes() {
    return chunkBytes.get();
  }

  /** Returns the heap of the writes, without their recent rows, delete marks and chunks. */
  public long estimateOverheadBytes() {
    return (long) WRITE_OVERHEAD_BYTES * stampsByWriteNumber.size() + getWiderSegmentBytes();
  }

  /** Removes the chunks of the writes that have a chunk which passes {@code isRemoved}. */
  void removeChunks(Predicate<ShardCommand.PayloadChunk> isRemoved) {
    for (var writes = chunksByWriteNumber.values().iterator(); writes.hasNext(); ) {
      Collection<ShardCommand.PayloadChunk> chunks = writes.next().values();
      if (chunks.stream().anyMatch(isRemoved)) {
        chunks.forEach(chunk -> chunkBytes.addAndGet(-chunk.bytes().length));
        writes.remove();
      }
    }
  }

  public void addChunk(ShardCommand.PayloadChunk chunk) {
    if (isPending()
        && !stampsByWriteNumber.containsKey(chunk.writeNumber())
        && !isRolledBack(chunk)) {
      ShardCommand.PayloadChunk duplicate =
          chunksByWriteNumber
              .computeIfAbsent(chunk.writeNumber(), _ -> new TreeMap<>())
              .put(chunk.chunkIndex(), chunk);
      chunkBytes.addAndGet(duplicate == null ? chunk.bytes().length : 0);
    }
  }

  /** Returns the whole payload of {@code prepare}, or null if a chunk is missing. */
  byte @Nullable [] assemblePayload(ShardCommand.Prepare prepare) {
    if (prepare.chunkCount() == 0) {
      return prepare.payload();
    }
    Collection<ShardCommand.PayloadChunk> chunks =
        chunksByWriteNumber.getOrDefault(prepare.writeNumber(), Map.of()).values();
    if (chunks.size() != prepare.chunkCount()) {
      return null;
    }
    ByteBuffer payload =
        ByteBuffer.wrap(
            new byte
                [chunks.stream().mapToInt(chunk -> chunk.bytes().length).sum()
                    + prepare.payload().length]);
    chunks.forEach(chunk -> payload.put(chunk.bytes()));
    return payload.put(prepare.payload()).array();
  }
}
