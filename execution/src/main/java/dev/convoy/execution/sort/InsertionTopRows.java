package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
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
 * Keeps a few rows per key in a sorted list. Each entry has a <em>prefix</em>, a long that orders
 * as the first sort key does, so that rows are compared in full only on a tie.
 */
final class InsertionTopRows implements TopRows {
  static final int MAX_COUNT = 8;

  private static final int EMPTY = -1;
  private static final int COMPACTION_SLACK = 1 << 16;

  private final List<SqlType> types;
  private final int[] keyIndexes;
  private final RowOrder order;
  private final int count;
  private final GroupIdTable groups;
  private int[] groupIds = new int[0];
  private long[] rowPrefixes = new long[0];
  private int[] candidates = new int[0];
  // The key and the halved prefix of a later candidate, at the low bits of the key's group id.
  private int[] slotGroupIds = new int[0];
  private long[] slotPrefixes = new long[0];
  private BatchBuilder buffer;
  // Group g has the entries from g * count. A row past the buffer's end is a candidate of the
  // batch.
  private long[] entryPrefixes = new long[0];
  private int[] entryRows = new int[0];
  private int keptRowCount;

  InsertionTopRows(List<Column> layout, List<Column> keys, List<SortKey> order, int count) {
    this.types = ColumnLayout.getTypes(layout);
    this.keyIndexes = ColumnLayout.getIndexes(layout, keys);
    this.order = new RowOrder(layout, order);
    this.count = count;
    this.groups = new GroupIdTable(ColumnLayout.getTypes(keys));
    this.buffer = new BatchBuilder(types);
  }

  @Override
  public void addBatch(Batch batch) {
    groupIds = ScratchArrays.reserveRows(groupIds, batch.getRowCount());
    rowPrefixes = ScratchArrays.reserveRows(rowPrefixes, batch.getRowCount());
    candidates = ScratchArrays.reserveRows(candidates, batch.getRowCount());
    groups.insertGroups(batch.selectColumns(keyIndexes), groupIds);
    reserveEntries(Math.multiplyExact(groups.getGroupCount(), count));
    int rowCount = batch.getRowCount();
    FlatVector[] keys = order.getKeyVectors(batch);
    FlatVector[] bufferKeys = order.getKeyVectors(buffer.toBatch());
    computePrefixes(keys, batch.getRowCount());
    int survivorCount = selectSurvivors(rowCount);
    if (count == 1 && survivorCount > rowCount / 2) {
      survivorCount = selectBatchMinima(survivorCount);
    }
    int candidateCount = 0;
    for (int i = 0; i < survivorCount; i++) {
      int row = candidates[i];
      if (insertRow(row, buffer.getRowCount() + candidateCount, keys, bufferKeys)) {
        candidates[candidateCount++] = row;
      }
    }
    buffer.appendSelected(batch, candidates, 0, candidateCount);
    if (buffer.getRowCount() > 4L * keptRowCount + COMPACTION_SLACK) {
      compactBuffer();
    }
  }

  private void reserveEntries(int entryCount) {
    int capacity = entryRows.length;
    if (entryCount > capacity) {
      entryRows = Arrays.copyOf(entryRows, Math.max(entryCount, 2 * capacity));
      entryPrefixes = Arrays.copyOf(entryPrefixes, entryRows.length);
      Arrays.fill(entryRows, capacity, entryRows.length, EMPTY);
      Arrays.fill(entryPrefixes, capacity, entryRows.length, Long.MAX_VALUE);
    }
  }

