package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable vector with one slot per row. Its arrays may be longer than the row count.
 */
public abstract sealed class FlatVector implements Vector
    permits LongVector, DoubleVector, BytesVector, NumericVector, IntervalVector, ObjectVector {
  private static final boolean[] NO_NULLS = new boolean[0];
  private static final int MAX_DOUBLED_CAPACITY = 1 << 18;

  final SqlType type;
  int rowCount;
  private int capacity;
  private boolean hasNulls;
  // All false while hasNulls is false; at least capacity long while it is true.
  private boolean[] nulls = NO_NULLS;

  FlatVector(SqlType type) {
    this.type = type;
  }

  /** Creates an empty vector of the class that holds {@code type}. */
  public static FlatVector create(SqlType type) {
    return switch (type.getPhysicalType()) {
      case LONG -> new LongVector(type);
      case DOUBLE -> new DoubleVector(type);
      case TEXT -> new TextVector(type);
      case NUMERIC -> new NumericVector(type);
      case INTERVAL -> new IntervalVector(type);
      case BINARY -> new BinaryVector(type);
      case OBJECT -> new ObjectVector(type);
    };
  }

  /** Creates a vector of boxed values. */
  public static FlatVector of(SqlType type, List<? extends @Nullable Object> values) {
    FlatVector vector = create(type);
    values.forEach(vector::appendValue);
    return vector;
  }

  @Override
  public final SqlType getType() {
    return type;
  }

  @Override
  public final int getRowCount() {
    return rowCount;
  }

  @Override
  public final boolean mayHaveNulls() {
    return hasNulls;
  }

  @Override
  public final boolean isNull(int row) {
    return hasNulls && nulls[row];
  }

  @Override
  public final @Nullable Object getValue(int row) {
    return isNull(row) ? null : box(row);
  }

  @Override
  public final FlatVector flatten() {
    return this;
  }

  /** Returns the NULL flags, or null if no row is NULL. */
  public final boolean @Nullable [] getNulls() {
    return hasNulls ? nulls : null;
  }

  /** Returns the NULL flags for the owner to write. From then on {@link #mayHaveNulls} is true. */
  public final boolean[] getWritableNulls() {
    if (nulls.length < capacity) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
    hasNulls = true;
    return nulls;
  }

  public final void setNull(int row) {
    getWritableNulls()[row] = true;
  }

  /** Removes all rows and keeps the arrays. */
  public final void clear() {
    reset(0);
  }

  /** Sets the row count, with no NULL and unspecified values, for the owner to fill the arrays. */
  public final void reset(int newRowCount) {
    if (hasNulls) {
      Arrays.fill(nulls, 0, rowCount, false);
      hasNulls = false;
    }
    rowCount = 0;
    releaseValues();
    extend(newRowCount);
  }

  /**
   * Adds {@code count} non-NULL rows with unspecified values, and returns the index of the first.
   * Arrays may be replaced.
   */
  public final int extend(int count) {
    int start = rowCount;
    rowCount = Math.addExact(start, count);
    reserveRows(rowCount);
    return start;
  }

  /** Makes room for {@code totalCount} rows. Arrays may be replaced. */
  public final void reserveRows(int totalCount) {
    if (totalCount > capacity) {
      // Small vectors double, which halves the copying; large ones keep less slack.
      capacity =
          Math.max(
              totalCount,
              Math.max(4, capacity + (capacity < MAX_DOUBLED_CAPACITY ? capacity : capacity >> 1)));
      growValues(capacity);
      if (hasNulls) {
        nulls = Arrays.copyOf(nulls, Math.max(capacity, nulls.length));
      }
    }
  }

  public final void appendNull() {
    int row = extend(1);
    storeNull(row);
    setNull(row);
  }

  /** Appends a boxed value. */
  public final void appendValue(@Nullable Object value) {
    if (value == null) {
      appendNull();
    } else {
      unbox(extend(1), value);
    }
  }

  /** Appends one row of {@code source}, which has the same representation. */
  public final void appendRow(Vector source, int row) {
    switch (source) {
      case FlatVector flat -> {
        if (flat.isNull(row)) {
          appendNull();
        } else {
          copyRange(flat, row, extend(1), 1);
        }
      }
      case DictionaryVector encoded ->
          appendRow(encoded.getDictionary(), encoded.getIndexes()[row]);
      case ConstantVector constant -> appendRow(constant.getSingleRow(), 0);
    }
  }

  /** Appends all rows of {@code source}. */
  public final void appendAll(Vector source) {
    appendRange(source, 0, source.getRowCount());
  }

  /** Appends {@code count} rows of {@code source}, starting at {@code offset}. */
  public final void appendRange(Vector source, int offset, int count) {
    switch (source) {
      case FlatVector flat -> {
        if (count == 0) {
          return;
        }
        int start = extend(count);
        copyRange(flat, offset, start, count);
        if (flat.hasNulls) {
          System.arraycopy(flat.nulls, offset, getWritableNulls(), start, count);
        }
      }
      case DictionaryVector encoded ->
          appendSelected(encoded.getDictionary(), encoded.getIndexes(), offset, count);
      case ConstantVector constant ->
          appendSelected(constant.getSingleRow(), new int[count], 0, count);
    }
  }

  /**
   * Appends the rows of {@code source} at the non-negative indexes {@code rows[offset, offset +
   * count)}.
   */
  public final void appendSelected(Vector source, int[] rows, int offset, int count) {
    switch (source) {
      case FlatVector flat -> {
        int start = extend(count);
        copySelected(flat, rows, offset, start, count);
        if (flat.hasNulls) {
          boolean[] sourceNulls = flat.nulls;
          boolean[] targetNulls = getWritableNulls();
          for (int i = 0; i < count; i++) {
            targetNulls[start + i] = sourceNulls[rows[offset + i]];
          }
        }
      }
      case DictionaryVector encoded -> {
        int[] indexes = encoded.getIndexes();
        int[] selected = new int[count];
        for (int i = 0; i < count; i++) {
          selected[i] = indexes[rows[offset + i]];
        }
        appendSelected(encoded.getDictionary(), selected, 0, count);
      }
      case ConstantVector constant -> appendRange(constant, 0, count);
    }
  }

  /** Returns the heap size of the arrays. */
  public final long getRetainedBytes() {
    return nulls.length + getValueBytes();
  }

  /** Compares two non-NULL rows in SQL order. {@code other} has the same representation. */
  public abstract int compareRows(int row, FlatVector other, int otherRow);

  abstract Object box(int row);

  abstract void unbox(int row, Object value);

  abstract void growValues(int newCapacity);

  abstract void copyRange(FlatVector source, int offset, int start, int count);

  abstract void copySelected(FlatVector source, int[] rows, int offset, int start, int count);

  abstract long getValueBytes();

  void storeNull(int row) {}

  void releaseValues() {}

  static FlatVector[] createAll(List<SqlType> types) {
    FlatVector[] vectors = new FlatVector[types.size()];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = create(types.get(i));
    }
    return vectors;
  }
}
