package dev.convoy.types.aggregate;

import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;

/**
 * Minimum, maximum or first non-NULL value of any type. Each new extreme is appended to a vector,
 * which is compacted when most of its rows are superseded.
 */
final class ExtremeAccumulator implements Accumulator {
  private static final int COMPACTION_SLACK = 1024;

  private final int direction;
  // Row 0 is NULL, the result of an empty group.
  private FlatVector values;
  private int[] valueRows = new int[0];

  /** Keeps the maximum if {@code direction} is 1, the minimum if -1, and the first value if 0. */
  ExtremeAccumulator(SqlType type, int direction) {
    this.direction = direction;
    this.values = FlatVector.create(type);
    values.appendNull();
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > valueRows.length) {
      valueRows = Arrays.copyOf(valueRows, GroupCapacity.grow(valueRows.length, groupCount));
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    if (arguments.getVector(0) instanceof DictionaryVector encoded) {
      for (int row = 0; row < arguments.getRowCount(); row++) {
        addValue(groupIds[row], encoded.getDictionary(), encoded.getIndexes()[row]);
      }
      return;
    }
    FlatVector vector = arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    for (int row = 0; (row = skipRows(vector, groupIds, row, rowCount)) < rowCount; row++) {
      addValue(groupIds[row], vector, row);
    }
  }

  /** Returns the first row from {@code start} that may be a new extreme, or {@code end}. */
  private int skipRows(FlatVector vector, int[] groupIds, int start, int end) {
    if (vector instanceof NumericVector numerics) {
      return skipNumerics(numerics, (NumericVector) values, groupIds, start, end);
    }
    return vector instanceof IntervalVector intervals
        ? skipIntervals(intervals, (IntervalVector) values, groupIds, start, end)
        : start;
  }

  private int skipNumerics(NumericVector rows, NumericVector extremes, int[] groupIds, int start, int end) {
    long inversion = direction >> 1;
    for (int row = start; row < end; row++) {
      int valueRow = valueRows[groupIds[row]];
      byte scale = rows.getScales()[row];
      if (valueRow == 0
          || scale == NumericVector.WIDE
          || scale != extremes.getScales()[valueRow]
          || (rows.getUnscaled()[row] ^ inversion) > (extremes.getUnscaled()[valueRow] ^ inversion)) {
        return row;
      }
    }
    return end;
  }

  private int skipIntervals(IntervalVector rows, IntervalVector extremes, int[] groupIds, int start, int end) {
    long inversion = direction >> 1;
    for (int row = start; row < end; row++) {
      int valueRow = valueRows[groupIds[row]];
      if (valueRow == 0
          || !rows.hasExactSpan(row)
          || !extremes.hasExactSpan(valueRow)
          || (rows.getSpan(row) ^ inversion) > (extremes.getSpan(valueRow) ^ inversion)) {
        return row;
      }
    }
    return end;
  }

  private void addValue(int groupId, FlatVector vector, int row) {
    int valueRow = valueRows[groupId];
    if (vector.isNull(row)
        || (valueRow != 0
            && (direction == 0
                || Integer.signum(vector.compareRows(row, values, valueRow)) != direction))) {
      return;
    }
    valueRows[groupId] = values.getRowCount();
    values.appendRow(vector, row);
    if (values.getRowCount() > 2L * valueRows.length + COMPACTION_SLACK) {
      compactValues();
    }
  }

  private void compactValues() {
    FlatVector compacted = FlatVector.create(values.getType());
    compacted.appendNull();
    for (int groupId = 0; groupId < valueRows.length; groupId++) {
      if (valueRows[groupId] != 0) {
        compacted.appendRow(values, valueRows[groupId]);
        valueRows[groupId] = compacted.getRowCount() - 1;
      }
    }
    values = compacted;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    ExtremeAccumulator other = (ExtremeAccumulator) source;
    addValue(groupId, other.values, other.valueRows[sourceGroupId]);
  }

  @Override
  public void resetGroup(int groupId) {
    valueRows[groupId] = 0;
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    output.appendSelected(values, valueRows, firstGroupId, count);
  }

  @Override
  public long getRetainedBytes() {
    return values.getRetainedBytes() + 4L * valueRows.length;
  }
}
