package dev.convoy.storage.table;

import com.google.common.primitives.ImmutableIntArray;
import dev.convoy.storage.DeletedRange;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a {@link DeletedRange}. It reads no segment that lies within the range. */
public final class RangeSearch {
  private final StoredTable table;
  private final DeletedRange range;
  private final ValueSet values;
  private final ValueSet versions;
  private final ImmutableIntArray.Builder recentRows = ImmutableIntArray.builder();
  private final List<SegmentRows> segmentRows = new ArrayList<>();
  private @Nullable WriteStamp laterDelete;
  private long rowCount;

  private record SegmentRows(StoredSegment stored, RoaringBitmap positions) {}

  /** The snapshot of {@code range} must be resolved, and not below the horizon. */
  public RangeSearch(StoredTable table, DeletedRange range) {
    table.requireReadableSegments();
    this.table = table;
    this.range = range;
    values = ValueSet.ofRange(range.minimum(), range.maximum());
    versions = ValueSet.ofRange(0, range.snapshotVersion());
    searchRecentRows();
    for (StoredSegment stored :
        table
            .getSegmentIndex()
            .findSegments(node -> node.getRanges().mayOverlap(range.storedOrdinal(), values))) {
      if (stored.stamp().isCommittedThrough(range.snapshotVersion())) {
        searchSegment(stored);
      }
    }
  }

  /**
   * Returns a delete of one of the rows that the snapshot does not see, preferably a committed one.
   */
  public @Nullable WriteStamp getLaterDelete() {
    return laterDelete;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** There must be no later delete, and the table must be unchanged since the search. */
  public void markRows(WriteStamp stamp, long horizon) {
    table.replaceMarks(
        recentRows.build().toArray(),
        stamp,
        segmentRows.stream()
            .map(
                rows ->
                    rows.stored()
                        .withMarks(
                            rows.stored()
                                .marks()
                                .addLayer(new DeleteMarks.Layer(stamp, rows.positions()), horizon)))
            .toList());
  }

  private void searchRecentRows() {
    RecentRows recent = table.getRecentRows();
    for (int row : recent.findRows(range.storedOrdinal(), values)) {
      if (recent.getInsertStamp(row).isCommittedThrough(range.snapshotVersion())) {
        WriteStamp delete = recent.findDeleteStamp(row);
        if (delete == null) {
          recentRows.add(row);
          rowCount++;
        } else {
          recordDelete(delete);
        }
      }
    }
  }

  private void searchSegment(StoredSegment stored) {
    RoaringBitmap positions = findPositions(stored.segment(), range.storedOrdinal(), values);
    if (positions.isEmpty() || stored.isDeletedThrough(range.snapshotVersion())) {
      return;
    }
    positions.and(findPositions(stored.segment(), Segment.VERSION_ORDINAL, versions));
    DeleteMarks marks = stored.marks();
    MarkFile file = marks.getFile();
    if (file != null && file.getMaxVersion() <= range.snapshotVersion()) {
      // The file is not read, so that its corruption cannot fail the replay of a committed delete.
      positions.andNot(file.positions());
      marks = marks.withFile(null);
    }
    marks.forEachMark(
        (delete, position) -> {
          if (positions.checkedRemove(position)) {
            recordDelete(delete);
          }
        });
    if (!positions.isEmpty()) {
      segmentRows.add(new SegmentRows(stored, positions));
      rowCount += positions.getCardinality();
    }
  }

  private void recordDelete(WriteStamp delete) {
    if (!delete.isCommittedThrough(range.snapshotVersion())
        && (laterDelete == null || delete.isCommitted())) {
      laterDelete = delete;
    }
  }

  private static RoaringBitmap findPositions(Segment segment, int storedOrdinal, ValueSet codes) {
    ColumnHeader column = segment.getColumn(storedOrdinal);
    RoaringBitmap positions = new RoaringBitmap();
    if (column.isWithin(codes)) {
      positions.add(0L, (long) segment.getRowCount());
    } else if (codes.overlaps(column.minimum(), column.maximum())) {
      ValueSelector.scanColumn(
          segment, storedOrdinal, codes, (_, position) -> positions.add(position));
    }
    return positions;
  }
}
