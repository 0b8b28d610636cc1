package dev.convoy.storage.table;

import dev.convoy.storage.segment.Segment;
import java.util.stream.Stream;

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

  /** See {@link DeleteMarks#estimateMarksThrough}. */
  public int estimateDeletesThrough(long version) {
    return marks.estimateMarksThrough(version);
  }

  /** Returns whether a read of the segment or of its {@link MarkFile} has failed its check. */
  public boolean isCorrupt() {
    MarkFile file = marks.getFile();
    return segment.isCorrupt() || (file != null && file.isCorrupt());
  }

  /** See {@link DeleteMarks#estimateSpillableBytes}. */
  public long estimateSpillableBytes(DeleteFilter filter) {
    return marks.estimateSpillableBytes(filter, segment.getRowCount());
  }

  /** Returns the segment, and that of its {@link MarkFile}. */
  Stream<Segment> streamFiles() {
    return Stream.concat(Stream.of(segment), marks.findFileSegment().stream());
  }

  /** Returns whether the deletes of all rows have committed through {@code version}. */
  public boolean isDeletedThrough(long version) {
    return estimateDeletesThrough(version) == segment.getRowCount();
  }

  /** Returns the file's size without the share of the rows deleted through {@code version}. */
  public long estimateSurvivingBytes(long version) {
    long rowCount = segment.getRowCount();
    long survivorCount = rowCount - estimateDeletesThrough(version);
    return Math.ceilDiv(segment.getByteCount() * survivorCount, rowCount);
  }

  StoredSegment withMarks(DeleteMarks newMarks) {
    return new StoredSegment(id, segment, checksum, stamp, newMarks, creationNanos);
  }
}
