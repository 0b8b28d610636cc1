package dev.convoy.execution.range;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Orders the rows of one key after another by position, the first column. It takes <em>runs</em>
 * with ascending positions, and splits them into ranges of rows. Only the rows of runs that
 * interleave too often for that are copied.
 */
final class RunMerger {
  /** Copying this many rows costs about as much as one more range. */
  private static final int ROWS_PER_SPLIT = 32;

  private static final int EXEMPT_SPLIT_COUNT = 2;

  /** The rows of a run that have not been merged yet. */
  private static final class Cursor {
    final RowRange run;
    final long[] positions;
    int start;

    Cursor(RowRange run) {
      this.run = run;
      positions = getPositions(run);
      start = run.start();
    }

    long getPosition() {
      return positions[start];
    }
  }

  private final Queue<Cursor> pending =
      new PriorityQueue<>((left, right) -> Long.compare(left.getPosition(), right.getPosition()));
  private final List<RowRange> merged = new ArrayList<>();
  private final List<RowRange> copiedRuns = new ArrayList<>();

  // The indexes in merged of the ranges that refer to the copied rows.
  private final List<Integer> copyIndexes = new ArrayList<>();
  private int copiedRowCount;

  /** Appends the rows of one key. */
  void addKey(List<RowRange> runs) {
    if (areOrdered(runs)) {
      merged.addAll(runs);
      return;
    }
    List<Cursor> cursors = new ArrayList<>(runs.size());
    runs.forEach(run -> cursors.add(new Cursor(run)));
    pending.addAll(cursors);
    splitPendingRuns();
    if (pending.isEmpty()) {
      return;
    }
    pending.clear();
    int start = copiedRowCount;
    for (Cursor cursor : cursors) {
      if (cursor.start < cursor.run.end()) {
        copiedRuns.add(new RowRange(cursor.run.batch(), cursor.start, cursor.run.end()));
        copiedRowCount += cursor.run.end() - cursor.start;
      }
    }
    copyIndexes.add(merged.size());
    merged.add(new RowRange(new Batch(0), start, copiedRowCount));
  }

  private static boolean areOrdered(List<RowRange> runs) {
    long last = Long.MIN_VALUE;
    for (RowRange run : runs) {
      long[] positions = getPositions(run);
      if (positions[run.start()] < last) {
        return false;
      }
      last = positions[run.end() - 1];
    }
    return true;
  }

  /** Stops early if the ranges become too short. */
  private void splitPendingRuns() {
    int rowCount = 0;
    for (int splitCount = 0;
        !pending.isEmpty() && splitCount <= EXEMPT_SPLIT_COUNT + rowCount / ROWS_PER_SPLIT; ) {
      Cursor first = pending.remove();
      int end =
          pending.isEmpty()
              ? first.run.end()
              : SortedSearch.findFirstAbove(
                  first.positions, first.start, first.run.end(), pending.element().getPosition());
      merged.add(new RowRange(first.run.batch(), first.start, end));
      rowCount += end - first.start;
      first.start = end;
      if (end < first.run.end()) {
        pending.add(first);
        splitCount++;
      }
    }
  }

  private static long[] getPositions(RowRange run) {
    return ((LongVector) run.batch().getVector(0)).getValues();
  }

  /** Returns the rows of all keys, in order. */
  List<RowRange> finishRanges() {
    if (copiedRuns.isEmpty()) {
      return merged;
    }
    List<SqlType> types = copiedRuns.getFirst().batch().getTypes();
    LongVector positions = (LongVector) RowRange.concatenateColumn(copiedRuns, 0, types.getFirst());
    NaturalMergeSort sort = new NaturalMergeSort(positions.getValues(), copiedRowCount);
    copyIndexes.forEach(
        index -> sort.sortRange(merged.get(index).start(), merged.get(index).end()));
    FlatVector[] vectors = new FlatVector[types.size()];
    vectors[0] = positions;
    for (int column = 1; column < vectors.length; column++) {
      SqlType type = types.get(column);
      vectors[column] = FlatVector.create(type);
      vectors[column].appendSelected(
          RowRange.concatenateColumn(copiedRuns, column, type), sort.getRows(), 0, copiedRowCount);
    }
    Batch sorted = new Batch(copiedRowCount, vectors);
    copyIndexes.forEach(
        index ->
            merged.set(
                index, new RowRange(sorted, merged.get(index).start(), merged.get(index).end())));
    return merged;
  }
}
