package dev.convoy.storage;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the rows with some ids are stored in a table. Positions and indexes ascend. */
record RowLocations(
    int[] recentRows, NavigableMap<Integer, int[]> positionsBySegmentIndex, int rowCount) {
  static RowLocations find(StoredTable table, long[] rowIds) {
    ValueSet ids = ValueSet.ofValues(rowIds);
    int rowIdOrdinal = StoredTable.getRowIdOrdinal(table.getDescriptor());
    RecentRows recent = table.getRecentRows();
    int[] recentRows =
        Arrays.stream(recent.findRows(rowIdOrdinal, ids))
            .filter(row -> !recent.getInsertStamp(row).isAborted())
            .toArray();
    int rowCount = recentRows.length;
    NavigableMap<Integer, int[]> positionsBySegmentIndex = new TreeMap<>();

    ValueSelector selector = new ValueSelector();
    // Recent days are changed most, and come last.
    List<StoredSegment> segments = rowCount < rowIds.length ? table.getSegments() : List.of();
    for (int index = segments.size() - 1; index >= 0 && rowCount < rowIds.length; index--) {
      Segment segment = segments.get(index).segment();
      int[] positions =
          ids.overlaps(segment.getRowIdRanges())
              ? findPositions(segment, rowIdOrdinal, ids, selector, rowIds.length - rowCount)
              : null;
      if (positions != null && positions.length > 0) {
        positionsBySegmentIndex.put(index, positions);
        rowCount += positions.length;
      }
    }
    return new RowLocations(recentRows, positionsBySegmentIndex, rowCount);
  }

  private static int[] findPositions(
      Segment segment, int rowIdOrdinal, ValueSet ids, ValueSelector selector, int maxCount) {
    segment.prefetchColumn(rowIdOrdinal);
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, rowIdOrdinal);
    reader.open(segment);
    RowSelection selection = new RowSelection();

    int[] rows = new int[Batch.MAX_ROW_COUNT];
    IntStream.Builder positions = IntStream.builder();
    for (int block = 0, foundCount = 0;
        block < segment.getBlockCount() && foundCount < maxCount;
        block++) {
      if (ids.overlaps(reader.getMinimum(block), reader.getMaximum(block))) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        int count =
            selector.selectRows(
                ids,
                reader.readCodes(selection),
                reader.getMinimum(block),
                reader.getMaximum(block),
                rows);
        for (int i = 0; i < count; i++) {
          positions.add(segment.getBlockStart(block) + rows[i]);
        }
        foundCount += count;
      }
    }
    return positions.build().toArray();
  }

  /** The insert and the delete mark of one row. */
  record RowStamps(WriteStamp insert, @Nullable WriteStamp delete) {}

  Stream<RowStamps> streamStamps(StoredTable table) {
    RecentRows recent = table.getRecentRows();
    List<StoredSegment> segments =
        positionsBySegmentIndex.isEmpty() ? List.of() : table.getSegments();
    return Stream.concat(
        Arrays.stream(recentRows)
            .mapToObj(
                row -> new RowStamps(recent.getInsertStamp(row), recent.findDeleteStamp(row))),
        positionsBySegmentIndex.entrySet().stream()
            .flatMap(
                entry -> {
                  StoredSegment stored = segments.get(entry.getKey());
                  return Arrays.stream(entry.getValue())
                      .mapToObj(
                          position ->
                              new RowStamps(stored.stamp(), stored.marks().findStamp(position)));
                }));
  }
}
