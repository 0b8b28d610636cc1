package dev.convoy.storage.table;

import dev.convoy.storage.segment.DistinctSketch;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The merged distinct-count sketches of a table. Checkpoints store them, so a summary of a large
 * table reads only new segments, also after a restart or a change of leader. Thread-safe.
 */
public final class SketchCache {
  /**
   * Up to this many segments, the sketches are merged anew, which forgets the values of removed
   * rows.
   */
  public static final int MAX_REBUILT_SEGMENT_COUNT = 256;

  private static final Merged NONE = new Merged(0, List.of());

  private Merged cached = NONE;

  /** One sketch per stored column, of the segments before {@code nextSegmentId}. */
  public record Merged(long nextSegmentId, List<byte[]> sketches) {}

  public synchronized void restoreSketches(Merged stored) {
    cached = stored;
  }

  /**
   * Returns a sketch for at least the first {@code columnCount} columns of the pinned {@code
   * segments}.
   */
  public synchronized Merged mergeSketches(SegmentIndex segments, int columnCount) {
    boolean isRebuilt = segments.getTotals().segmentCount() <= MAX_REBUILT_SEGMENT_COUNT;
    Merged base = isRebuilt ? NONE : cached;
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
    Merged merged =
        new Merged(
            Math.max(base.nextSegmentId(), segments.getTotals().maximumId() + 1),
            sketches.stream().map(DistinctSketch::toByteArray).toList());
    cached = isRebuilt ? NONE : merged;
    return merged;
  }

  /**
   * As {@link #mergeSketches}, but an unreadable segment, which reports itself, fails no
   * checkpoint.
   */
  public synchronized Merged mergeReadableSketches(SegmentIndex segments, int columnCount) {
    try {
      return mergeSketches(segments, columnCount);
    } catch (SqlException e) {
      return cached;
    }
  }
}
