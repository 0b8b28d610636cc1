package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ScratchArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the first {@code count} rows of each key. Candidates collect in a buffer that is sorted and
 * cut whenever it has doubled; after that, the last kept row of a key rejects most new rows with
 * one comparison.
 */
final class SortingTopRows implements TopRows {
  private static final int NO_THRESHOLD = -1;
  private static final int MIN_BUFFER_ROW_COUNT = 2048;

  private final List<SqlType> types;
  private final int[] keyIndexes;
  private final RowOrder order;
  private final long count;
  private final OperatorContext context;
  private final GroupIdTable groups;
  private int[] groupIds = new int[0];
  private int[] candidates = new int[0];
  private BatchBuilder buffer;
  private int[] bufferGroupIds = new int[0];
  private int[] thresholdRows = new int[0];
  // For a first sort key of type LONG: a row whose key, inverted if descending, is greater cannot
  // be kept.
  private long[] thresholdKeys = new long[0];
  private int keptRowCount;

  SortingTopRows(
      List<Column> layout,
      List<Column> keys,
      List<SortKey> order,
      long count,
      OperatorContext context) {
    this.types = ColumnLayout.getTypes(layout);
    this.keyIndexes = ColumnLayout.getIndexes(layout, keys);
    this.order = new RowOrder(layout, order);
    this.count = count;
    this.context = context;
    this.groups = new GroupIdTable(ColumnLayout.getTypes(keys));
    this.buffer = new BatchBuilder(types);
  }

  @Override
  public void addBatch(Batch batch) {
    groupIds = ScratchArrays.reserveRows(groupIds, batch.getRowCount());
    candidates = ScratchArrays.reserveRows(candidates, batch.getRowCount());
    if (keyIndexes.length > 0 || groups.getGroupCount() == 0) {
      groups.insertGroups(batch.selectColumns(keyIndexes), groupIds);
    }
    if (thresholdRows.length < groups.getGroupCount()) {
      int oldLength = thresholdRows.length;
      thresholdRows = Arrays.copyOf(thresholdRows, 2 * groups.getGroupCount());
      thresholdKeys = Arrays.copyOf(thresholdKeys, thresholdRows.length);
      Arrays.fill(thresholdRows, oldLength, thresholdRows.length, NO_THRESHOLD);
      Arrays.fill(thresholdKeys, oldLength, thresholdKeys.length, Long.MAX_VALUE);
    }
    int candidateCount = selectCandidates(batch);
    int start = buffer.getRowCount();
    buffer.appendSelected(batch, candidates, 0, candidateCount);
    if (bufferGroupIds.length < buffer.getRowCount()) {
      bufferGroupIds = Arrays.copyOf(bufferGroupIds, 2 * buffer.getRowCount());
    }
    for (int i = 0; i < candidateCount; i++) {
      bufferGroupIds[start + i] = groupIds[candidates[i]];
    }
    if (buffer.getRowCount() >= 2L * keptRowCount + MIN_BUFFER_ROW_COUNT) {
      cutBuffer();
    }
  }

  private int selectCandidates(Batch batch) {
    FlatVector[] keys = order.getKeyVectors(batch);
    FlatVector[] bufferKeys = order.getKeyVectors(buffer.toBatch());
    long[] firstKeys =
        keys.length > 0 && keys[0] instanceof LongVector longs ? longs.getValues() : null;
    long inversion = getInversion();
    int candidateCount = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      int group = groupIds[row];
      if (firstKeys != null
          && (firstKeys[row] ^ inversion) > thresholdKeys[group]
          && !keys[0].isNull(row)) {
        continue;
      }
      if (thresholdRows[group] == NO_THRESHOLD
          || order.compareRows(keys, row, bufferKeys, thresholdRows[group]) < 0) {
        candidates[candidateCount++] = row;
      }
    }
    return candidateCount;
  }

  private long getInversion() {
    return order.getKeyCount() > 0 && order.getKey(0).isDescending() ? -1 : 0;
  }

  private void cutBuffer() {
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(
            buffer.toBatch(), bufferGroupIds, groups.getGroupCount(), order, context);
    FlatVector[] keys = order.getKeyVectors(buffer.toBatch());
    int[] rows = sorted.rows();
    keptRowCount = 0;
    for (int group = 0; group < sorted.getGroupCount(); group++) {
      int start = sorted.starts()[group];
      int size = (int) Math.min(count, sorted.starts()[group + 1] - start);
      for (int i = 0; i < size; i++) {
        bufferGroupIds[keptRowCount] = group;
        rows[keptRowCount++] = rows[start + i];
      }
      if (size == count && size > 0) {
        thresholdRows[group] = keptRowCount - 1;
        int lastRow = rows[keptRowCount - 1];
        thresholdKeys[group] =
            keys.length > 0 && keys[0] instanceof LongVector longs && !longs.isNull(lastRow)
                ? longs.getValues()[lastRow] ^ getInversion()
                : Long.MAX_VALUE;
      }
    }
    BatchBuilder kept = new BatchBuilder(types);
    kept.appendSelected(buffer.toBatch(), rows, 0, keptRowCount);
    buffer = kept;
  }

  @Override
  public BatchSource finish() {
    cutBuffer();
    return new BatchSlicer(buffer.toBatch());
  }

  @Override
  public long getRetainedBytes() {
    return 2 * buffer.getRetainedBytes()
        + groups.getRetainedBytes()
        + 12L * thresholdRows.length
        + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount();
  }
}
