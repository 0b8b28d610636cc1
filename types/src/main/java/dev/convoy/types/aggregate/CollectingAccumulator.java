package dev.convoy.types.aggregate;

import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import java.util.List;

/** Keeps the rows of each group, and sorts and deduplicates them when the result is read. */
final class CollectingAccumulator implements Accumulator {
  private static final int END = -1;
  private static final int COMPACTION_SLACK = 4096;

  private final List<SqlType> types;
  private final AggregateOrder[] order;
  private final boolean isDistinct;
  private final GroupFinisher finisher;
  private BatchBuilder rows;
  // The rows of a group form a list, from the last added to the first.
  private int[] previousRows = new int[0];
  private int[] lastRows = new int[0];
  private int[] rowCounts = new int[0];
  private long liveRowCount;

  /** If {@code isDistinct}, rows that are equal in {@code order} count once. */
  CollectingAccumulator(
      List<SqlType> types, List<AggregateOrder> order, boolean isDistinct, GroupFinisher finisher) {
    this.types = types;
    this.order = order.toArray(AggregateOrder[]::new);
    this.isDistinct = isDistinct;
    this.finisher = finisher;
    this.rows = new BatchBuilder(types);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > lastRows.length) {
      lastRows = Arrays.copyOf(lastRows, GroupCapacity.grow(lastRows.length, groupCount));
      rowCounts = Arrays.copyOf(rowCounts, lastRows.length);
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    int start = rows.getRowCount();
    rows.appendAll(arguments);
    for (int row = 0; row < arguments.getRowCount(); row++) {
      linkRow(groupIds[row], start + row);
    }
  }

  private void linkRow(int groupId, int row) {
    if (row >= previousRows.length) {
      previousRows =
          Arrays.copyOf(previousRows, GroupCapacity.grow(previousRows.length, rows.getRowCount()));
    }
    previousRows[row] = rowCounts[groupId] == 0 ? END : lastRows[groupId];
    lastRows[groupId] = row;
    rowCounts[groupId]++;
    liveRowCount++;
  }

  private int[] getRows(int groupId) {
    int[] groupRows = new int[rowCounts[groupId]];
    int row = lastRows[groupId];
    for (int i = groupRows.length - 1; i >= 0; i--) {
      groupRows[i] = row;
      row = previousRows[row];
    }
    return groupRows;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    CollectingAccumulator other = (CollectingAccumulator) source;
    appendRows(groupId, other.rows.toBatch(), other.getRows(sourceGroupId));
  }

  private void appendRows(int groupId, Batch source, int[] sourceRows) {
    int start = rows.getRowCount();
    rows.appendSelected(source, sourceRows, 0, sourceRows.length);
    for (int i = 0; i < sourceRows.length; i++) {
      linkRow(groupId, start + i);
    }
  }

  @Override
  public void resetGroup(int groupId) {
    liveRowCount -= rowCounts[groupId];
    rowCounts[groupId] = 0;
    if (rows.getRowCount() > 2 * liveRowCount + rowCounts.length + COMPACTION_SLACK) {
      compactRows();
    }
  }

  private void compactRows() {
    Batch source = rows.toBatch();
    int[][] groupRows = new int[rowCounts.length][];
    Arrays.setAll(groupRows, this::getRows);
    rows = new BatchBuilder(types);
    liveRowCount = 0;
    Arrays.fill(rowCounts, 0);
    for (int groupId = 0; groupId < groupRows.length; groupId++) {
      appendRows(groupId, source, groupRows[groupId]);
    }
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    try (MemoryReservation reservation = ValueMemory.createReservation()) {
      for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
        Cancellation.checkCancellation();
        int[] groupRows = getRows(groupId);
        if (order.length > 0) {
          sortRows(groupRows.clone(), groupRows, 0, groupRows.length);
        }
        finisher.appendResult(
            rows.toBatch(), isDistinct ? removeDuplicates(groupRows) : groupRows, output);
        if (output.getRetainedBytes() >= ValueMemory.MIN_RESERVED_BYTES) {
          reservation.resize(output.getRetainedBytes());
        }
      }
    }
  }

  /** A stable merge sort of {@code [start, end)} into {@code target}; both arrays start equal. */
  private void sortRows(int[] source, int[] target, int start, int end) {
    if (end - start < 2) {
      return;
    }
    if (end - start > Batch.MAX_ROW_COUNT) {
      Cancellation.checkCancellation();
    }
    int middle = (start + end) >>> 1;
    sortRows(/* source= */ target, /* target= */ source, start, middle);
    sortRows(/* source= */ target, /* target= */ source, middle, end);
    int left = start;
    int right = middle;
    for (int i = start; i < end; i++) {
      boolean takesLeft =
          right == end || (left < middle && compareRows(source[left], source[right]) <= 0);
      target[i] = source[takesLeft ? left++ : right++];
    }
  }

  private int[] removeDuplicates(int[] sortedRows) {
    int count = 0;
    for (int row : sortedRows) {
      if (count == 0 || compareRows(sortedRows[count - 1], row) != 0) {
        sortedRows[count++] = row;
      }
    }
    return Arrays.copyOf(sortedRows, count);
  }

  private int compareRows(int left, int right) {
    for (AggregateOrder key : order) {
      FlatVector vector = rows.getVector(key.columnIndex());
      int comparison;
      boolean isReversed;
      if (vector.isNull(left) || vector.isNull(right)) {
        comparison = Boolean.compare(vector.isNull(left), vector.isNull(right));
        isReversed = key.isNullsFirst();
      } else {
        comparison = Integer.signum(vector.compareRows(left, vector, right));
        isReversed = key.isDescending();
      }
      if (comparison != 0) {
        return isReversed ? -comparison : comparison;
      }
    }
    return 0;
  }

  @Override
  public long getRetainedBytes() {
    return rows.getRetainedBytes() + 4L * previousRows.length + 8L * lastRows.length;
  }
}
