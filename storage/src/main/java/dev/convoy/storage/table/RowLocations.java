package dev.convoy.storage.table;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the rows with some ids are stored in a table. Positions and indexes ascend. */
public record RowLocations(int[] recentRows, List<SegmentRows> segmentRows, int rowCount) {
  record SegmentRows(StoredSegment stored, int[] positions) {}

  public static RowLocations find(StoredTable table, long[] rowIds) {
    ValueSet ids = ValueSet.ofValues(rowIds);

    RecentRows recent = table.getRecentRows();
    int[] recentRows =
        Arrays.stream(recent.findRows(Segment.ROW_ID_ORDINAL, ids))
            .filter(row -> !recent.getInsertStamp(row).isAborted())
            .toArray();
    int rowCount = recentRows.length;
    List<SegmentRows> segmentRows = new ArrayList<>();

    ValueSelector selector = new ValueSelector();
    // Recent days are changed most, and come last.
    List<StoredSegment> segments =
        rowCount < rowIds.length
            ? table.getSegmentIndex().findSegments(node -> ids.overlaps(node.getRowIds()))
            : List.of();
    for (int index = segments.size() - 1; index >= 0 && rowCount < rowIds.length; index--) {
      Segment segment = segments.get(index).segment();
      int[] positions =
          ids.overlaps(segment.getRowIdRanges())
              ? findPositions(segment, ids, selector, rowIds.length - rowCount)
              : null;
      if (positions != null && positions.length > 0) {
        segmentRows.add(new SegmentRows(segments.get(index), positions));
        rowCount += positions.length;
      }
    }
    return new RowLocations(recentRows, segmentRows, rowCount);
  }

  private static int[] findPositions(
      Segment segment, ValueSet ids, ValueSelector selector, int maxCount) {
    segment.loadColumns(List.of(Segment.ROW_ID_ORDINAL));
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, Segment.ROW_ID_ORDINAL);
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
  public record RowStamps(WriteStamp insert, @Nullable WriteStamp delete) {}

  public Stream<RowStamps> streamStamps(StoredTable table) {
    RecentRows recent = table.getRecentRows();

    return Stream.concat(
        Arrays.stream(recentRows)
            .mapToObj(
                row -> new RowStamps(recent.getInsertStamp(row), recent.findDeleteStamp(row))),
        segmentRows.stream()
            .flatMap(
                rows ->
                    Arrays.stream(rows.positions())
                        .mapToObj(
                            position ->
                                new RowStamps(
                                    rows.stored().stamp(),
                                    rows.stored().marks().findStamp(position)))));
  }
}
