package dev.convoy.execution.cache;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.VectorHasher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's cached batches, evicted in least-recently-used order. Thread-safe. */
public final class AggregateCache {
  private static final int MIN_ENTRY_COUNT = 16;
  private static final int ENTRY_OVERHEAD_BYTES = 1024;
  // Compaction may enlarge the segments, so a verdict on an aggregation expires.
  private static final long VERDICT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final long capacityBytes;
  private final LinkedHashMap<Object, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final int[] requestedHashes = new int[1 << 14];
  private long usedBytes;

  private record Entry(List<Batch> batches, long byteCount, long creationNanos) {}

  public AggregateCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getMaxEntryBytes() {
    return capacityBytes / MIN_ENTRY_COUNT;
  }

  synchronized @Nullable List<Batch> findBatches(Object key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.batches();
  }

  /**
   * Stores {@code batches}, which never change again. {@code byteCount} includes the variable part
   * of {@code key}.
   */
  synchronized void putBatches(Object key, List<Batch> batches, long byteCount) {
    Entry replaced =
        entries.put(key, new Entry(batches, byteCount + ENTRY_OVERHEAD_BYTES, System.nanoTime()));
    usedBytes += byteCount + ENTRY_OVERHEAD_BYTES - (replaced == null ? 0 : replaced.byteCount());
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().byteCount();
    }
  }

  /**
   * Records a request for {@code key}, and returns whether it is cached or was probably requested
   * before.
   */
  synchronized boolean recordRequest(Object key) {
    int hash = key.hashCode();
    int slot = (int) VectorHasher.hashLong(hash) & (requestedHashes.length - 1);
    boolean isRepeated = requestedHashes[slot] == hash || entries.containsKey(key);
    requestedHashes[slot] = hash;
    return isRepeated;
  }

  /**
   * Records that the aggregation with {@code fingerprint} has too many groups to cache them per
   * segment.
   */
  void markManyGroups(AggregateFingerprint fingerprint) {
    putBatches(fingerprint, List.of(), 0);
  }

  synchronized boolean hasManyGroups(AggregateFingerprint fingerprint) {
    Entry entry = entries.get(fingerprint);
    return entry != null && System.nanoTime() - entry.creationNanos() < VERDICT_NANOS;
  }
}
