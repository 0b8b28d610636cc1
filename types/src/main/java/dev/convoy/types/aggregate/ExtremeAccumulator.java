package dev.convoy.types.aggregate;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.NumericVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Minimum, maximum or first non-NULL value of any type. Each new extreme is appended to a vector,
 * which is compacted when most of its rows are superseded.
 */
final class ExtremeAccumulator implements Accumulator {
  private static final int COMPACTION_SLACK = 1024;

  private final int direction;
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  // Row 0 is NULL, the result of an empty group.
  private FlatVector values;
  private int[] valueRows = new int[0];
  // A row whose ordered key, inverted for a minimum, is below that of its group is no new extreme.
  private long[] thresholds = new long[0];
  private long[] spans = new long[0];
  private int keyScale = NumericVector.WIDE;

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
    long[] keys = direction == 0 ? null : findOrderedKeys(vector, rowCount);
    if (keys == null) {
      for (int row = 0; row < rowCount; row++) {
        addValue(groupIds[row], vector, row);
      }
      return;
    }
    int previousLength = thresholds.length;
    if (previousLength < valueRows.length) {
      thresholds = Arrays.copyOf(thresholds, valueRows.length);
      Arrays.fill(thresholds, previousLength, thresholds.length, Long.MIN_VALUE);
    }
    prefetcher.prefetchStates(thresholds, 1, groupIds, rowCount);
    for (int row = 0; (row = skipRows(keys, groupIds, row, rowCount)) < rowCount; row++) {
      if (!vector.isNull(row)) {
        addValue(groupIds[row], vector, row);
        // An overflow only gives a threshold that skips nothing.
        thresholds[groupIds[row]] = (keys[row] ^ (direction >> 1)) + 1;
      }
    }
  }

  /** Returns longs that are ordered as the values of this and earlier batches, or null. */
  private long @Nullable [] findOrderedKeys(FlatVector vector, int rowCount) {
    if (vector instanceof IntervalVector intervals) {
      spans = spans.length < rowCount ? new long[rowCount] : spans;
      return intervals.tryComputeSpans(rowCount, spans) ? spans : null;
    }
    if (!(vector instanceof NumericVector numerics)) {
      return null;
    }
    int scale = NumericVector.findUniformScale(numerics.getScales(), rowCount);
    keyScale = keyScale == NumericVector.WIDE ? scale : keyScale;
    return scale == keyScale && scale != NumericVector.WIDE ? numerics.getUnscaled() : null;
  }

  /** Returns the first row from {@code start} that may be a new extreme, or {@code end}. */
  private int skipRows(long[] keys, int[] groupIds, int start, int end) {
    long[] thresholds = this.thresholds;
    long inversion = direction >> 1;
    int row = start;
    while (row < end && (keys[row] ^ inversion) < thresholds[groupIds[row]]) {
      row++;
    }
    return row;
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
    if (groupId < thresholds.length) {
      thresholds[groupId] = Long.MIN_VALUE;
    }
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    output.appendSelected(values, valueRows, firstGroupId, count);
  }

  @Override
  public long getRetainedBytes() {
    return values.getRetainedBytes() + 4L * valueRows.length + 8L * thresholds.length;
  }
}
