package dev.convoy.storage.table;

import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of {@link RecentValues}. An added column is <em>sparse</em>: it stores its initial
 * value once, and the rows that have another. What it stores thus depends only on the values.
 */
final class RecentColumn {
  // This object, its vector and the headers of their arrays.
  private static final int OVERHEAD_BYTES = 144;

  // A sparse column has its initial value first, and then one value for each of storedRows.
  private final FlatVector values;
  private @Nullable Object initialValue;
  private int @Nullable [] storedRows;
  private @Nullable RecentKeyIndex keyIndex;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  private RecentColumn(SqlType type) {
    values = FlatVector.create(type);
  }

  static RecentColumn createDense(SqlType type) {
    return new RecentColumn(type);
  }

  static RecentColumn createSparse(SqlType type, @Nullable Object initialValue) {
    RecentColumn column = new RecentColumn(type);
    column.storedRows = new int[0];
    column.values.appendValue(initialValue);
    column.initialValue = column.values.getValue(0);
    column.includeInRange(0);
    return column;
  }

  /**
   * Sets {@code count} rows from {@code firstRow} on, which follow all rows set so far, to those of
   * {@code source} from {@code offset} on.
   */
  void appendValues(int firstRow, Vector source, int offset, int count) {
    if (storedRows == null) {
      values.appendRange(source, offset, count);
      includeInRange(values.getRowCount() - count);
      return;
    }
    for (int i = 0; i < count; i++) {
      if (!Objects.equals(initialValue, source.getValue(offset + i))) {
        storeValue(firstRow + i, source, offset + i);
      }
    }
  }

  /** See {@link RecentKeyIndex#findRows}. */
  int @Nullable [] findKeyRows(long[] hashes) {
    return storedRows == null
        ? getKeyIndex().findRows(values.getRowCount(), this::hashRow, hashes)
        : null;
  }

  long hashRow(int row) {
    return VectorHasher.hashRow(values, findIndex(row));
  }

  private synchronized RecentKeyIndex getKeyIndex() {
    keyIndex = keyIndex == null ? new RecentKeyIndex() : keyIndex;
    return keyIndex;
  }

  private void storeValue(int row, Vector source, int sourceRow) {
    int index = values.getRowCount();
    if (storedRows != null) {
      storedRows = index > storedRows.length ? Arrays.copyOf(storedRows, 2 * index) : storedRows;
      storedRows[index - 1] = row;
    }
    values.appendRow(source, sourceRow);
    includeInRange(index);
  }

  private void includeInRange(int firstIndex) {
    if (values instanceof LongVector longs) {
      for (int index = firstIndex; index < longs.getRowCount(); index++) {
        if (!longs.isNull(index)) {
          minimum = Math.min(minimum, longs.getValues()[index]);
          maximum = Math.max(maximum, longs.getValues()[index]);
        }
      }
    }
  }

  /** Returns the index in {@link #values} of the value of {@code row}. */
  private int findIndex(int row) {
    return storedRows == null
        ? row
        : Math.max(0, Arrays.binarySearch(storedRows, 0, values.getRowCount() - 1, row) + 1);
  }

  boolean hasInitialValue(int row) {
    return storedRows != null && findIndex(row) == 0;
  }

  /** The column must be LONG. */
  long getLong(int row) {
    return ((LongVector) values).getValues()[findIndex(row)];
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  /** Returns whether a LONG column may have a non-NULL value in {@code set}. */
  boolean mayOverlap(ValueSet set) {
    return set.overlaps(minimum, maximum);
  }

  /** The column must be LONG. */
  boolean isMember(int row, ValueSet set) {
    return values.isNull(findIndex(row))
        ? set.containsNull()
        : set.overlaps(getLong(row), getLong(row));
  }

  /** Returns the rows {@code [start, end)}, which may be a view until the next append. */
  FlatVector readRange(int start, int end) {
    if (storedRows == null && start == 0 && end == values.getRowCount()) {
      return values;
    }
    int[] rows = new int[end - start];
    Arrays.setAll(rows, i -> start + i);
    return readRows(rows);
  }

  FlatVector readRows(int[] rows) {
    FlatVector selected = FlatVector.create(values.getType());
    int[] indexes = storedRows == null ? rows : Arrays.stream(rows).map(this::findIndex).toArray();
    selected.appendSelected(values, indexes, 0, indexes.length);
    return selected;
  }

  RecentColumn copyRows(int[] rows) {
    if (storedRows == null) {
      RecentColumn copy = createDense(values.getType());
      copy.values.appendSelected(values, rows, 0, rows.length);
      copy.includeInRange(0);
      return copy;
    }
    RecentColumn copy = createSparse(values.getType(), initialValue);
    for (int row = 0; row < rows.length; row++) {
      int index = findIndex(rows[row]);
      if (index > 0) {
        copy.storeValue(row, values, index);
      }
    }
    return copy;
  }

  long estimateDecodedBytes(int row) {
    int index = findIndex(row);
    return SegmentWriter.estimateDecodedBytes(values, index, index + 1);
  }

  /** Returns the decoded size of the stored values, in which the initial value counts once. */
  long estimateStoredBytes() {
    return SegmentWriter.estimateDecodedBytes(values, 0, values.getRowCount());
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + values.getRetainedBytes()
        + (keyIndex == null ? 0 : keyIndex.estimateHeapBytes())
        + (storedRows == null ? 0 : (long) Integer.BYTES * storedRows.length);
  }
}
