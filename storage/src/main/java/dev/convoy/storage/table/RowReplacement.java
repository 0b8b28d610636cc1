package dev.convoy.storage.table;

import dev.convoy.storage.RowIds;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Applies the deletes and the listed rows of one prepare. A listed row that may patch the row that
 * it replaces does so.
 */
public final class RowReplacement {
  private static final Comparator<RowLocations.Match> STORED_ORDER =
      Comparator.<RowLocations.Match>comparingLong(
              match -> match.stored() == null ? -1 : match.stored().id())
          .thenComparingInt(RowLocations.Match::position);

  private final StoredTable table;
  private final WriteStamp stamp;
  private final List<RowLocations.Match> deleted;
  // The index of a listed row, by the id of the row that it patches.
  private final Map<Long, Integer> patchingRows = new HashMap<>();
  private Batch rows = new Batch(0);
  private long[] columnMasks = new long[0];

  /**
   * {@link RowLocations#find} must have returned {@code locations} since the last change of {@code
   * table}.
   */
  public RowReplacement(StoredTable table, RowLocations locations, WriteStamp stamp) {
    this.table = table;
    this.stamp = stamp;
    deleted = new ArrayList<>(locations.matches());
    deleted.sort(STORED_ORDER);
  }

  /**
   * Pairs {@code listedRows}, which end with their ids, with deleted rows, and returns those that
   * must be inserted.
   *
   * @param masks for each row a bit for each changed column, or a negative number if it cannot
   *     patch
   */
  public Batch pairRows(Batch listedRows, long[] masks) {
    rows = listedRows;
    columnMasks = masks;
    Map<Long, RowLocations.Match> byOriginalId = HashMap.newHashMap(deleted.size());
    for (RowLocations.Match match : deleted) {
      byOriginalId.merge(
          RowIds.getOriginal(match.rowId()),
          match,
          BinaryOperator.minBy(Comparator.comparingLong(RowLocations.Match::rowId)));
    }
    long[] rowIds = ((LongVector) rows.getVector(rows.getColumnCount() - 1)).getValues();
    int[] inserted = new int[rows.getRowCount()];
    int count = 0;
    for (int row = 0; row < inserted.length; row++) {
      RowLocations.Match match =
          masks[row] < 0 ? null : byOriginalId.remove(RowIds.getOriginal(rowIds[row]));
      if (match != null
          && RowIds.getGeneration(match.rowId()) < RowIds.getGeneration(rowIds[row])) {
        patchingRows.put(match.rowId(), row);
      } else {
        inserted[count++] = row;
      }
    }
    BatchBuilder remaining = new BatchBuilder(rows.getTypes());
    remaining.appendSelected(rows, inserted, 0, count);
    return remaining.toBatch();
  }

  /** Adds the delete marks and the patches. See {@link DeleteMarks#add} for {@code horizon}. */
  @SuppressWarnings("ReferenceEquality") // All matches come from one state of the table.
  public void changeRows(long horizon) {
    List<StoredSegment> changed = new ArrayList<>();
    int[] deletedRecentRows = new int[0];
    for (int start = 0, end; start < deleted.size(); start = end) {
      StoredSegment stored = deleted.get(start).stored();
      end = start + 1;
      while (end < deleted.size() && deleted.get(end).stored() == stored) {
        end++;
      }
      List<RowLocations.Match> matches = deleted.subList(start, end);
      int[] positions = listUnpatchedPositions(matches);
      int patchCount = matches.size() - positions.length;
      if (stored == null) {
        deletedRecentRows = positions;
        table.setRecentPatches(addPatches(table.getRecentRows().getPatches(), matches, patchCount));
      } else {
        changed.add(
            stored
                .withPatches(addPatches(stored.patches(), matches, patchCount))
                .withMarks(
                    positions.length == 0
                        ? stored.marks()
                        : stored.marks().add(positions, stamp, horizon)));
      }
    }
    table.replaceMarks(deletedRecentRows, stamp, changed);
  }

  private int[] listUnpatchedPositions(List<RowLocations.Match> matches) {
    int[] positions = new int[matches.size()];
    int count = 0;
    for (RowLocations.Match match : matches) {
      if (patchingRows.isEmpty() || !patchingRows.containsKey(match.rowId())) {
        positions[count++] = match.position();
      }
    }
    return Arrays.copyOf(positions, count);
  }

  private RowPatches addPatches(
      RowPatches patches, List<RowLocations.Match> matches, int patchCount) {
    if (patchCount == 0) {
      return patches;
    }
    RowPatches.Appender appender = patches.startAppend(patchCount);
    for (RowLocations.Match match : matches) {
      Integer row = patchingRows.get(match.rowId());
      if (row != null) {
        appender.addPatch(match.position(), stamp, rows, row, columnMasks[row]);
      }
    }
    return appender.finishPatches();
  }
}
