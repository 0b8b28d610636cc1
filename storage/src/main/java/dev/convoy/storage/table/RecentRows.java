package dev.convoy.storage.table;

import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table's small inserts, in log order, until compaction moves them to a segment. Not
 * thread-safe.
 */
public final class RecentRows {
  // Two references to stamps, and a share of one stamp.
  private static final int ROW_OVERHEAD_BYTES = 32;
  // Looking up a key or testing a single row costs about as much as scanning this many rows.
  private static final int MIN_ROWS_PER_LOOKUP = 8;

  private final TableDescriptor table;
  // The table's stored columns, then the row id. Empty while there is no row.
  private List<RecentColumn> columns = List.of();
  private final List<WriteStamp> insertStamps;
  private final List<@Nullable WriteStamp> deleteStamps;
  private @Nullable RecentKeyIndex wholeKeyIndex;

  RecentRows(TableDescriptor table) {
    this(table, new ArrayList<>(), new ArrayList<>());
  }

  private RecentRows(
      TableDescriptor table,
      List<WriteStamp> insertStamps,
      List<@Nullable WriteStamp> deleteStamps) {
    this.table = table;
    this.insertStamps = insertStamps;
    this.deleteStamps = deleteStamps;
  }

  /** Returns {@code present}, empty columns for the further stored ones, and {@code rowIds}. */
  private List<RecentColumn> completeColumns(List<RecentColumn> present, RecentColumn rowIds) {
    ColumnHistory history = table.getHistory();
    List<RecentColumn> all = new ArrayList<>(present);
    for (int ordinal = present.size(); ordinal < history.types().size(); ordinal++) {
      SqlType type = history.types().get(ordinal);
      all.add(
          ordinal < history.getOriginalCount()
              ? RecentColumn.createDense(type)
              : RecentColumn.createSparse(type, history.getInitialValue(ordinal)));
    }
    all.add(rowIds);
    return all;
  }

  public int getRowCount() {
    return insertStamps.size();
  }

  long estimateHeapBytes() {
    long byteCount =
        (long) ROW_OVERHEAD_BYTES * getRowCount()
            + (wholeKeyIndex == null ? 0 : wholeKeyIndex.estimateHeapBytes());
    for (RecentColumn column : columns) {
      byteCount += column.estimateHeapBytes();
    }
    return byteCount;
  }

  /** Returns the decoded size of the values, in which each initial value counts once. */
  public long estimateStoredBytes() {
    return columns.stream().mapToLong(RecentColumn::estimateStoredBytes).sum();
  }

  /** Returns the stamps of the deletes, with null for the other rows. */
  public List<@Nullable WriteStamp> copyDeleteStamps() {
    return new ArrayList<>(deleteStamps);
  }

  private int getColumnIndex(int storedOrdinal) {
    return storedOrdinal == Segment.ROW_ID_ORDINAL ? columns.size() - 1 : storedOrdinal;
  }

  /**
   * Returns the first {@code columnCount} stored columns and the row ids, as a view that is valid
   * until the next append. There must be a row.
   */
  public RecentValues getValues(int columnCount) {
    return getValues()
        .selectColumns(
            IntStream.concat(IntStream.range(0, columnCount), IntStream.of(columns.size() - 1))
                .toArray());
  }

  private RecentValues getValues() {
    return new RecentValues(columns, getRowCount());
  }

  /** Returns the number of stored columns after which {@code row} has only initial values. */
  public int countSignificantColumns(int row) {
    int count = columns.size() - 1;
    while (count > 0 && columns.get(count - 1).hasInitialValue(row)) {
      count--;
    }
    return count;
  }

  long getRowId(int row) {
    return columns.getLast().getLong(row);
  }

  boolean hasInsert(Predicate<WriteStamp> predicate) {
    return insertStamps.stream().anyMatch(predicate);
  }

  public WriteStamp getInsertStamp(int row) {
    return insertStamps.get(row);
  }

  public @Nullable WriteStamp findDeleteStamp(int row) {
    return DeleteMarks.isPresent(deleteStamps.get(row)) ? deleteStamps.get(row) : null;
  }

  void markDeleted(int row, WriteStamp stamp) {
    deleteStamps.set(row, stamp);
  }

  /** The last column of {@code batch} has the row ids. Added columns before it may be absent. */
  public void appendRows(
      Batch batch,
      int offset,
      int count,
      WriteStamp insertStamp,
      @Nullable WriteStamp deleteStamp) {
    if (columns.isEmpty()) {
      columns = completeColumns(List.of(), RecentColumn.createDense(SqlType.BIGINT));
    }
    int rowIdIndex = batch.getColumnCount() - 1;
    for (int i = 0; i < rowIdIndex; i++) {
      columns.get(i).appendValues(getRowCount(), batch.getVector(i), offset, count);
    }
    columns.getLast().appendValues(getRowCount(), batch.getVector(rowIdIndex), offset, count);
    for (int i = 0; i < count; i++) {
      insertStamps.add(insertStamp);
      deleteStamps.add(deleteStamp);
    }
  }

  /** Returns whether a LONG column may have a non-NULL value in {@code values}. */
  public boolean mayOverlap(int storedOrdinal, ValueSet values) {
    return !columns.isEmpty() && columns.get(getColumnIndex(storedOrdinal)).mayOverlap(values);
  }

