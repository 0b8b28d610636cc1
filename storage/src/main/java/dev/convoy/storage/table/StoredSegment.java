package dev.convoy.storage.table;

import dev.convoy.storage.segment.Segment;

/**
 * A segment of a table.
 *
 * @param id equal on all replicas, as is {@code checksum}, the hash of the file
 * @param creationNanos when this process opened the segment
 */
public record StoredSegment(
    long id,
    Segment segment,
    String checksum,
    WriteStamp stamp,
    DeleteMarks marks,
    long creationNanos) {
  /** Segments with about this many rows are not merged again. */
  public static final int SMALL_ROW_COUNT = 1 << 16;

  public boolean isCompactionOutput() {
    return stamp.getVersion() == WriteStamp.MERGED.getVersion();
  }

  public int countDeletesThrough(long version) {
    return marks.countMarks(DeleteFilter.selectThrough(version));
  }

  /** Returns whether the deletes of all rows have committed through {@code version}. */
  public boolean isDeletedThrough(long version) {
    return countDeletesThrough(version) == segment.getRowCount();
  }

  /** Returns the file's size without the share of the rows deleted through {@code version}. */
  public long estimateSurvivingBytes(long version) {
    long rowCount = segment.getRowCount();
    long survivorCount = rowCount - countDeletesThrough(version);
    return Math.ceilDiv(segment.getByteCount() * survivorCount, rowCount);
  }

  StoredSegment withMarks(DeleteMarks newMarks) {
    return new StoredSegment(id, segment, checksum, stamp, newMarks, creationNanos);
  }
}
