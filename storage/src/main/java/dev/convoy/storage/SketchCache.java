package dev.convoy.storage;

import dev.convoy.storage.segment.DistinctSketch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The merged distinct-count sketches of a table's large segments, so that a summary reads only new
 * ones. Thread-safe.
 */
final class SketchCache {
  // Smaller segments are likely to be merged, which would invalidate the cache.
  private static final int MIN_CACHED_ROW_COUNT = 1 << 16;

  private final Set<Long> segmentIds = new HashSet<>();
  private List<DistinctSketch> cached = List.of();

  /**
   * Returns a new sketch for each of the {@code columnCount} columns of the pinned {@code
   * segments}.
   */
  synchronized List<DistinctSketch> mergeSketches(List<StoredSegment> segments, int columnCount) {
    if (cached.isEmpty()
        || segments.stream().filter(stored -> segmentIds.contains(stored.id())).count()
            < segmentIds.size()) {
      segmentIds.clear();
      cached = createSketches(columnCount);
    }
    List<DistinctSketch> merged = createSketches(columnCount);
    for (StoredSegment stored : segments) {
      boolean isCached = stored.segment().getRowCount() >= MIN_CACHED_ROW_COUNT;
      if (!isCached || segmentIds.add(stored.id())) {
        for (int ordinal = 0; ordinal < columnCount; ordinal++) {
          (isCached ? cached : merged)
              .get(ordinal)
              .addSketch(stored.segment().readDistinctSketch(ordinal));
        }
      }
    }
    for (int ordinal = 0; ordinal < columnCount; ordinal++) {
      merged.get(ordinal).addSketch(cached.get(ordinal).toByteArray());
    }
    return merged;
  }

  private static List<DistinctSketch> createSketches(int count) {
    return Stream.generate(DistinctSketch::new).limit(count).toList();
  }
}
