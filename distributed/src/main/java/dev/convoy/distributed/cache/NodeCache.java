package dev.convoy.distributed.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The rows and the digests that one node has cached. Thread-safe. */
public final class NodeCache {
  private static final int MIN_ENTRY_COUNT = 16;
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  // The digests, the reductions and the directory each get one part in this many.
  private static final int BOOKKEEPING_DIVISOR = 16;
  // The data or the filter may change, so a measured reduction expires.
  private static final long REDUCTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final long capacityBytes;
  private final Cache<Object, Entry> rows;
  private final Cache<ReductionKey, Reduction> reductions;
  private final Cache<ScanDigester.SegmentKey, ScanDigester.SegmentDigest> segmentDigests;
  private final int[] requestedHashes = new int[1 << 14];
  private final LongAdder aggregateHitCount = new LongAdder();
  private final LongAdder aggregateCorrectionCount = new LongAdder();

  /** {@code version} identifies the rows that partial aggregates were computed from. */
  record Entry(List<SplittableScan.PartKey> version, RecordedRows rows, long byteCount) {}

  /** Row counts within a factor of four share a key. */
  private record ReductionKey(AggregateFingerprint fingerprint, int sizeClass) {
    static ReductionKey of(AggregateFingerprint fingerprint, long rowCount) {
      return new ReductionKey(fingerprint, Long.numberOfLeadingZeros(rowCount) / 2);
    }
  }

  private record Reduction(long rowsPerGroup, long nanos) {}

  public NodeCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    rows = createBoundedCache(capacityBytes - 3 * getBookkeepingBytes(), Entry::byteCount);
    reductions = createBoundedCache(getBookkeepingBytes(), _ -> 2L * ENTRY_OVERHEAD_BYTES);
    segmentDigests =
        createBoundedCache(getBookkeepingBytes(), ScanDigester.SegmentDigest::estimateBytes);
  }

  /**
   * Returns an LRU cache. {@code entryBytes} covers the key, the value and the cache's overhead.
   */
  static <K, V> Cache<K, V> createBoundedCache(long capacityBytes, ToLongFunction<V> entryBytes) {
    // Several segments would divide the capacity, and each would evict large entries too early.
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(capacityBytes)
        .<K, V>weigher((_, value) -> Ints.saturatedCast(entryBytes.applyAsLong(value)))
        .build();
  }

  /** Returns the cache's metrics, by Prometheus name. */
  public Map<String, Long> getMetrics() {
    return Map.of(
        "convoy_cache_bytes",
        rows.asMap().values().stream().mapToLong(Entry::byteCount).sum(),
        "convoy_cached_aggregates_total",
        aggregateHitCount.sum(),
        "convoy_corrected_aggregates_total",
        aggregateCorrectionCount.sum());
  }

  void countAggregateHit() {
    aggregateHitCount.increment();
  }

  void countAggregateCorrection() {
    aggregateCorrectionCount.increment();
  }

  long getBookkeepingBytes() {
    return capacityBytes / BOOKKEEPING_DIVISOR;
  }

  long getMaxEntryBytes() {
    // The weight of an entry is an int.
    return Math.min(capacityBytes / MIN_ENTRY_COUNT, Integer.MAX_VALUE);
  }

  Cache<ScanDigester.SegmentKey, ScanDigester.SegmentDigest> getSegmentDigests() {
    return segmentDigests;
  }

  @Nullable Entry findEntry(Object key) {
    return rows.getIfPresent(key);
  }

  /** Replaces any other version. */
  void putEntry(Object key, List<SplittableScan.PartKey> version, RecordedRows recorded) {
    long keyBytes = version.stream().mapToLong(SplittableScan.PartKey::estimateBytes).sum();
    rows.put(
        key,
        new Entry(version, recorded, ENTRY_OVERHEAD_BYTES + keyBytes + recorded.getByteCount()));
  }

  @Nullable RecordedRows findPartition(PartitionDirective.PartitionKey key) {
    Entry entry = findEntry(key);
    return entry == null ? null : entry.rows();
  }

  void putPartition(PartitionDirective.PartitionKey key, RecordedRows partition) {
    putEntry(key, List.of(), partition);
  }

  /**
   * Records a request for the entry with {@code hash}, and returns whether it was probably
   * requested before.
   */
  boolean recordRequest(int hash) {
    int slot = (int) VectorHasher.hashLong(hash) & (requestedHashes.length - 1);
    // A lost update only changes when an entry is built.
    boolean isRepeated = requestedHashes[slot] == hash;
    requestedHashes[slot] = hash;
    return isRepeated;
  }

  /** Records how much an aggregation reduced {@code rowCount} stored rows. */
  void recordRowsPerGroup(AggregateFingerprint fingerprint, long rowCount, long rowsPerGroup) {
    reductions.put(
        ReductionKey.of(fingerprint, rowCount), new Reduction(rowsPerGroup, System.nanoTime()));
  }

  /**
   * Returns what was recently recorded for a similar {@code rowCount}, or else the largest long.
   */
  long getRowsPerGroup(AggregateFingerprint fingerprint, long rowCount) {
    Reduction reduction = reductions.getIfPresent(ReductionKey.of(fingerprint, rowCount));
    return reduction == null || System.nanoTime() - reduction.nanos() > REDUCTION_NANOS
        ? Long.MAX_VALUE
        : reduction.rowsPerGroup();
  }
}
