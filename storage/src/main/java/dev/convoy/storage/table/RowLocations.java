package dev.convoy.storage.table;

import dev.convoy.storage.RowIds;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.SearchKeys;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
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
   * a pending one of another transaction. Recent rows of other transactions are always included. In
   * an index, a row that is absent or deleted is sought under the predecessors of its id.
   */
  public static RowLocations find(StoredTable table, long[] rowIds, TransactionId transaction) {
    return find(table, rowIds, transaction, false);
  }

  /** With {@code areOptional}, absent rows and those with a committed delete are left out. */
  public static RowLocations find(
      StoredTable table, long[] rowIds, TransactionId transaction, boolean areOptional) {
    long[] sortedIds = SearchKeys.ofValues(rowIds).getValues();
    boolean followsPredecessors =
        table.getDescriptor().isIndexStorage() && RowIds.isSuccessor(sortedIds[0]);
    if (followsPredecessors || areOptional) {
      table.requireReadableSegments();
    }
    RowSearch search = new RowSearch(table, transaction, followsPredecessors || areOptional);
    long[] missingIds = search.addRows(sortedIds);
    // No row may be found for two of the ids.
    LongPredicate hasFreePredecessor =
        rowId ->
            RowIds.isSuccessor(rowId)
                && Arrays.binarySearch(sortedIds, RowIds.getPredecessor(rowId)) < 0;
    while (followsPredecessors
        && missingIds.length > 0
        && (areOptional
            ? Arrays.stream(missingIds).anyMatch(hasFreePredecessor)
            : Arrays.stream(missingIds).allMatch(hasFreePredecessor))) {
      missingIds =
          search.addRows(
              Arrays.stream(missingIds)
                  .filter(hasFreePredecessor)
                  .map(RowIds::getPredecessor)
                  .toArray());
    }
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
