package dev.convoy.storage.table;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Some columns of recent rows. Flat vectors repeat the initial value of an added column for every
 * row, so callers must read a bounded number of rows at a time.
 */
public final class RecentValues {
  public static final RecentValues EMPTY = new RecentValues(List.of(), 0);

  private final List<RecentColumn> columns;
  private final int rowCount;

  RecentValues(List<RecentColumn> columns, int rowCount) {
    this.columns = columns;
    this.rowCount = rowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the rows {@code [start, end)}. The caller must not modify them. */
  public Batch readRange(int start, int end) {
    return new Batch(
        end - start,
        columns.stream().map(column -> column.readRange(start, end)).toArray(Vector[]::new));
  }

  public Batch readRows(int[] rows) {
    return new Batch(
        rows.length, columns.stream().map(column -> column.readRows(rows)).toArray(Vector[]::new));
  }

  public RecentValues copyRows(int[] rows) {
    return new RecentValues(
        columns.stream().map(column -> column.copyRows(rows)).toList(), rows.length);
  }

  RecentValues selectColumns(int[] columnIndexes) {
    return new RecentValues(Arrays.stream(columnIndexes).mapToObj(columns::get).toList(), rowCount);
  }

  List<RecentColumn> getColumns() {
    return columns;
  }

  /** Returns about the size of {@code row} in flat vectors. It depends only on its values. */
  public long estimateDecodedBytes(int row) {
    long byteCount = 0;
    for (RecentColumn column : columns) {
      byteCount += column.estimateDecodedBytes(row);
    }
    return byteCount;
  }
}
