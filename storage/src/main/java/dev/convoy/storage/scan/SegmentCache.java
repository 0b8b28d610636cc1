package dev.convoy.storage.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.HeapShare;
import org.jspecify.annotations.Nullable;

/**
 * What the scans of this process have derived from segments, and share. It evicts the least
 * recently used entries. Thread-safe.
 */
final class SegmentCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final Cache<Key, Entry> ENTRIES =
      CacheBuilder.newBuilder()
          .maximumWeight(HeapShare.SEGMENT_CACHE.getBytes())
          .<Key, Entry>weigher(
              (_, entry) -> Ints.saturatedCast(ENTRY_OVERHEAD_BYTES + entry.estimateBytes()))
          .build();

  interface Entry {
    /** Returns the largest heap size that the entry can reach. */
    long estimateBytes();
  }

  private record Key(long instanceId, Class<?> type, int variant) {}

  private SegmentCache() {}

  /** {@code variant} tells apart the entries of one segment and type. */
  static <T extends Entry> @Nullable T findEntry(Segment segment, Class<T> type, int variant) {
    return type.cast(ENTRIES.getIfPresent(new Key(segment.getInstanceId(), type, variant)));
  }

  static void putEntry(Segment segment, int variant, Entry entry) {
    ENTRIES.put(new Key(segment.getInstanceId(), entry.getClass(), variant), entry);
  }
}
