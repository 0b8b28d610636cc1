package dev.convoy.distributed.cache;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A map of bounded size in bytes, which evicts the least recently used entries. Thread-safe. */
final class LruMap<K, V> {
  private final long capacityBytes;
  private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  private record Entry<V>(V value, long byteCount) {}

  LruMap(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized @Nullable V find(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  /** {@code byteCount} covers {@code key}, {@code value} and the map's own overhead. */
  synchronized void put(K key, V value, long byteCount) {
    remove(key);
    if (byteCount > capacityBytes) {
      return;
    }
    entries.put(key, new Entry<>(value, byteCount));
    usedBytes += byteCount;
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().byteCount();
    }
  }

  private void remove(K key) {
    Entry<V> removed = entries.remove(key);
    usedBytes -= removed == null ? 0 : removed.byteCount();
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }
}
