package dev.convoy.storage.table;

import com.google.common.primitives.ImmutableLongArray;
import dev.convoy.storage.RowIds;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.SearchKeys;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Collects {@link RowLocations}. A patched row is stored under an earlier id, so the search repeats
 * with a growing <em>distance</em> in generations. A segment is read only for the ids in its ranges
 * that are still missing.
 */
final class RowSearch {
  private final RecentRows recent;
  private final SegmentIndex segments;
  private final TransactionId transaction;
  private final long[] rowIds;
  private final boolean acceptsPredecessors;
  // Whether a row that a commit or this transaction has deleted counts as absent.
  private final boolean ignoresDeletedRows;
  private final List<RowLocations.Match> matches = new ArrayList<>();
  private final PositionIndexReader indexReader = new PositionIndexReader();
  // The ids that have been found, but not yet removed from missingIds.
  private final LongVector foundIds = new LongVector(SqlType.BIGINT);
  private long[] missingIds;

  RowSearch(StoredTable table, long[] rowIds, TransactionId transaction, boolean areOptional) {
    recent = table.getRecentRows();
    segments = table.getSegmentIndex();
    this.transaction = transaction;
    this.rowIds = SearchKeys.ofValues(rowIds).getValues();
    missingIds = this.rowIds;
    acceptsPredecessors =
        table.getDescriptor().isIndexStorage() && RowIds.isSuccessor(this.rowIds[0]);
    ignoresDeletedRows = acceptsPredecessors || areOptional;
  }

  List<RowLocations.Match> findMatches() {
    long[] storedIds = listGenerations(rowIds);
    ValueSet idSet = ValueSet.ofValues(storedIds);
    int[] recentRows = recent.findRowIds(storedIds);
    List<StoredSegment> own = new ArrayList<>();
    List<StoredSegment> committed = new ArrayList<>();
    List<StoredSegment> foreign = new ArrayList<>();
    // Recent days are changed most, and come last.
    for (StoredSegment stored :
        segments.findSegments(node -> idSet.overlaps(node.getRowIds())).reversed()) {
      if (!stored.stamp().isAborted()) {
        (stored.stamp().isCommitted() ? committed : isOwn(stored.stamp()) ? own : foreign)
            .add(stored);
      }
    }
    searchRows(recentRows, this::isOwn, own);
    searchRows(recentRows, WriteStamp::isCommitted, committed);
    searchRecentRows(recentRows, stamp -> stamp.isPendingElsewhere(transaction), rowIds, 0);
    searchSegments(foreign, 0);
    return matches;
  }

  private boolean isOwn(WriteStamp stamp) {
    return stamp.isPending() && !stamp.isPendingElsewhere(transaction);
  }

  private static long[] listGenerations(long[] ids) {
    ImmutableLongArray.Builder all = ImmutableLongArray.builder(ids.length);
    for (long rowId : ids) {
      for (int distance = RowIds.getGeneration(rowId); distance >= 0; distance--) {
        all.add(RowIds.addGenerations(rowId, -distance));
      }
    }
    return all.build().toArray();
  }

  private void searchRows(
      int[] recentRows, Predicate<WriteStamp> isIncluded, List<StoredSegment> candidates) {
    for (int distance = 0;
        missingIds.length > 0 && distance <= RowIds.getGeneration(missingIds[0]);
        distance++) {
      if (distance == 1 && !acceptsPredecessors) {
        candidates.removeIf(stored -> stored.patches().isEmpty());
      } else if (distance == 2 && !candidates.isEmpty()) {
        ValueSet storedIds = ValueSet.ofValues(listGenerations(missingIds));
        candidates.removeIf(stored -> !storedIds.overlaps(stored.segment().getRowIdRanges()));
      }
      searchRecentRows(recentRows, isIncluded, missingIds, distance);
      searchSegments(candidates, distance);
    }
  }

  private void searchRecentRows(
      int[] rows, Predicate<WriteStamp> isIncluded, long[] soughtIds, int distance) {
    for (int row : rows) {
      long storedId = recent.getRowId(row);
      long soughtId = RowIds.addGenerations(storedId, distance);
      if (isIncluded.test(recent.getInsertStamp(row))
          && Arrays.binarySearch(soughtIds, soughtId) >= 0
          && RowIds.getOriginal(soughtId) == RowIds.getOriginal(storedId)) {
        offerRow(
            new RowLocations.Match(
                null, row, storedId, recent.getInsertStamp(row), recent.findDeleteStamp(row)),
            recent.getPatches(),
            soughtId);
      }
    }
    removeFoundIds();
  }

  private void searchSegments(List<StoredSegment> candidates, int distance) {
    long[] storedIds = candidates.isEmpty() ? new long[0] : listStoredIds(distance);
    long[] probes = new long[storedIds.length];
    for (int i = 0; i < candidates.size() && storedIds.length > 0; i++) {
      StoredSegment stored = candidates.get(i);
      int probeCount = stored.segment().getRowIdRanges().selectMembers(storedIds, probes);
      int matchCount =
          probeCount == 0 ? 0 : indexReader.findRowIds(stored.segment(), probes, probeCount);
      for (int match = 0; match < matchCount; match++) {
        int position = indexReader.getFoundPosition(match);
        long storedId = indexReader.getFoundKey(match);
        offerRow(
            new RowLocations.Match(
                stored, position, storedId, stored.stamp(), stored.marks().findStamp(position)),
            stored.patches(),
            RowIds.addGenerations(storedId, distance));
      }
      // A removal copies the missing ids, so it waits until it removes a share of them.
      if (foundIds.getRowCount() > missingIds.length / Long.SIZE) {
        removeFoundIds();
        storedIds = listStoredIds(distance);
      }
    }
    removeFoundIds();
  }

  /** Returns, in ascending order, the ids that precede the missing ones by {@code distance}. */
  private long[] listStoredIds(int distance) {
    if (distance == 0) {
      return missingIds;
    }
    long[] storedIds = new long[missingIds.length];
    int count = 0;
    for (;
        count < missingIds.length && RowIds.getGeneration(missingIds[count]) >= distance;
        count++) {
      storedIds[count] = RowIds.addGenerations(missingIds[count], -distance);
    }
    return Arrays.copyOf(storedIds, count);
  }

  /** Adds the version of the stored {@code row} that {@code soughtId} names, if it has one. */
  private void offerRow(RowLocations.Match row, RowPatches patches, long soughtId) {
    RowLocations.Match version = patches.isEmpty() ? row : patches.findVersion(row, soughtId);
    WriteStamp delete = version.delete();
    if ((version.rowId() == soughtId
            || (acceptsPredecessors && !belongsToEarlierId(version.rowId(), soughtId)))
        && !(ignoresDeletedRows && delete != null && !delete.isPendingElsewhere(transaction))) {
      matches.add(version);
      foundIds.appendLong(soughtId);
    }
  }

  /**
   * Returns whether an id from {@code storedId} to before {@code soughtId} is sought too. No row
   * may be found twice.
   */
  private boolean belongsToEarlierId(long storedId, long soughtId) {
    for (long rowId = storedId; rowId != soughtId; rowId = RowIds.getSuccessor(rowId)) {
      if (Arrays.binarySearch(rowIds, rowId) >= 0) {
        return true;
      }
    }
    return false;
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

    foundIds.clear();
  }
}
