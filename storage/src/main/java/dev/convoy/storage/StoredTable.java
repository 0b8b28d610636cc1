package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows of one table on one replica. One thread at a time changes it, and may read it freely;
 * other threads use the synchronized methods. A <em>stored ordinal</em> is a table ordinal, or that
 * of a hidden column.
 */
final class StoredTable {
  private final TableDescriptor descriptor;
  private final SegmentFiles files;
  private final SketchCache sketchCache = new SketchCache();
  private SegmentIndex segments = SegmentIndex.EMPTY;
  private RecentRows recentRows;

  StoredTable(TableDescriptor descriptor, SegmentFiles files) {
    this.descriptor = descriptor;
    this.files = files;
    this.recentRows = new RecentRows(getTypesWithRowId(descriptor));
  }

  static List<SqlType> getTypesWithRowId(TableDescriptor table) {
    return Stream.concat(table.getColumnTypes().stream(), Stream.of(SqlType.BIGINT)).toList();
  }

  static int getRowIdOrdinal(TableDescriptor table) {
    return table.columns().size();
  }

  static int getVersionOrdinal(TableDescriptor table) {
    return table.columns().size() + 1;
  }

  TableDescriptor getDescriptor() {
    return descriptor;
  }

  SketchCache getSketchCache() {
    return sketchCache;
  }

  List<StoredSegment> getSegments() {
    return getSegmentIndex().listSegments();
  }

  synchronized SegmentIndex getSegmentIndex() {
    return segments;
  }

  synchronized RecentRows getRecentRows() {
    return recentRows;
  }

  /** What a scan reads: pinned segments, and its own copy of the matching recent rows. */
  record Contents(List<StoredSegment> segments, Batch recentRows, SegmentFiles.Pin pin) {}

  synchronized Contents captureContents(ScanFilter filter, Visibility visibility) {
    Batch recent =
        recentRows.copyVisibleRows(filter.getStoredOrdinals(), filter.getValueSets(), visibility);
    return new Contents(segments.findSegments(filter::mayMatchRanges), recent, files.pin());
  }

  /** Counts the rows that exist if every pending transaction commits. */
  synchronized long estimateRowCount() {
    long rowCount = 0;
    for (StoredSegment stored : segments.listSegments()) {
      rowCount +=
          stored.segment().getRowCount() - stored.marks().count(stamp -> !stamp.isAborted());
    }
    for (int row = 0; row < recentRows.getRowCount(); row++) {
      rowCount +=
          Visibility.PROBABLE_ROWS.seesRow(
                  recentRows.getInsertStamp(row), recentRows.findDeleteStamp(row))
              ? 1
              : 0;
    }
    return rowCount;
  }

  synchronized void appendRows(Batch rows, WriteStamp stamp) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      recentRows.appendRow(rows, row, stamp, null);
    }
  }

  /**
   * Atomically removes the segments that match {@code isRemoved}, adds {@code added}, and replaces
   * the recent rows.
   */
  void replaceContents(
      Predicate<StoredSegment> isRemoved, List<StoredSegment> added, RecentRows newRecentRows) {
    List<StoredSegment> removed = new ArrayList<>();
    SegmentIndex newSegments = getSegmentIndex().remove(isRemoved, removed);
    for (StoredSegment stored : added) {
      newSegments = newSegments.add(stored);
    }
    synchronized (this) {
      segments = newSegments;
      recentRows = newRecentRows;
    }
    files.retire(removed);
  }

  synchronized void addSegment(StoredSegment stored) {
    segments = segments.add(stored);
  }

  void removeSegments(Predicate<StoredSegment> isRemoved) {
    replaceContents(isRemoved, List.of(), getRecentRows());
  }

  /**
   * Marks the rows at {@code locations}, which {@link RowLocations#find} returned since the last
   * change.
   */
  synchronized void markDeleted(RowLocations locations, WriteStamp stamp) {
    for (int row : locations.recentRows()) {
      recentRows.markDeleted(row, stamp);
    }
    if (!locations.positionsBySegmentIndex().isEmpty()) {
      segments = segments.addMarks(locations.positionsBySegmentIndex(), stamp);
    }
  }
}
