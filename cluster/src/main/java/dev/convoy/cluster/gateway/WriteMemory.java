package dev.convoy.cluster.gateway;

import dev.convoy.runtime.Limits;
import dev.convoy.runtime.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's memory for unsent rows among its large writes. Each may buffer five eighths of
 * its share, and have the rest being encoded or prepared.
 */
final class WriteMemory {
  /** What a transaction may use without counting as a large write. */
  static final long SMALL_WRITE_BYTES = 256 << 10;

  /**
   * The entries that a node is sending, logging and replicating, whichever write they belong to.
   */
  private static final long REPLICATION_BYTES = 48 << 20;

  /** Ordinary schema changes succeed however full the pool is. */
  private static final long FREE_SCHEMA_CHANGE_BYTES = 64 << 10;

  private final MemoryPool pool;
  private final AtomicInteger largeWriteCount = new AtomicInteger();

  WriteMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** The memory of one transaction. */
  final class Account {
    private final AtomicLong bufferedBytes = new AtomicLong();
    private volatile @Nullable RowListBudget rowListBudget;
    private long inFlightBytes;
    private long schemaChangeBytes;
    private boolean isLarge;
    private boolean isClosed;
    private CompletableFuture<Void> capacity = CompletableFuture.allOf();

    synchronized void enableRowListBudget() {
      if (rowListBudget == null) {
        rowListBudget = new RowListBudget(pool.getReplicaWriteLimitBytes());
      }
    }

    @Nullable RowListBudget getRowListBudget() {
      return rowListBudget;
    }

    long getBufferBytes() {
      return Limits.getLimit("streaming buffer bytes", 2048, getShareBytes() / 8 * 5);
    }

    /** Returns whether the buffers of a table and its indexes together exceed the whole share. */
    boolean isShareExceeded() {
      return bufferedBytes.get() > getShareBytes();
    }

    private long getShareBytes() {
      long limitBytes = pool.getBufferLimitBytes();
      long sharedBytes = limitBytes - Math.min(REPLICATION_BYTES, limitBytes / 2);
      return Math.max(2 * SMALL_WRITE_BYTES, sharedBytes / Math.max(1, largeWriteCount.get()));
    }

    synchronized void addBufferedBytes(long byteCount) {
      if (isClosed) {
        return;
      }
      pool.addBufferBytes(byteCount);
      if (bufferedBytes.addAndGet(byteCount) > SMALL_WRITE_BYTES) {
        setLarge(true);
      }
    }

    void addInFlightBytes(long byteCount) {
      pool.addBufferBytes(byteCount);
      CompletableFuture<Void> unblocked;
      synchronized (this) {
        inFlightBytes += byteCount;
        if (inFlightBytes > getShareBytes() - getBufferBytes()) {
          capacity = capacity.isDone() ? new CompletableFuture<>() : capacity;
          return;
        }
        unblocked = capacity;
      }
      unblocked.complete(null);
    }

    /** Returns a future that is done while the bytes in flight are within the share. */
    synchronized CompletableFuture<Void> getCapacity() {
      return capacity;
    }

    /** Reserves the heap of the transaction's schema changes, or raises 53200. */
    synchronized void resizeSchemaChanges(long byteCount) {
      long reservedBytes = isClosed || byteCount <= FREE_SCHEMA_CHANGE_BYTES ? 0 : byteCount;
      if (reservedBytes != schemaChangeBytes) {
        pool.resizeSchemaChanges(schemaChangeBytes, reservedBytes);
        schemaChangeBytes = reservedBytes;
      }
    }

    /** Call when the buffers are empty. */
    synchronized void releaseShare() {
      pool.addBufferBytes(-bufferedBytes.getAndSet(0));
      setLarge(false);
    }

    /**
     * The encoders of a failed transaction may still buffer index rows, which then do not count.
     */
    synchronized void close() {
      releaseShare();
      resizeSchemaChanges(0);
      isClosed = true;
    }

    private synchronized void setLarge(boolean isLargeNow) {
      if (isLarge != isLargeNow) {
        isLarge = isLargeNow;
        largeWriteCount.addAndGet(isLargeNow ? 1 : -1);
      }
    }
  }

  Account openAccount() {
    return new Account();
  }
}
