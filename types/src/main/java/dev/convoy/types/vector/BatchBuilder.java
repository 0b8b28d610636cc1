package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates any number of rows in flat vectors. */
public final class BatchBuilder {
  private final FlatVector[] vectors;
  private int rowCount;

  public BatchBuilder(List<SqlType> types) {
    vectors = FlatVector.createAll(types);
  }

  public int getRowCount() {
    return rowCount;
  }

  public FlatVector getVector(int columnIndex) {
    return vectors[columnIndex];
  }

  public void appendAll(Batch batch) {
    appendRange(batch, 0, batch.getRowCount());
  }

  public void appendRange(Batch batch, int offset, int count) {
    for (int i = 0; i < vectors.length; i++) {
      vectors[i].appendRange(batch.getVector(i), offset, count);
    }
    rowCount += count;
  }

  /** Appends the rows of {@code batch} at {@code rows[offset, offset + count)}. */
  public void appendSelected(Batch batch, int[] rows, int offset, int count) {
    for (int i = 0; i < vectors.length; i++) {
      vectors[i].appendSelected(batch.getVector(i), rows, offset, count);
    }
    rowCount += count;
  }

  public void appendRow(Batch batch, int row) {
    for (int i = 0; i < vectors.length; i++) {
      vectors[i].appendRow(batch.getVector(i), row);
    }
    rowCount++;
  }

  /** Appends one row of boxed values. */
  public void appendValues(List<? extends @Nullable Object> values) {
    for (int i = 0; i < vectors.length; i++) {
      vectors[i].appendValue(values.get(i));
    }
    rowCount++;
  }

  /**
   * Makes room for {@code totalCount} rows, whose text is as long as that of the present rows on
   * average.
   */
  public void reserveRows(int totalCount) {
    for (FlatVector vector : vectors) {
      vector.reserveRows(totalCount);
      if (vector instanceof BytesVector text && rowCount > 0) {
        long byteCount = (long) text.getOffsets()[rowCount] * totalCount / rowCount;
        text.reserveBytes(Math.toIntExact(byteCount + byteCount / 16));
      }
    }
  }

  public void clear() {
    for (FlatVector vector : vectors) {
      vector.clear();
    }
    rowCount = 0;
  }

  /** Returns a view of the rows, valid until this builder changes. */
  public Batch toBatch() {
    return new Batch(rowCount, vectors);
  }

  public long getRetainedBytes() {
    return toBatch().getRetainedBytes();
  }

  /**
   * Returns the further memory that an append needs: all vectors may double, and the largest is
   * copied.
   */
  public long getGrowthBytes() {
    long byteCount = 0;
    for (FlatVector vector : vectors) {
      byteCount = Math.max(byteCount, vector.getRetainedBytes());
    }
    return getRetainedBytes() + byteCount / 2;
  }
}
