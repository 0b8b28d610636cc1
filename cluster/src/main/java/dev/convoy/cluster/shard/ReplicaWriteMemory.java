package dev.convoy.cluster.shard;

import dev.convoy.runtime.Limits;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Bounds the heap that writes take on a node's replicas. Committed rows are flushed; what cannot be
 * flushed makes a leader refuse writes before it logs them. Thread-safe.
 */
final class ReplicaWriteMemory {
  /** A transaction with less heap on a shard is never refused for its rows. */
  private static final int SMALL_TRANSACTION_BYTES = 64 << 10;

  /** A NULL takes one byte in an entry, and up to this many in a vector that has just grown. */
  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 16;

  private static final int MIN_UNMEASURED_BYTES = 128 << 10;

  private final MemoryPool pool;

  /** The size of the entries since the last measurement. */
  private final AtomicLong unmeasuredBytes = new AtomicLong();

  private List<ReplicaStore> stores = List.of();
  private volatile Usage usage = new Usage(0, 0, 0, 0);

  private record Usage(long writeBytes, long chunkBytes, long segmentBytes, long tableBytes) {}

  ReplicaWriteMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Measures {@code newStores}, and gives each an equal share of the limit for recent rows, and as
   * much for the versions of delete marks.
   */
  synchronized void updateUsage(List<ReplicaStore> newStores) {
    stores = newStores;
    stores.forEach(
        store -> {
          long shareBytes = pool.getRecentRowLimitBytes() / stores.size();
          store.setRecentByteLimit(Math.min(ReplicaStore.MAX_RECENT_BYTES, shareBytes));
          store.setMarkByteLimit(Limits.getLimit("markBytes", 1L, shareBytes));
        });
    measureUsage();
  }

  /** A new leader gets entries before {@link #updateUsage} has listed its store. */
  private synchronized void measureUsageIncluding(ReplicaStore store) {
    if (!stores.contains(store)) {
      stores = ImmutableLists.concatenate(stores, List.of(store));
    }
    measureUsage();
  }

  private synchronized void measureUsage() {
    unmeasuredBytes.set(0);
    Usage previous = usage;
    usage =
        new Usage(
            sumOverStores(ReplicaStore::estimateWriteHeapBytes)
                + sumOverStores(ReplicaStore::estimateWriteOverheadBytes),
            sumOverStores(ReplicaStore::getChunkBytes),
            sumOverStores(ReplicaStore::estimateSegmentHeapBytes),
            sumOverStores(ReplicaStore::estimateTableHeapBytes));
    pool.addReplicaBytes(
        usage.writeBytes() + usage.chunkBytes() - previous.writeBytes() - previous.chunkBytes(),
        usage.segmentBytes() - previous.segmentBytes());
  }

  private long sumOverStores(ToLongFunction<ReplicaStore> measure) {
    return stores.stream().mapToLong(measure).sum();
  }

  /** Raises 53200 if the encoded {@code entry} for {@code store} adds to an exceeded limit. */
  void checkEntry(ReplicaStore store, byte[] entry) {
    long writeLimitBytes = pool.getReplicaWriteLimitBytes();
    long headroomBytes = writeLimitBytes - usage.writeBytes();
    if (unmeasuredBytes.addAndGet(entry.length)
        > Math.max(MIN_UNMEASURED_BYTES, headroomBytes / HEAP_BYTES_PER_ENTRY_BYTE)) {
      measureUsageIncluding(store);
    }
    Usage current = usage;
    // A replica copies the chunks of a write into one array, so one write may have half the limit.
    if (current.writeBytes() <= writeLimitBytes
        && current.chunkBytes() < pool.getChunkLimitBytes() / 2
        && current.tableBytes() <= pool.getTableLimitBytes()) {
      return;
    }
    for (ShardCommand command : RecordCodec.decode(entry, ShardEntry.class).commands()) {
      if (command instanceof ShardCommand.Prepare prepare) {
        checkPrepare(store, prepare, current);
      } else if (command instanceof ShardCommand.PayloadChunk chunk) {
        String remedy = "load with fewer sessions or smaller rows";
        requireWithinLimit(
            "the unfinished large writes", current.chunkBytes(), pool.getChunkLimitBytes(), remedy);
        requireWithinLimit(
            "the rows of one write",
            (chunk.chunkIndex() + 1L) * ShardCommand.MAX_CHUNK_BYTES,
            pool.getChunkLimitBytes() / 2,
            remedy);
      }
    }
  }

  private void checkPrepare(ReplicaStore store, ShardCommand.Prepare prepare, Usage current) {
    if (!store.containsTable(prepare.table().tableId())) {
      requireWithinLimit(
          "the tables and indexes that have rows",
          current.tableBytes(),
          pool.getTableLimitBytes(),
          "drop some, or raise --memory");
    }
    if (store.estimateHeapBytes(prepare.transaction())
            + (long) Long.BYTES * prepare.deletedRowIds().length
        > SMALL_TRANSACTION_BYTES) {
      requireWithinLimit(
          "uncommitted rows and delete marks",
          current.writeBytes(),
          pool.getReplicaWriteLimitBytes(),
          "commit more often, use COPY, or end old transactions");
    }
  }

  private static void requireWithinLimit(
      String subject, long byteCount, long limitBytes, String remedy) {
    if (byteCount > limitBytes) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "%s take %d MB on one node, more than the limit of %d MB: %s"
              .formatted(subject, byteCount >> 20, limitBytes >> 20, remedy));
    }
  }
}
