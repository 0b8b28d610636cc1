package dev.convoy.storage.table;

import dev.convoy.storage.segment.Segment;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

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
    RowPatches patches,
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
    return new StoredSegment(id, segment, checksum, stamp, newMarks, patches, creationNanos);
  }

  StoredSegment withPatches(RowPatches newPatches) {
    return new StoredSegment(id, segment, checksum, stamp, marks, newPatches, creationNanos);
  }

  /** Returns this segment for a scan, which reads {@code view} in place of the file. */
  public StoredSegment withView(Segment view) {
    return new StoredSegment(id, view, checksum, stamp, marks, RowPatches.NONE, creationNanos);
  }

  /** Returns the file with the patches that pass {@code filter}. */
  public Segment createView(DeleteFilter filter) {
    return patches.isEmpty()
        ? segment
        : segment.withPatches(patches.getLog(), () -> patches.selectPatches(filter));
  }

  /**
   * Adds what a scan of the columns at {@code storedOrdinals} must read of this segment to {@code
   * views}.
   */
  void addViews(int[] storedOrdinals, Visibility visibility, List<StoredSegment> views) {
    views.add(
        !patches.isEmpty() && patches.getLog().hasAnyColumn(storedOrdinals)
            ? withView(createView(visibility.seesPatch()))
            : this);
    if (!visibility.selectsChanges()
        || (!visibility.selectsDeletedRows() && visibility.seesInsert().test(stamp))) {
      return;
    }
    for (RowPatches.Versions versions : patches.listChangedVersions(visibility)) {
      RoaringBitmap marked = versions.positions();
      if (!visibility.selectsDeletedRows()) {
        marked.flip(0L, (long) segment.getRowCount());
        marks.forEachPosition(visibility.seesDelete(), marked::add);
      }
      views.add(
          new StoredSegment(
              id,
              segment.createDetachedView(patches.getLog(), versions.selection()),
              checksum,
              versions.stamp(),
              DeleteMarks.of(List.of(), List.of(new DeleteMarks.Layer(versions.stamp(), marked))),
              RowPatches.NONE,
              creationNanos));
    }
  }

  long estimateChangeBytes() {
    return marks.estimateHeapBytes() + patches.estimateHeapBytes();
  }
}