  /** The prefixes stay 0 unless the first sort key is stored as longs. */
  private void computePrefixes(FlatVector[] keys, int rowCount) {
    if (keys.length == 0 || !(keys[0] instanceof LongVector longs)) {
      return;
    }
    long inversion = order.getKey(0).isDescending() ? -1 : 0;
    long[] values = longs.getValues();
    for (int row = 0; row < rowCount; row++) {
      rowPrefixes[row] = values[row] ^ inversion;
    }
    boolean[] nulls = longs.getNulls();
    long nullPrefix = order.getKey(0).isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      rowPrefixes[row] = nulls[row] ? nullPrefix : rowPrefixes[row];
    }
  }

  /**
   * Lists the rows that the last entry of their group does not reject, in a loop without branches.
   */
  private int selectSurvivors(int rowCount) {
    int survivorCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long lastPrefix = entryPrefixes[(groupIds[row] + 1) * count - 1];
      candidates[survivorCount] = row;
      // Halving prevents an overflow, and only lets a few more rows survive.
      survivorCount += (int) (~((lastPrefix >> 1) - (rowPrefixes[row] >> 1)) >>> 63);
    }
    return survivorCount;
  }

  /**
   * Drops the candidates that a later one of the same key precedes, as most are if the input has
   * the reverse of the order.
   */
  private int selectBatchMinima(int candidateCount) {
    int first = candidateCount;
    slotGroupIds = ScratchArrays.reserveRows(slotGroupIds, candidateCount);
    slotPrefixes = ScratchArrays.reserveRows(slotPrefixes, candidateCount);
    Arrays.fill(slotGroupIds, EMPTY);
    for (int i = candidateCount - 1; i >= 0; i--) {
      int row = candidates[i];
      int slot = groupIds[row] & (slotGroupIds.length - 1);
      long prefix = rowPrefixes[row] >> 1;
      int difference = slotGroupIds[slot] ^ groupIds[row];
      long isKept = (difference | -difference) | ~(slotPrefixes[slot] - prefix);
      candidates[first - 1] = row;
      first -= (int) (isKept >>> 63);
      slotGroupIds[slot] = groupIds[row];
      slotPrefixes[slot] = prefix;
    }
    System.arraycopy(candidates, first, candidates, 0, candidateCount - first);
    return candidateCount - first;
  }

  /** Returns whether {@code row} is now among the first rows of its group, as {@code bufferRow}. */
  private boolean insertRow(int row, int bufferRow, FlatVector[] keys, FlatVector[] bufferKeys) {
    int first = groupIds[row] * count;
    int entry = first + count - 1;
    if (!precedesEntry(row, entry, keys, bufferKeys)) {
      return false;
    }
    keptRowCount += entryRows[entry] >>> 31;
    for (; entry > first && precedesEntry(row, entry - 1, keys, bufferKeys); entry--) {
      entryPrefixes[entry] = entryPrefixes[entry - 1];
      entryRows[entry] = entryRows[entry - 1];
    }
    entryPrefixes[entry] = rowPrefixes[row];
    entryRows[entry] = bufferRow;
    return true;
  }

  private boolean precedesEntry(int row, int entry, FlatVector[] keys, FlatVector[] bufferKeys) {
    if (rowPrefixes[row] != entryPrefixes[entry]) {
      return rowPrefixes[row] < entryPrefixes[entry];
    }
    int entryRow = entryRows[entry];
    if (entryRow == EMPTY) {
      return true;
    }
    int candidate = entryRow - buffer.getRowCount();
    return (candidate < 0
            ? order.compareRows(keys, row, bufferKeys, entryRow)
            : order.compareRows(keys, row, keys, candidates[candidate]))
        < 0;
  }

  private int[] listKeptRows() {
    int[] rows = new int[keptRowCount];
    for (int entry = 0, position = 0; position < rows.length; entry++) {
      rows[position] = entryRows[entry];
      position += ~entryRows[entry] >>> 31;
    }
    return rows;
  }

  private void compactBuffer() {
    BatchBuilder kept = new BatchBuilder(types);
    kept.appendSelected(buffer.toBatch(), listKeptRows(), 0, keptRowCount);
    buffer = kept;
    for (int entry = 0, position = 0; position < keptRowCount; entry++) {
      if (entryRows[entry] != EMPTY) {
        entryRows[entry] = position++;
      }
    }
  }

  @Override
  public BatchSource finish() {
    return new BatchSlicer(buffer.toBatch(), listKeptRows(), keptRowCount);
  }

  @Override
  public long getRetainedBytes() {
    return buffer.getRetainedBytes() + groups.getRetainedBytes() + 12L * entryRows.length;
  }
}
