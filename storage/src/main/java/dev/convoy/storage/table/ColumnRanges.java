package dev.convoy.storage.table;

import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;

/** The range of the non-NULL codes of each column of some segments. Immutable. */
public final class ColumnRanges {
  // The minimum and the maximum of each column.
  private final long[] bounds;

  private ColumnRanges(long[] bounds) {
    this.bounds = bounds;
  }

  static ColumnRanges of(Segment segment) {
    long[] bounds = new long[2 * segment.getColumnCount()];
    for (int i = 0; i < bounds.length; i += 2) {
      bounds[i] = segment.getColumn(i / 2).minimum();
      bounds[i + 1] = segment.getColumn(i / 2).maximum();
    }
    return new ColumnRanges(bounds);
  }

  ColumnRanges union(ColumnRanges other) {
    long[] merged = new long[Math.min(bounds.length, other.bounds.length)];
    for (int i = 0; i < merged.length; i += 2) {
      merged[i] = Math.min(bounds[i], other.bounds[i]);
      merged[i + 1] = Math.max(bounds[i + 1], other.bounds[i + 1]);
    }
    return new ColumnRanges(merged);
  }

  /** A hidden column, and one that some segment lacks, is unbounded. */
  public long getMinimum(int storedOrdinal) {
    return isBounded(storedOrdinal) ? bounds[2 * storedOrdinal] : Long.MIN_VALUE;
  }

  public long getMaximum(int storedOrdinal) {
    return isBounded(storedOrdinal) ? bounds[2 * storedOrdinal + 1] : Long.MAX_VALUE;
  }

  public boolean isBounded(int storedOrdinal) {
    return storedOrdinal >= 0 && 2 * storedOrdinal < bounds.length;
  }

  public boolean mayOverlap(int storedOrdinal, ValueSet codes) {
    return codes.overlaps(getMinimum(storedOrdinal), getMaximum(storedOrdinal));
  }
}