  /** Returns the ascending indexes of the rows with {@code rowIds}, and perhaps of a few others. */
  int[] findRowIds(long[] rowIds) {
    if (columns.isEmpty()) {
      return new int[0];
    }
    long[] hashes = new long[rowIds.length];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = VectorHasher.hashLong(rowIds[i]);
    }
    int[] rows = columns.getLast().findKeyRows(hashes);
    return rows != null ? rows : findRows(Segment.ROW_ID_ORDINAL, ValueSet.ofValues(rowIds));
  }

  /** Returns the ascending indexes of the rows whose LONG column has a value in {@code values}. */
  int[] findRows(int storedOrdinal, ValueSet values) {
    if (columns.isEmpty() || (!values.containsNull() && !mayOverlap(storedOrdinal, values))) {
      return new int[0];
    }
    RecentColumn column = columns.get(getColumnIndex(storedOrdinal));
    int[] selected = new int[getRowCount()];
    ValueSelector selector = new ValueSelector();
    return Arrays.copyOf(
        selected,
        selector.selectRows(
            values,
            (LongVector) column.readRange(0, getRowCount()),
            column.getMinimum(),
            column.getMaximum(),
            selected));
  }

  /**
   * Returns a copy of the columns of {@code filter}, for the visible rows within its value sets.
   */
  RecentValues copyVisibleRows(RowFilter filter, Visibility visibility) {
    int[] selected = columns.isEmpty() ? new int[0] : findCandidates(filter);
    int count = 0;
    for (int row : selected) {
      if (visibility.seesRow(insertStamps.get(row), deleteStamps.get(row))) {
        selected[count++] = row;
      }
    }
    return count == 0
        ? RecentValues.EMPTY
        : getValues()
            .selectColumns(
                Arrays.stream(filter.getStoredOrdinals()).map(this::getColumnIndex).toArray())
            .copyRows(Arrays.copyOf(selected, count));
  }

  private int[] findCandidates(RowFilter filter) {
    int[] storedOrdinals = filter.getStoredOrdinals();
    for (Map.Entry<Integer, ValueSet> entry : filter.getValueSets().entrySet()) {
      if (!entry.getValue().containsNull()
          && !mayOverlap(storedOrdinals[entry.getKey()], entry.getValue())) {
        return new int[0];
      }
    }
    int[] candidates = findKeyRows(filter);
    for (Map.Entry<Integer, ValueSet> entry : filter.getValueSets().entrySet()) {
      int storedOrdinal = storedOrdinals[entry.getKey()];
      RecentColumn column = columns.get(getColumnIndex(storedOrdinal));
      candidates =
          candidates != null && candidates.length <= getRowCount() / MIN_ROWS_PER_LOOKUP
              ? Arrays.stream(candidates)
                  .filter(row -> column.isMember(row, entry.getValue()))
                  .toArray()
              : intersectRows(candidates, findRows(storedOrdinal, entry.getValue()));
    }
    return candidates == null ? IntStream.range(0, getRowCount()).toArray() : candidates;
  }

  /** Returns a superset of the rows with the keys of {@code filter}, or null for all rows. */
  private int @Nullable [] findKeyRows(RowFilter filter) {
    int maxKeyCount = getRowCount() / MIN_ROWS_PER_LOOKUP;
    RowFilter.WholeKeys wholeKeys = filter.findWholeKeyHashes(maxKeyCount);
    if (wholeKeys != null && wholeKeys.storedOrdinals().equals(table.primaryKey())) {
      wholeKeyIndex = wholeKeyIndex == null ? new RecentKeyIndex() : wholeKeyIndex;
      return wholeKeyIndex.findRows(getRowCount(), this::hashWholeKey, wholeKeys.hashes());
    }
    int[] rows = null;
    for (RowFilter.ColumnKeys keys : filter.listKeyHashes(maxKeyCount)) {
      rows =
          intersectRows(
              rows, columns.get(getColumnIndex(keys.storedOrdinal())).findKeyRows(keys.hashes()));
    }
    return rows;
  }

  private long hashWholeKey(int row) {
    long hash = 0;
    for (int ordinal : table.primaryKey()) {
      hash = VectorHasher.combineHashes(hash, columns.get(ordinal).hashRow(row));
    }
    return hash;
  }

  /** Null stands for all rows. */
  private static int @Nullable [] intersectRows(int @Nullable [] rows, int @Nullable [] others) {
    if (rows == null || others == null) {
      return rows == null ? others : rows;
    }
    return Arrays.copyOf(
        rows, RowSelection.intersectRows(rows, rows.length, others, others.length));
  }

  /** Returns whether a flush through {@code version} may move or drop {@code row}. */
  public boolean isFlushable(int row, long version) {
    return getInsertStamp(row).isAborted() || getInsertStamp(row).isCommittedThrough(version);
  }

  /** Returns the rows that remain after a flush through {@code version} before {@code endRow}. */
  public RecentRows copyUnflushedRows(long version, int endRow) {
    return copyRows(row -> row >= endRow || !isFlushable(row, version));
  }

  /**
   * Returns these rows with the stored columns of {@code wider}, which has more. Both objects share
   * their contents: after an append to one, only the earlier rows of the other are valid.
   */
  RecentRows widenTo(TableDescriptor wider) {
    RecentRows widened = new RecentRows(wider, insertStamps, deleteStamps);
    if (!columns.isEmpty()) {
      widened.columns =
          widened.completeColumns(columns.subList(0, columns.size() - 1), columns.getLast());
    }
    return widened;
  }

  private RecentRows copyRows(IntPredicate isCopied) {
    int[] rows = IntStream.range(0, getRowCount()).filter(isCopied).toArray();
    RecentRows copy = new RecentRows(table);
    if (rows.length > 0) {
      copy.columns = getValues().copyRows(rows).getColumns();
    }
    for (int row : rows) {
      copy.insertStamps.add(getInsertStamp(row));
      copy.deleteStamps.add(findDeleteStamp(row));
    }
    return copy;
  }
}
