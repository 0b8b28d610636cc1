package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BinaryVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the row indexes of one batch, stably and one column at a time: a range is radix-sorted on a
 * long that preserves the order, and each run of ties is then sorted on the rest.
 */
public final class RowSorter {
  /** The working memory of a sort. */
  public static final int BYTES_PER_ROW = 24;

  private static final int TEXT_PREFIX_BYTES = 7;
  private static final int MAX_TEXT_DEPTH = 8 * TEXT_PREFIX_BYTES;
  private static final int CHECKPOINT_ROW_COUNT = 1 << 16;

  private final RowOrder order;
  private final FlatVector[] vectors;
  private final int[] rows;
  private final long[] keys;
  private final RadixSorter radixSorter = new RadixSorter();
  private final OperatorContext context;
  private int uncheckedRowCount;

  private RowSorter(Batch batch, RowOrder order, int[] rows, long[] keys, OperatorContext context) {
    this.order = order;
    this.vectors = order.getKeyVectors(batch);
    this.rows = rows;
    this.keys = keys;
    this.context = context;
  }

  /**
   * Row indexes ordered by group and then by the sort keys; group {@code g} is {@code
   * rows[starts[g], starts[g + 1])}. {@code firstKeys} is the first sort column in that order, if
   * the sort has produced it.
   */
  public record SortedGroups(int[] rows, int[] starts, @Nullable LongVector firstKeys) {
    public int getGroupCount() {
      return starts.length - 1;
    }

    /**
     * Returns {@code columns} of {@code batch} in sorted order; {@code firstColumn} is the first
     * sort column.
     */
    public Batch selectRows(
        Batch batch, List<Column> layout, List<Column> columns, @Nullable Column firstColumn) {
      int rowCount = starts[getGroupCount()];
      Vector[] vectors = new Vector[columns.size()];
      Arrays.setAll(
          vectors,
          index -> {
            Column column = columns.get(index);
            if (firstKeys != null && column.equals(firstColumn)) {
              return firstKeys;
            }
            FlatVector vector = FlatVector.create(column.type());
            vector.appendSelected(
                batch.getVector(ColumnLayout.getIndex(layout, column)), rows, 0, rowCount);
            return vector;
          });
      return new Batch(rowCount, vectors);
    }
  }

  public static int[] sortRows(Batch batch, RowOrder order, OperatorContext context) {
    int[] rows = IntStream.range(0, batch.getRowCount()).toArray();
    new RowSorter(batch, order, rows, new long[rows.length], context).sortRange(0, rows.length, 0);
    return rows;
  }

