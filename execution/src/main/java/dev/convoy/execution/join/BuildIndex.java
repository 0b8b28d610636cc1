package dev.convoy.execution.join;

import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.ScratchArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Groups the build rows by some leading columns of their layout. */
final class BuildIndex {
  private final int[] columnIndexes;
  private final GroupIdTable table;
  private int[] batchGroupIds = new int[0];
  // Null while every row has had a new key, so that its group id is its row number.
  private int @Nullable [] rowGroupIds;
  private int rowCount;

  BuildIndex(List<SqlType> types, int[] columnIndexes) {
    this.columnIndexes = columnIndexes;
    this.table = new GroupIdTable(types.subList(0, columnIndexes.length));
  }

  GroupIdTable getTable() {
    return table;
  }

  int getGroupId(int row) {
    return rowGroupIds == null ? row : rowGroupIds[row];
  }

  void addRows(Batch batch) {
    int count = batch.getRowCount();
    batchGroupIds = ScratchArrays.reserveRows(batchGroupIds, batch.getRowCount());
    table.insertGroups(batch.selectColumns(columnIndexes), batchGroupIds);
    if (table.getGroupCount() < rowCount + count) {
      int[] groupIds = getRowGroupIds();
      if (groupIds.length < rowCount + count) {
        groupIds = Arrays.copyOf(groupIds, Math.max(rowCount + count, rowCount + (rowCount >> 1)));
      }
      System.arraycopy(batchGroupIds, 0, groupIds, rowCount, count);
      rowGroupIds = groupIds;
    }
    rowCount += count;
  }

  /** Adds the rows of {@code batch} that have a new key, and returns them. */
  Batch addDistinctRows(Batch batch, RowSelector selector) {
    batchGroupIds = ScratchArrays.reserveRows(batchGroupIds, batch.getRowCount());
    table.insertGroups(batch.selectColumns(columnIndexes), batchGroupIds);
    int newCount = table.getGroupCount() - rowCount;
    rowCount += newCount;
    return newCount == batch.getRowCount()
        ? batch
        : selector.selectRows(batch, table.getNewRows(), newCount);
  }

  private int[] getRowGroupIds() {
    return rowGroupIds == null ? IntStream.range(0, rowCount).toArray() : rowGroupIds;
  }

  RowChains createChains() {
    return rowGroupIds == null ? RowChains.IDENTITY : createChains(_ -> true);
  }

  RowChains createChains(IntPredicate isIncluded) {
    return RowChains.create(getRowGroupIds(), rowCount, table.getGroupCount(), isIncluded);
  }

  /** Returns the heap size, including the chains that will be created. */
  long getRetainedBytes() {
    return table.getRetainedBytes()
        + (rowGroupIds == null ? 0 : 8L * rowGroupIds.length + 4L * table.getGroupCount());
  }
}
