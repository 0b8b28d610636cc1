package dev.convoy.storage;

import dev.convoy.storage.segment.DistinctSketch;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The merged distinct-count sketches of a table. Checkpoints store them, so a summary of a large
 * table reads only new segments, also after a restart or a change of leader. Thread-safe.
 */
final class SketchCache {
  /**
   * Up to this many segments, the sketches are merged anew, which forgets the values of removed
   * rows.
   */
  static final int MAX_REBUILT_SEGMENT_COUNT = 256;

  private static final ManifestEntry.Sketches NONE = new ManifestEntry.Sketches(0, List.of());

  private ManifestEntry.Sketches cached = NONE;

  synchronized void restoreSketches(ManifestEntry.Sketches stored) {
    cached = stored;
  }

  /**
   * Returns a sketch for at least the first {@code columnCount} columns of the pinned {@code
   * segments}.
   */
  synchronized ManifestEntry.Sketches mergeSketches(SegmentIndex segments, int columnCount) {
    boolean isRebuilt = segments.getTotals().segmentCount() <= MAX_REBUILT_SEGMENT_COUNT;
    ManifestEntry.Sketches base = isRebuilt ? NONE : cached;
    List<DistinctSketch> sketches =
        Stream.generate(DistinctSketch::new)
            .limit(Math.max(columnCount, base.sketches().size()))
            .toList();
    for (int ordinal = 0; ordinal < base.sketches().size(); ordinal++) {
      sketches.get(ordinal).addSketch(base.sketches().get(ordinal));
    }
    for (StoredSegment stored :
        segments.findByIds(ValueSet.ofRange(base.nextSegmentId(), Long.MAX_VALUE))) {
      for (int ordinal = 0;
          ordinal < Math.min(columnCount, stored.segment().getColumnCount());
          ordinal++) {
        sketches.get(ordinal).addSketch(stored.segment().readDistinctSketch(ordinal));
      }
    }
    ManifestEntry.Sketches merged =
        new ManifestEntry.Sketches(
            Math.max(base.nextSegmentId(), segments.getTotals().maximumId() + 1),
            sketches.stream().map(DistinctSketch::toByteArray).toList());
    cached = isRebuilt ? NONE : merged;
    return merged;
  }

  /**
   * As {@link #mergeSketches}, but an unreadable segment, which reports itself, fails no
   * checkpoint.
   */
  synchronized ManifestEntry.Sketches mergeReadableSketches(
      SegmentIndex segments, int columnCount) {
    try {
      return mergeSketches(segments, columnCount);
    } catch (SqlException e) {
      return cached;
    }
  }
}