  /** Sorts within groups. Rows with a negative group id are left out. */
  public static SortedGroups sortGroups(
      Batch batch, int[] groupIds, int groupCount, RowOrder order, OperatorContext context) {
    int[] starts = new int[groupCount + 1];
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (groupIds[row] >= 0) {
        starts[groupIds[row] + 1]++;
      }
    }
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] += starts[group];
    }
    int[] rows = new int[starts[groupCount]];
    if (order.getKeyCount() > 0
        && order.getKeyVectors(batch)[0] instanceof LongVector longs
        && !longs.mayHaveNulls()) {
      return sortGroupsByLongs(batch, groupIds, starts, rows, order, context);
    }
    int[] positions = starts.clone();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (groupIds[row] >= 0) {
        rows[positions[groupIds[row]]++] = row;
      }
    }
    RowSorter sorter = new RowSorter(batch, order, rows, new long[rows.length], context);
    for (int group = 0; group < groupCount; group++) {
      sorter.sortRange(starts[group], starts[group + 1], 0);
    }
    return new SortedGroups(rows, starts, null);
  }

  /**
   * Moves the first sort key with the row indexes, which saves reading it at random indexes before
   * and after the sort.
   */
  private static SortedGroups sortGroupsByLongs(
      Batch batch,
      int[] groupIds,
      int[] starts,
      int[] rows,
      RowOrder order,
      OperatorContext context) {
    LongVector source = (LongVector) order.getKeyVectors(batch)[0];
    LongVector sorted = new LongVector(source.getType());
    sorted.reset(rows.length);
    long[] values = source.getValues();
    long[] keys = sorted.getValues();
    long inversion = order.getKey(0).isDescending() ? -1 : 0;
    int[] positions = starts.clone();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (groupIds[row] >= 0) {
        int position = positions[groupIds[row]]++;
        rows[position] = row;
        keys[position] = values[row] ^ inversion;
      }
    }
    RowSorter sorter = new RowSorter(batch, order, rows, keys, context);
    for (int group = 0; group + 1 < starts.length; group++) {
      sorter.countRows(starts[group + 1] - starts[group]);
      sorter.sortLoadedKeys(starts[group], starts[group + 1], 0, 0);
    }
    for (int i = 0; inversion != 0 && i < rows.length; i++) {
      keys[i] = ~keys[i];
    }
    return new SortedGroups(rows, starts, sorted);
  }

  private void countRows(int count) {
    uncheckedRowCount += count;
    if (uncheckedRowCount > CHECKPOINT_ROW_COUNT) {
      uncheckedRowCount = 0;
      context.checkpoint();
    }
  }

  private void sortRange(int from, int to, int keyIndex) {
    if (to - from < 2 || keyIndex == vectors.length) {
      return;
    }
    countRows(to - from);
    if (!vectors[keyIndex].mayHaveNulls()) {
      sortValues(from, to, keyIndex, 0);
      return;
    }
    boolean isNullsFirst = order.getKey(keyIndex).isNullsFirst();
    int boundary = separateNulls(from, to, vectors[keyIndex], isNullsFirst);
    sortRange(isNullsFirst ? from : boundary, isNullsFirst ? boundary : to, keyIndex + 1);
    sortValues(isNullsFirst ? boundary : from, isNullsFirst ? to : boundary, keyIndex, 0);
  }

  /** Moves the NULL rows to one end, stably, and returns where the second part starts. */
  private int separateNulls(int from, int to, FlatVector vector, boolean isNullsFirst) {
    int boundary = from;
    int deferredEnd = from;
    for (int i = from; i < to; i++) {
      if (vector.isNull(rows[i]) == isNullsFirst) {
        rows[boundary++] = rows[i];
      } else {
        keys[deferredEnd++] = rows[i];
      }
    }
    for (int i = from; i < deferredEnd; i++) {
      rows[boundary + i - from] = (int) keys[i];
    }
    return boundary;
  }

  private void sortValues(int from, int to, int keyIndex, int textDepth) {
    if (to - from < 2) {
      return;
    }
    FlatVector vector = vectors[keyIndex];
    boolean hasExactKeys = loadKeys(vector, from, to, textDepth);
    if (!hasExactKeys
        && !(vector instanceof NumericVector numerics && loadRoundedKeys(numerics, from, to))) {
      sortByComparison(from, to);
      return;
    }
    long inversion = order.getKey(keyIndex).isDescending() ? -1 : 0;
    for (int i = from; inversion != 0 && i < to; i++) {
      keys[i] = ~keys[i];
    }
    if (hasExactKeys) {
      sortLoadedKeys(from, to, keyIndex, textDepth);
      return;
    }
    radixSorter.sort(keys, rows, from, to);
    for (int start = from, end = from + 1; end <= to; end++) {
      if (end == to || keys[end] != keys[start]) {
        if (end - start > 1) {
          sortByComparison(start, end);
        }
        start = end;
      }
    }
  }

  /** Loads keys that may be equal for different numerics. Returns false if a value is too large. */
  private boolean loadRoundedKeys(NumericVector numerics, int from, int to) {
    Decimal128 value = new Decimal128();
    double maxMagnitude = 1;
    for (int i = from; i < to; i++) {
      if (!numerics.tryLoad(rows[i], value)) {
        return false;
      }
      maxMagnitude = Math.max(maxMagnitude, Math.abs(value.toApproximateDouble()));
    }
    int scale = SqlType.MAX_LONG_PRECISION - 1 - (int) Math.log10(maxMagnitude);
    for (int i = from; i < to; i++) {
      if (scale < 0
          || !numerics.tryLoad(rows[i], value)
          || !value.tryRound(scale, RoundingMode.DOWN)) {
        return false;
      }
      keys[i] = value.getLow();
    }
    return true;
  }

  /** Sorts by {@code keys}, which end up in order, and then each run of ties by the rest. */
  private void sortLoadedKeys(int from, int to, int keyIndex, int textDepth) {
    radixSorter.sort(keys, rows, from, to);
    long inversion = order.getKey(keyIndex).isDescending() ? -1 : 0;
    boolean isText = vectors[keyIndex] instanceof TextVector;
    int start = from;
    while (start < to && (isText || keyIndex + 1 < vectors.length)) {
      int end = start + 1;
      while (end < to && keys[end] == keys[start]) {
        end++;
      }
      if (end - start > 1) {
        long key = keys[start];
        if (isText && ((key ^ inversion) & 0xFF) > TEXT_PREFIX_BYTES) {
          sortValues(start, end, keyIndex, textDepth + TEXT_PREFIX_BYTES);
        } else {
          sortRange(start, end, keyIndex + 1);
        }
        Arrays.fill(keys, start, end, key);
      }
      start = end;
    }
  }

  /** Returns false if the values have no order-preserving long. */
  private boolean loadKeys(FlatVector vector, int from, int to, int textDepth) {
    switch (vector) {
      case LongVector longs -> {
        long[] values = longs.getValues();
        for (int i = from; i < to; i++) {
          keys[i] = values[rows[i]];
        }
      }
      case DoubleVector doubles -> {
        for (int i = from; i < to; i++) {
          keys[i] = DoubleVector.toOrderedLong(doubles.getValues()[rows[i]] + 0.0);
        }
      }
      case TextVector text -> {
        for (int i = from; i < to; i++) {
          keys[i] = getTextKey(text, rows[i], textDepth);
        }
        return textDepth < MAX_TEXT_DEPTH;
      }
      case NumericVector numerics -> {
        byte scale = numerics.getScales()[rows[from]];
        for (int i = from; i < to; i++) {
          if (scale == NumericVector.WIDE || numerics.getScales()[rows[i]] != scale) {
            return false;
          }
          keys[i] = numerics.getUnscaled()[rows[i]];
        }
      }
      case IntervalVector intervals -> {
        for (int i = from; i < to; i++) {
          if (!intervals.hasExactSpan(rows[i])) {
            return false;
          }
          keys[i] = intervals.getSpan(rows[i]);
        }
      }
      case ObjectVector _, BinaryVector _ -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns seven bytes from {@code depth}, then the remaining length, which is 8 if more follows.
   */
  private static long getTextKey(TextVector text, int row, int depth) {
    int start = text.getOffsets()[row] + depth;
    int length = Math.min(text.getOffsets()[row + 1] - start, TEXT_PREFIX_BYTES + 1);
    long key = 0;
    for (int i = 0; i < TEXT_PREFIX_BYTES; i++) {
      key = (key << 8) | (i < length ? text.getBytes()[start + i] & 0xFF : 0);
    }
    return ((key << 8) | length) ^ Long.MIN_VALUE;
  }

  private void sortByComparison(int from, int to) {
    Integer[] boxed = new Integer[to - from];
    Arrays.setAll(boxed, i -> rows[from + i]);
    Arrays.sort(boxed, (left, right) -> order.compareRows(vectors, left, vectors, right));
    for (int i = from; i < to; i++) {
      rows[i] = boxed[i - from];
    }
  }
}
