package dev.convoy.execution.buffer;

import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Collects batches, and concatenates them once, at their final size. Text with few distinct values
 * stays encoded.
 */
public final class RowBuffer {
  private static final int MAX_DICTIONARY_SIZE = 256;

  private final List<SqlType> types;
  private final List<Batch> batches = new ArrayList<>();
  private int rowCount;
  private long byteCount;

  public RowBuffer(List<SqlType> types) {
    this.types = types;
  }

  /** Adds a copy of {@code batch}. */
  public void addBatch(Batch batch) {
    Batch copy = batch.toImmutable();
    batches.add(copy);
    rowCount = Math.addExact(rowCount, copy.getRowCount());
    // An encoded column may become flat.
    byteCount +=
        Math.max(copy.getRetainedBytes(), (long) Long.BYTES * types.size() * copy.getRowCount());
  }

  public List<Batch> getBatches() {
    return batches;
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    return byteCount;
  }

  /**
   * Moves the rows to a source of ordinary batches, which releases each batch that it has returned.
   */
  public BatchSource openReader() {
    Queue<Batch> remaining = new ArrayDeque<>(batches);
    clear();
    return new Concatenation(
        () -> remaining.isEmpty() ? null : BatchSource.of(List.of(remaining.remove())),
        remaining::clear);
  }

  /** Returns all rows as one batch, and empties this buffer. */
  public Batch removeRows() {
    Vector[] vectors = new Vector[types.size()];
    for (int column = 0; column < vectors.length; column++) {
      Vector encoded = encodeColumn(column);
      vectors[column] = encoded != null ? encoded : flattenColumn(column);
    }
    Batch rows = new Batch(rowCount, vectors);
    clear();
    return rows;
  }

  private void clear() {
    batches.clear();
    rowCount = 0;
    byteCount = 0;
  }

  private FlatVector flattenColumn(int column) {
    FlatVector vector = FlatVector.create(types.get(column));
    vector.reserveRows(rowCount);
    batches.forEach(batch -> vector.appendAll(batch.getVector(column)));
    return vector;
  }

  private @Nullable Vector encodeColumn(int column) {
    SqlType type = types.get(column);
    if (type.getPhysicalType() != PhysicalType.TEXT
        || !type.isEqualityIdentity()
        || rowCount <= Batch.MAX_ROW_COUNT) {
      return null;
    }
    GroupIdTable dictionary = new GroupIdTable(List.of(type));
    int[] indexes = new int[rowCount];
    int[] batchIndexes = new int[Batch.MAX_ROW_COUNT];
    int offset = 0;
    for (Batch batch : batches) {
      dictionary.insertGroups(
          new Batch(batch.getRowCount(), batch.getVector(column)), batchIndexes);
      if (dictionary.getGroupCount() > MAX_DICTIONARY_SIZE) {
        return null;
      }
      System.arraycopy(batchIndexes, 0, indexes, offset, batch.getRowCount());
      offset += batch.getRowCount();
    }
    return new DictionaryVector(
        dictionary.getGroupKeys().getVector(0).flatten(), indexes, rowCount);
  }
}
