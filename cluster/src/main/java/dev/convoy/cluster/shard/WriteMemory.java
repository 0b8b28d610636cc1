package dev.convoy.cluster.shard;

import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.util.List;

/**
 * Bounds the heap that the recent rows and delete marks of a node's replicas take. Committed rows
 * are flushed; what cannot be flushed makes large transactions fail. Thread-safe.
 */
final class WriteMemory {
  /** A transaction with less heap on a shard is never refused. */
  private static final int SMALL_TRANSACTION_BYTES = 64 << 10;

  private final MemoryPool pool;
  private volatile long usedBytes;
  private long segmentBytes;

  WriteMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** Measures {@code stores}, and gives each an equal share of the limit for recent rows. */
  synchronized void updateUsage(List<ReplicaStore> stores) {
    stores.forEach(
        store ->
            store.setRecentByteLimit(
                Math.min(
                    ReplicaStore.MAX_RECENT_BYTES, pool.getRecentRowLimitBytes() / stores.size())));
    long newUsedBytes = stores.stream().mapToLong(ReplicaStore::estimateWriteHeapBytes).sum();
    long newSegmentBytes = stores.stream().mapToLong(ReplicaStore::estimateSegmentHeapBytes).sum();
    pool.addReplicaBytes(newUsedBytes - usedBytes, newSegmentBytes - segmentBytes);
    usedBytes = newUsedBytes;
    segmentBytes = newSegmentBytes;
  }

  /**
   * Raises 53200 if the limit is exceeded, and the encoded {@code entry} adds to a large
   * transaction.
   */
  void checkEntry(ReplicaStore store, byte[] entry) {
    long limitBytes = pool.getReplicaWriteLimitBytes();
    if (usedBytes <= limitBytes) {
      return;
    }
    for (ShardCommand command : RecordCodec.decode(entry, ShardEntry.class).commands()) {
      if (command instanceof ShardCommand.Prepare prepare
          && store.estimateHeapBytes(prepare.transaction())
                  + (long) Long.BYTES * prepare.deletedRowIds().length
              > SMALL_TRANSACTION_BYTES) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "uncommitted rows and delete marks take "
                + (usedBytes >> 20)
                + " MB on one node, more than the limit of "
                + (limitBytes >> 20)
                + " MB: commit more often, use COPY, or end old transactions");
      }
    }
  }
}
