package dev.convoy.runtime;

import dev.convoy.types.HeapShare;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides {@link HeapShare#POOL} among queries, write buffers and replicas. The limit of each is
 * what the others leave, between a minimum that is set aside for it and a maximum. All percentages
 * are of the heap. Thread-safe.
 */
public final class MemoryPool {
  private static final int MAX_SPILLABLE_PERCENTAGE = 40;
  // Write buffers, recent rows and delete marks together. Queries keep the rest of the pool.
  private static final int MAX_WRITE_PERCENTAGE = 30;
  private static final int MIN_BUFFER_PERCENTAGE = 1;
  private static final int MAX_BUFFER_PERCENTAGE = 25;
  private static final int RETENTION_PERCENTAGE = 12;
  private static final int RECENT_ROW_PERCENTAGE = 3;
  private static final int MIN_REPLICA_WRITE_PERCENTAGE = 4;
  private static final int MAX_REPLICA_WRITE_PERCENTAGE = 25;
  // Segments cannot be refused, and must not leave queries without memory.
  private static final int MAX_SEGMENT_PERCENTAGE = 15;
  private static final int MAX_ROW_LOCK_PERCENTAGE = 15;
  // A write cannot wait for this memory, so it is refused only when the heap is about to run out.
  private static final int MAX_CHUNK_PERCENTAGE = 50;
  // Idle transactions hold this memory, so it must leave queries most of theirs.
  private static final int MAX_SCHEMA_CHANGE_PERCENTAGE = 20;

  private final long heapBytes;
  private final Budget queries;
  private final Budget schemaChanges;
  private final AtomicLong bufferBytes = new AtomicLong();
  private final AtomicLong replicaWriteBytes = new AtomicLong();
  private final AtomicLong segmentBytes = new AtomicLong();

  public MemoryPool(long heapBytes) {
    this.heapBytes = heapBytes;
    queries = new Budget(toBytes(MAX_SPILLABLE_PERCENTAGE));
    schemaChanges = new Budget(toBytes(MAX_SCHEMA_CHANGE_PERCENTAGE));
  }

  /** Returns the pool of a heap on which operators spill past {@code spillableBytes}. */
  static MemoryPool createForSpillLimit(long spillableBytes) {
    return new MemoryPool(spillableBytes * 100 / MAX_SPILLABLE_PERCENTAGE);
  }

  /** Returns the limit on the rows that transactions have not yet sent to their shards. */
  public long getBufferLimitBytes() {
    long writeBytes = Math.min(toBytes(MAX_WRITE_PERCENTAGE), getSharedBytes() - queries.getUsed());
    return Math.clamp(
        writeBytes - getChargedReplicaWriteBytes(),
        toBytes(MIN_BUFFER_PERCENTAGE),
        toBytes(MAX_BUFFER_PERCENTAGE));
  }

  public boolean isBufferLimitExceeded() {
    return bufferBytes.get() > getBufferLimitBytes();
  }

  /** {@code byteCount} may be negative. */
  public void addBufferBytes(long byteCount) {
    bufferBytes.addAndGet(byteCount);
  }

  /**
   * Changes what one open transaction holds for its schema changes, which counts as query memory.
   * Raises 53200 and changes nothing if there is no room. Shrinking cannot fail.
   */
  public void resizeSchemaChanges(long oldByteCount, long newByteCount) {
    long addedBytes = newByteCount - oldByteCount;
    // A single transaction has limits of its own.
    if (schemaChanges.tryAdd(addedBytes, Math.max(newByteCount, schemaChanges.getLimit()))) {
      if (queries.tryAdd(addedBytes, getQueryLimitBytes())) {
        return;
      }
      schemaChanges.release(addedBytes);
    }
    throw new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the schema changes of the transaction need %d bytes, those of all open transactions hold %d of at most %d, and queries hold %d; commit more often"
            .formatted(
                newByteCount,
                schemaChanges.getUsed(),
                schemaChanges.getLimit(),
                queries.getUsed() - schemaChanges.getUsed()));
  }

  /** Returns the size past which the committed recent rows of all replicas are flushed. */
  public long getRecentRowLimitBytes() {
    return toBytes(RECENT_ROW_PERCENTAGE);
  }

  /** Returns the heap that replicas may keep for old snapshots before the oldest is ended. */
  public long getRetentionLimitBytes() {
    return toBytes(RETENTION_PERCENTAGE);
  }

  /** Returns the limit on recent rows and delete marks. Write buffers shrink in their favor. */
  public long getReplicaWriteLimitBytes() {
    return Math.clamp(
        getSharedBytes() - queries.getUsed() - toBytes(MIN_BUFFER_PERCENTAGE),
        toBytes(MIN_REPLICA_WRITE_PERCENTAGE),
        toBytes(MAX_REPLICA_WRITE_PERCENTAGE));
  }

  /** Returns the limit on the heap that replicas take for their tables, apart from the rows. */
  public long getTableLimitBytes() {
    return toBytes(MAX_SEGMENT_PERCENTAGE);
  }

  /** Returns the limit on the row locks of the shards that this node leads. */
  public long getRowLockLimitBytes() {
    return toBytes(MAX_ROW_LOCK_PERCENTAGE);
  }

  /** Returns the limit on the parts of large writes that replicas hold until the rest arrives. */
  public long getChunkLimitBytes() {
    return toBytes(MAX_CHUNK_PERCENTAGE);
  }

  /**
   * Adds to the heap of recent rows and delete marks, and to that of the segments' descriptions.
   */
  public void addReplicaBytes(long writeByteCount, long segmentByteCount) {
    replicaWriteBytes.addAndGet(writeByteCount);
    segmentBytes.addAndGet(segmentByteCount);
  }

  long getShareBytes(HeapShare share) {
    return share.getBytes(heapBytes);
  }

  /** Returns what queries have reserved. Its limit is that of spilling on a node without writes. */
  Budget getQueries() {
    return queries;
  }

  /** Returns the total of query memory past which a large query fails. */
  long getQueryLimitBytes() {
    long writeBytes =
        Math.max(bufferBytes.get(), toBytes(MIN_BUFFER_PERCENTAGE)) + getChargedReplicaWriteBytes();
    return getSharedBytes() - Math.min(writeBytes, toBytes(MAX_WRITE_PERCENTAGE));
  }

  /** Returns the total of query memory past which operators spill. */
  long getSpillLimitBytes() {
    return Math.min(queries.getLimit(), getQueryLimitBytes() / 5 * 4);
  }

  private long getSharedBytes() {
    return getShareBytes(HeapShare.POOL)
        - Math.min(segmentBytes.get(), toBytes(MAX_SEGMENT_PERCENTAGE));
  }

  private long getChargedReplicaWriteBytes() {
    return Math.max(replicaWriteBytes.get(), toBytes(MIN_REPLICA_WRITE_PERCENTAGE));
  }

  private long toBytes(int percentage) {
    return heapBytes * percentage / 100;
  }
}
