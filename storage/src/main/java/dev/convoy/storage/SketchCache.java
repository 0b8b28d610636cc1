package dev.convoy.storage;

import dev.convoy.storage.segment.DistinctSketch;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The merged distinct-count sketches of a table, so that a summary of a large table reads only new
 * segments. Thread-safe.
 */
final class SketchCache {
  // Up to this many segments, the sketches are merged anew, which forgets the values of removed
  // rows.
  private static final int MAX_REBUILT_SEGMENT_COUNT = 256;

  private Set<Long> segmentIds = Set.of();
  private List<DistinctSketch> cached = List.of();

  /**
   * Returns a new sketch for each of the {@code columnCount} columns of the pinned {@code
   * segments}.
   */
  synchronized List<DistinctSketch> mergeSketches(List<StoredSegment> segments, int columnCount) {
    if (cached.isEmpty() || segments.size() <= MAX_REBUILT_SEGMENT_COUNT) {
      segmentIds = Set.of();
      cached = Stream.generate(DistinctSketch::new).limit(columnCount).toList();
    }
    for (StoredSegment stored : segments) {
      for (int ordinal = 0; ordinal < columnCount && !segmentIds.contains(stored.id()); ordinal++) {
        cached.get(ordinal).addSketch(stored.segment().readDistinctSketch(ordinal));
      }
    }
    segmentIds = segments.stream().map(StoredSegment::id).collect(Collectors.toSet());
    return cached.stream()
        .map(
            sketch -> {
              DistinctSketch copy = new DistinctSketch();
              copy.addSketch(sketch.toByteArray());
              return copy;
            })
        .toList();
  }
}
