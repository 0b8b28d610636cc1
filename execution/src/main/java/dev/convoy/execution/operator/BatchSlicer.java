package dev.convoy.execution.operator;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.RowSelector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Returns the rows of one batch of any size in batches of the usual size. */
public final class BatchSlicer implements BatchSource {
  private final Batch batch;
  private final int @Nullable [] rows;
  private final int rowCount;
  private final BatchBuilder output;
  private final RowSelector selector;
  private int[] selectedRows = new int[0];
  private int position;
  private final long maxRowBytes;

  public BatchSlicer(Batch batch) {
    this(batch, null, batch.getRowCount());
  }

  /** Returns a slicer that keeps the dictionaries of {@code batch}. */
  public static BatchSlicer createEncoded(Batch batch) {
    int rowCount = batch.getRowCount();
    boolean hasDictionary =
        IntStream.range(0, batch.getColumnCount())
            .anyMatch(column -> batch.getVector(column) instanceof DictionaryVector);
    return new BatchSlicer(batch, hasDictionary ? listRows(rowCount) : null, rowCount);
  }

  private static int[] listRows(int rowCount) {
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    return rows;
  }

  /** Returns only the rows at the first {@code rowCount} indexes of {@code rows}, in that order. */
  public BatchSlicer(Batch batch, int @Nullable [] rows, int rowCount) {
    this.batch = batch;
    this.rows = rows;
    this.rowCount = rowCount;
    this.maxRowBytes = BatchSizes.measureWidestRow(batch);
    this.output = new BatchBuilder(batch.getTypes());
    this.selector = new RowSelector(batch.getTypes());
  }

  @Override
  public @Nullable Batch readBatch() {
    int count = countNextRows();
    if (count == 0) {
      return null;
    }
    int start = position;
    position += count;
    if (rows == null) {
      output.clear();
      output.appendRange(batch, start, count);
      return output.toBatch();
    }
    if (selectedRows.length < count) {
      selectedRows = new int[count];
    }
    System.arraycopy(rows, start, selectedRows, 0, count);
    return selector.selectRows(batch, selectedRows, count);
  }

  private int countNextRows() {
    int maxCount = Math.min(Batch.MAX_ROW_COUNT, rowCount - position);
    if (maxCount * maxRowBytes <= BatchSizes.TARGET_BYTES) {
      return maxCount;
    }
    int count = 0;
    for (long byteCount = 0; count < maxCount && byteCount < BatchSizes.TARGET_BYTES; count++) {
      int row = rows == null ? position + count : rows[position + count];
      byteCount += BatchSizes.measureRows(batch, row, row + 1);
    }
    return count;
  }

  @Override
  public void close() {}
}
