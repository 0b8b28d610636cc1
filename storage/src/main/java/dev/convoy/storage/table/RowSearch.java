package dev.convoy.storage.table;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.SearchKeys;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Collects {@link RowLocations}. Segments are read only while fewer rows than ids are found. */
final class RowSearch {
  private final RecentRows recent;
  private final long[] rowIds;
  private final ValueSet allIds;
  private final int[] recentCandidates;
  private final List<StoredSegment> segmentCandidates;
  private final ValueSelector selector = new ValueSelector();
  private final IntStream.Builder recentRows = IntStream.builder();
  private final List<RowLocations.SegmentRows> segmentRows = new ArrayList<>();
  private final LongVector foundIds = new LongVector(SqlType.BIGINT);
  private final PositionIndexReader indexReader = new PositionIndexReader();
  private final SearchKeys allKeys;
  private SearchKeys searchedKeys;
  private ValueSet searchedIds;

  RowSearch(StoredTable table, long[] rowIds) {
    this.rowIds = rowIds;
    recent = table.getRecentRows();
    allIds = ValueSet.ofValues(rowIds);
    searchedIds = allIds;
    allKeys = SearchKeys.ofValues(rowIds);
    searchedKeys = allKeys;
    recentCandidates = recent.findRows(Segment.ROW_ID_ORDINAL, allIds);
    // Recent days are changed most, and come last.
    segmentCandidates =
        table.getSegmentIndex().findSegments(node -> allIds.overlaps(node.getRowIds())).reversed();
  }

  void addRecentRows(Predicate<WriteStamp> isInsertIncluded) {
    for (int row : recentCandidates) {
      long rowId = recent.getRowId(row);
      if (isInsertIncluded.test(recent.getInsertStamp(row)) && searchedIds.overlaps(rowId, rowId)) {
        recentRows.add(row);
        foundIds.appendLong(rowId);
      }
    }
  }

  void addSegmentRows(Predicate<WriteStamp> isInsertIncluded) {
    for (int i = 0; i < segmentCandidates.size() && !isComplete(); i++) {
      StoredSegment stored = segmentCandidates.get(i);
      if (isInsertIncluded.test(stored.stamp())
          && searchedIds.overlaps(stored.segment().getRowIdRanges())) {
        int[] positions = findPositions(stored.segment());
        if (positions.length > 0) {
          segmentRows.add(new RowLocations.SegmentRows(stored, positions));
        }
      }
    }
  }

  /** Makes the following calls ignore further copies of the rows that were found. */
  void excludeFoundIds() {
    if (foundIds.getRowCount() > 0) {
      ValueSet found =
          ValueSet.ofValues(Arrays.copyOf(foundIds.getValues(), foundIds.getRowCount()));
      long[] remainingIds = Arrays.stream(rowIds).filter(id -> !found.overlaps(id, id)).toArray();
      searchedIds = ValueSet.ofValues(remainingIds);
      searchedKeys = SearchKeys.ofValues(remainingIds);
    }
  }

  void includeAllIds() {
    searchedKeys = allKeys;
    searchedIds = allIds;
  }

  RowLocations getLocations() {
    return new RowLocations(recentRows.build().toArray(), segmentRows, foundIds.getRowCount());
  }

  private boolean isComplete() {
    return foundIds.getRowCount() >= rowIds.length;
  }

  private int[] findPositions(Segment segment) {
    int[] positions = indexReader.findPositions(segment, Segment.ROW_ID_ORDINAL, searchedKeys);
    if (positions == null) {
      return scanRowIds(segment);
    }
    foundIds.appendAll(indexReader.getFoundKeys());
    return positions;
  }

  private int[] scanRowIds(Segment segment) {
    segment.loadColumns(List.of(Segment.ROW_ID_ORDINAL));
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, Segment.ROW_ID_ORDINAL);
    reader.open(segment);
    RowSelection selection = new RowSelection();

    int[] rows = new int[Batch.MAX_ROW_COUNT];
    IntStream.Builder positions = IntStream.builder();
    for (int block = 0; block < segment.getBlockCount() && !isComplete(); block++) {
      if (searchedIds.overlaps(reader.getMinimum(block), reader.getMaximum(block))) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        LongVector blockIds = reader.readCodes(selection);
        int count =
            selector.selectRows(
                searchedIds, blockIds, reader.getMinimum(block), reader.getMaximum(block), rows);
        for (int i = 0; i < count; i++) {
          positions.add(segment.getBlockStart(block) + rows[i]);
        }
        foundIds.appendSelected(blockIds, rows, 0, count);
      }
    }
    return positions.build().toArray();
  }
}
