package dev.convoy.cluster.metadata;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that the latest log entries have changed, so that an update takes time in proportion to
 * its size.
 */
final class RecentChanges<K> {
  static final int MAX_KEY_COUNT = 1 << 16;

  /** The index of the last change of each key, ascending. */
  private final LinkedHashMap<K, Long> indexes = new LinkedHashMap<>();

  /** {@link #indexes} has all changes above this index. */
  private long floorIndex;

  void recordChange(K key, long index) {
    indexes.putLast(key, index);
    if (indexes.size() > MAX_KEY_COUNT) {
      floorIndex = Math.max(floorIndex, indexes.pollFirstEntry().getValue());
    }
  }

  /** Forgets all changes, which are those through {@code index}. */
  void discardChanges(long index) {
    indexes.clear();
    floorIndex = index;
  }

  boolean hasAllChangesAfter(long index) {
    return index >= floorIndex;
  }

  List<K> listKeysChangedAfter(long index) {
    return indexes.reversed().entrySet().stream()
        .takeWhile(entry -> entry.getValue() > index)
        .map(Map.Entry::getKey)
        .toList();
  }
}
