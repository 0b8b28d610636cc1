package dev.convoy.storage.scan;

import dev.convoy.storage.segment.Segment;
import dev.convoy.types.HeapShare;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the scans of this process have derived from segments, and share. It evicts by the CLOCK
 * algorithm, because a small query reads hundreds of entries, and an LRU cache would reorder each.
 * Thread-safe.
 */
final class SegmentCache {
  static final SegmentCache PROCESS = new SegmentCache(HeapShare.SEGMENT_CACHE.getBytes());

  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final long capacityBytes;
  private final Map<Key, Slot> slots = new ConcurrentHashMap<>();
  private final SequencedMap<Key, Slot> evictionOrder = new LinkedHashMap<>();
  private long usedBytes;

  interface Entry {
    /** Returns the largest heap size that the entry can reach. */
    long estimateBytes();
  }

  private record Key(long instanceId, Class<?> type, int variant) {}

  private static final class Slot {
    final Entry entry;
    final long byteCount;
    // A race only changes the order of eviction.
    boolean isReferenced;

    Slot(Entry entry) {
      this.entry = entry;
      byteCount = ENTRY_OVERHEAD_BYTES + entry.estimateBytes();
    }
  }

  SegmentCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns the entry of one segment, or null.
   *
   * @param instanceId see {@link Segment#getInstanceId}
   * @param variant tells apart the entries of one segment and type
   */
  <T extends Entry> @Nullable T findEntry(long instanceId, Class<T> type, int variant) {
    Slot slot = slots.get(new Key(instanceId, type, variant));
    if (slot == null) {
      return null;
    }
    if (!slot.isReferenced) {
      slot.isReferenced = true;
    }
    return type.cast(slot.entry);
  }

  synchronized void putEntry(long instanceId, int variant, Entry entry) {
    Key key = new Key(instanceId, entry.getClass(), variant);
    Slot added = new Slot(entry);
    Slot replaced = slots.put(key, added);
    evictionOrder.putLast(key, added);
    usedBytes += added.byteCount - (replaced == null ? 0 : replaced.byteCount);
    // Concurrent readers must not keep this loop running.
    for (int skipCount = evictionOrder.size(); usedBytes > capacityBytes; skipCount--) {
      Map.Entry<Key, Slot> oldest = evictionOrder.pollFirstEntry();
      Slot slot = oldest.getValue();
      if (slot.isReferenced && skipCount > 0) {
        slot.isReferenced = false;
        evictionOrder.putLast(oldest.getKey(), slot);
      } else {
        slots.remove(oldest.getKey());
        usedBytes -= slot.byteCount;
      }
    }
  }
}
