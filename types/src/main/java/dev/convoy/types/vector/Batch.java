package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows as one vector per column. There is no selection vector: every row counts. There may be no
 * column.
 */
public final class Batch {
  /** The most rows in a batch that a scan or an operator returns. */
  public static final int MAX_ROW_COUNT = 2048;

  private static final int MIN_WIDE_VALUE_BYTES = 128;

  private final Vector[] vectors;
  private final int rowCount;
  private final boolean isImmutable;

  public Batch(int rowCount, Vector... vectors) {
    this(rowCount, vectors, false);
  }

  private Batch(int rowCount, Vector[] vectors, boolean isImmutable) {
    this.isImmutable = isImmutable;
    this.vectors = vectors;
    this.rowCount = rowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return vectors.length;
  }

  public Vector getVector(int columnIndex) {
    return vectors[columnIndex];
  }

  /** Returns the boxed values of one row. */
  public List<@Nullable Object> getRow(int row) {
    List<@Nullable Object> values = new ArrayList<>(vectors.length);
    for (Vector vector : vectors) {
      values.add(vector.getValue(row));
    }
    return values;
  }

  /** Returns a view of the columns at {@code columnIndexes}. */
  public Batch selectColumns(int[] columnIndexes) {
    Vector[] selected = new Vector[columnIndexes.length];
    Arrays.setAll(selected, i -> vectors[columnIndexes[i]]);
    return new Batch(rowCount, selected, isImmutable);
  }

  /**
   * Returns these rows in vectors that nobody modifies: this batch if it is such a copy already.
   */
  public Batch toImmutable() {
    return isImmutable ? this : new Batch(rowCount, copyEncoded().vectors, true);
  }

  public List<SqlType> getTypes() {
    return Arrays.stream(vectors).map(Vector::getType).toList();
  }

  /** Returns a view of these columns followed by those of {@code other}, which has as many rows. */
  public Batch appendColumns(Batch other) {
    Vector[] combined =
        Arrays.copyOf(vectors, vectors.length + other.vectors.length, Vector[].class);
    System.arraycopy(other.vectors, 0, combined, vectors.length, other.vectors.length);
    return new Batch(rowCount, combined);
  }

  /** Returns a copy that the caller owns, with dictionaries shared and constants kept. */
  public Batch copyEncoded() {
    Vector[] copies = new Vector[vectors.length];
    Arrays.setAll(
        copies,
        i ->
            switch (vectors[i]) {
              case DictionaryVector encoded ->
                  new DictionaryVector(
                      encoded.getDictionary(),
                      Arrays.copyOf(encoded.getIndexes(), rowCount),
                      rowCount);
              case ConstantVector constant ->
                  ConstantVector.of(constant.getType(), constant.getValue(0), rowCount);
              case FlatVector flat -> {
                FlatVector copy = FlatVector.create(flat.getType());
                copy.appendRange(flat, 0, rowCount);
                yield copy;
              }
            });
    return new Batch(rowCount, copies);
  }

  /** Returns a flat copy that the caller owns. */
  public Batch copy() {
    BatchBuilder builder = new BatchBuilder(getTypes());
    builder.appendAll(this);
    return builder.toBatch();
  }

  /**
   * Returns the heap size of the vectors. Wide encoded values count as flat, which a copy may be.
   */
  public long getRetainedBytes() {
    long byteCount = 0;
    for (Vector vector : vectors) {
      byteCount +=
          vector instanceof FlatVector flat
              ? flat.getRetainedBytes()
              : estimateEncodedBytes(vector);
    }
    return byteCount;
  }

  private long estimateEncodedBytes(Vector vector) {
    long entryBytes = 0;
    if (vector instanceof ConstantVector constant) {
      entryBytes = BatchSizes.measureRows(constant.getSingleRow(), 0, 1);
    } else if (vector instanceof DictionaryVector encoded
        && encoded.getDictionary() instanceof BytesVector entries) {
      entryBytes = entries.getOffsets()[entries.getRowCount()] / Math.max(1, entries.getRowCount());
    }
    // The mean size of the entries says nothing about how many rows have the wide ones.
    return entryBytes < MIN_WIDE_VALUE_BYTES
        ? (long) Integer.BYTES * rowCount
        : BatchSizes.measureRows(vector, 0, rowCount);
  }
}
