package dev.convoy.storage.table;

import com.google.common.primitives.ImmutableIntArray;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects {@link RowLocations}. A segment is read only for the ids in its ranges that are still
 * missing.
 */
final class RowSearch {
  private final RecentRows recent;
  private final SegmentIndex segments;
  private final TransactionId transaction;
  private final boolean ignoresDeletedRows;
  private final ImmutableIntArray.Builder recentRows = ImmutableIntArray.builder();
  private final Map<Long, RowLocations.SegmentRows> segmentRowsById = new LinkedHashMap<>();
  private final PositionIndexReader indexReader = new PositionIndexReader();
  // The ids that have been found, but not yet removed from missingIds.
  private final LongVector foundIds = new LongVector(SqlType.BIGINT);
  private long[] missingIds = new long[0];
  private int rowCount;

  /**
   * @param ignoresDeletedRows whether a row with a committed delete counts as absent, as it does
   *     after its compaction. So does one that {@code transaction} has deleted.
   */
  RowSearch(StoredTable table, TransactionId transaction, boolean ignoresDeletedRows) {
    recent = table.getRecentRows();
    segments = table.getSegmentIndex();
    this.transaction = transaction;
    this.ignoresDeletedRows = ignoresDeletedRows;
  }

  /**
   * Adds the rows with the ascending, distinct {@code rowIds}, and returns the ids that have none.
   */
  long[] addRows(long[] rowIds) {
    Predicate<WriteStamp> isOwn =
        stamp -> stamp.isPending() && !stamp.isPendingElsewhere(transaction);
    Predicate<WriteStamp> isForeign = stamp -> stamp.isPendingElsewhere(transaction);
    ValueSet idSet = ValueSet.ofValues(rowIds);
    int[] recentCandidates = recent.findRowIds(rowIds);
    // Recent days are changed most, and come last.
    List<StoredSegment> candidates =
        segments.findSegments(node -> idSet.overlaps(node.getRowIds())).reversed();
    missingIds = rowIds;
    for (Predicate<WriteStamp> isIncluded :
        List.<Predicate<WriteStamp>>of(isOwn, WriteStamp::isCommitted)) {
      addRecentRows(recentCandidates, isIncluded, missingIds);
      addSegmentRows(candidates, isIncluded);
    }
    addRecentRows(recentCandidates, isForeign, rowIds);
    addSegmentRows(candidates, isForeign);
    return missingIds;
  }

  RowLocations getLocations() {
    return new RowLocations(
        recentRows.build().toArray(), List.copyOf(segmentRowsById.values()), rowCount);
  }

  private boolean isCommittedOrOwn(@Nullable WriteStamp delete) {
    return delete != null && !delete.isPendingElsewhere(transaction);
  }

  private void addRecentRows(
      int[] candidates, Predicate<WriteStamp> isInsertIncluded, long[] rowIds) {
    for (int row : candidates) {
      if (isInsertIncluded.test(recent.getInsertStamp(row))
          && Arrays.binarySearch(rowIds, recent.getRowId(row)) >= 0
          && !(ignoresDeletedRows && isCommittedOrOwn(recent.findDeleteStamp(row)))) {
        recentRows.add(row);
        foundIds.appendLong(recent.getRowId(row));
      }
    }
    removeFoundIds();
  }

  private void addSegmentRows(
      List<StoredSegment> candidates, Predicate<WriteStamp> isInsertIncluded) {
    long[] probes = new long[missingIds.length];
    for (int i = 0; i < candidates.size() && missingIds.length > 0; i++) {
      StoredSegment stored = candidates.get(i);
      int count =
          isInsertIncluded.test(stored.stamp())
              ? stored.segment().getRowIdRanges().selectMembers(missingIds, probes)
              : 0;
      if (count > 0) {
        searchSegment(stored, probes, count);
      }
      // A removal copies the missing ids, so it waits until it removes a share of them.
      if (foundIds.getRowCount() >= missingIds.length / Long.SIZE) {
        removeFoundIds();
      }
    }
    removeFoundIds();
  }

  private void searchSegment(StoredSegment stored, long[] probes, int probeCount) {
    int matchCount = indexReader.findRowIds(stored.segment(), probes, probeCount);
    if (matchCount == 0) {
      return;
    }
    RowLocations.SegmentRows earlier = segmentRowsById.get(stored.id());
    int count = earlier == null ? 0 : earlier.positions().length;
    int[] positions =
        earlier == null
            ? new int[matchCount]
            : Arrays.copyOf(earlier.positions(), count + matchCount);
    for (int match = 0; match < matchCount; match++) {
      int position = indexReader.getFoundPosition(match);
      if (!(ignoresDeletedRows && isCommittedOrOwn(stored.marks().findStamp(position)))) {
        positions[count++] = position;
        foundIds.appendLong(indexReader.getFoundKey(match));
      }
    }
    if (count > 0) {
      Arrays.sort(positions, 0, count);
      segmentRowsById.put(
          stored.id(), new RowLocations.SegmentRows(stored, Arrays.copyOf(positions, count)));
    }
  }

  private void removeFoundIds() {
    int foundCount = foundIds.getRowCount();
    if (foundCount == 0) {
      return;
    }
    long[] found = foundIds.getValues();
    Arrays.sort(found, 0, foundCount);
    long[] remaining = new long[missingIds.length];
    int count = 0;
    for (long rowId : missingIds) {
      if (Arrays.binarySearch(found, 0, foundCount, rowId) < 0) {
        remaining[count++] = rowId;
      }
    }
    missingIds = Arrays.copyOf(remaining, count);
    rowCount += foundCount;
    foundIds.clear();
  }
}
