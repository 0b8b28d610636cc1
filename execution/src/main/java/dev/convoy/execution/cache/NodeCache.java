package dev.convoy.execution.cache;

import dev.convoy.types.vector.VectorHasher;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The rows and the digests that one node has cached. Thread-safe. */
public final class NodeCache {
  private static final int MIN_ENTRY_COUNT = 16;
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  // The digests, the verdicts and the directory each get one part in this many.
  private static final int BOOKKEEPING_DIVISOR = 16;
  // Compaction may enlarge the segments, so a verdict on an aggregation expires.
  private static final long VERDICT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final long capacityBytes;
  private final LruMap<Object, RecordedRows> rows;
  private final LruMap<AggregateFingerprint, Long> verdictNanos;
  private final LruMap<ScanDigester.SegmentKey, ScanDigester.SegmentDigest> segmentDigests;
  private final int[] requestedHashes = new int[1 << 14];

  public NodeCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    rows = new LruMap<>(capacityBytes - 3 * getBookkeepingBytes());
    verdictNanos = new LruMap<>(getBookkeepingBytes());
    segmentDigests = new LruMap<>(getBookkeepingBytes());
  }

  /** Returns the size of the cached rows. */
  public long getUsedBytes() {
    return rows.getUsedBytes();
  }

  long getBookkeepingBytes() {
    return capacityBytes / BOOKKEEPING_DIVISOR;
  }

  long getMaxEntryBytes() {
    return capacityBytes / MIN_ENTRY_COUNT;
  }

  LruMap<ScanDigester.SegmentKey, ScanDigester.SegmentDigest> getSegmentDigests() {
    return segmentDigests;
  }

  @Nullable RecordedRows findRows(Object key) {
    return rows.find(key);
  }

  /** {@code keyBytes} is the size of the variable part of {@code key}. */
  void putRows(Object key, long keyBytes, RecordedRows recorded) {
    rows.put(key, recorded, ENTRY_OVERHEAD_BYTES + keyBytes + recorded.getByteCount());
  }

  void removeRows(Object key) {
    rows.remove(key);
  }

  /**
   * Records a request for {@code key}, and returns whether it is cached or was probably requested
   * before.
   */
  boolean recordRequest(Object key) {
    int hash = key.hashCode();
    int slot = (int) VectorHasher.hashLong(hash) & (requestedHashes.length - 1);
    // A lost update only changes when an entry is built.
    boolean isRepeated = requestedHashes[slot] == hash || rows.find(key) != null;
    requestedHashes[slot] = hash;
    return isRepeated;
  }

  /**
   * Records that the aggregation with {@code fingerprint} has too many groups to cache them per
   * segment.
   */
  void markManyGroups(AggregateFingerprint fingerprint) {
    verdictNanos.put(fingerprint, System.nanoTime(), 2 * ENTRY_OVERHEAD_BYTES);
  }

  boolean hasManyGroups(AggregateFingerprint fingerprint) {
    Long nanos = verdictNanos.find(fingerprint);
    return nanos != null && System.nanoTime() - nanos < VERDICT_NANOS;
  }
}
