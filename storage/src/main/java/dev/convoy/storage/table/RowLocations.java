package dev.convoy.storage.table;

import dev.convoy.storage.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows with some ids are stored in a table. The positions in a segment ascend.
 *
 * <p>A late duplicate of a prepare, or a repeated step of an index build, stores a pending copy of
 * a committed row. Compaction reorders the copies, so their order must not decide which is found.
 */
public record RowLocations(int[] recentRows, List<SegmentRows> segmentRows, int rowCount) {
  record SegmentRows(StoredSegment stored, int[] positions) {}

  /**
   * Finds the copy of each row that {@code transaction} has inserted, else the committed one, else
   * a pending one of another transaction. Recent rows of other transactions are always included.
   */
  public static RowLocations find(StoredTable table, long[] rowIds, TransactionId transaction) {
    Predicate<WriteStamp> isOwn =
        stamp -> stamp.isPending() && !stamp.isPendingElsewhere(transaction);
    Predicate<WriteStamp> isForeign = stamp -> stamp.isPendingElsewhere(transaction);
    RowSearch search = new RowSearch(table, rowIds);
    search.addRecentRows(isOwn);
    search.addSegmentRows(isOwn);
    search.excludeFoundIds();
    search.addRecentRows(WriteStamp::isCommitted);
    search.addSegmentRows(WriteStamp::isCommitted);
    search.includeAllIds();
    search.addRecentRows(isForeign);
    search.addSegmentRows(isForeign);
    return search.getLocations();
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
