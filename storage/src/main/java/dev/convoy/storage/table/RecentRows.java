package dev.convoy.storage.table;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table's small inserts, in log order, until compaction moves them to a segment. Not
 * thread-safe.
 */
public final class RecentRows {
  // Two references to stamps, and a share of one stamp.
  private static final int ROW_OVERHEAD_BYTES = 32;

  // The table's columns, then the row id.
  private final List<SqlType> types;
  private final BatchBuilder rows;
  private final List<WriteStamp> insertStamps = new ArrayList<>();
  private final List<@Nullable WriteStamp> deleteStamps = new ArrayList<>();
  private final long[] minimums;
  private final long[] maximums;

  RecentRows(List<SqlType> types) {
    this.types = types;
    rows = new BatchBuilder(types);
    minimums = new long[types.size()];
    maximums = new long[types.size()];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  long estimateHeapBytes() {
    return getRowCount() == 0
        ? 0
        : rows.getRetainedBytes() + (long) ROW_OVERHEAD_BYTES * getRowCount();
  }

  /** Returns the stamps of the deletes, with null for the other rows. */
  public List<@Nullable WriteStamp> copyDeleteStamps() {
    return new ArrayList<>(deleteStamps);
  }

  private int getColumnIndex(int storedOrdinal) {
    return storedOrdinal == Segment.ROW_ID_ORDINAL ? types.size() - 1 : storedOrdinal;
  }

  /** Returns a view that is valid until the next append. */
  public Batch getRows() {
    return rows.toBatch();
  }

  long getRowId(int row) {
    return ((LongVector) rows.getVector(types.size() - 1)).getValues()[row];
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

  public void appendRow(
      Batch batch, int row, WriteStamp insertStamp, @Nullable WriteStamp deleteStamp) {
    rows.appendRow(batch, row);
    insertStamps.add(insertStamp);
    deleteStamps.add(deleteStamp);
    int lastRow = rows.getRowCount() - 1;
    for (int i = 0; i < types.size(); i++) {
      if (rows.getVector(i) instanceof LongVector longs && !longs.isNull(lastRow)) {
        minimums[i] = Math.min(minimums[i], longs.getValues()[lastRow]);
        maximums[i] = Math.max(maximums[i], longs.getValues()[lastRow]);
      }
    }
  }

  /** Returns whether a LONG column may have a non-NULL value in {@code values}. */
  public boolean mayOverlap(int storedOrdinal, ValueSet values) {
    return values.overlaps(
        minimums[getColumnIndex(storedOrdinal)], maximums[getColumnIndex(storedOrdinal)]);
  }

  /** Returns the ascending indexes of the rows whose LONG column has a value in {@code values}. */
  int[] findRows(int storedOrdinal, ValueSet values) {
    if (!values.containsNull() && !mayOverlap(storedOrdinal, values)) {
      return new int[0];
    }
    int[] selected = new int[getRowCount()];
    ValueSelector selector = new ValueSelector();
    return Arrays.copyOf(
        selected,
        selector.selectRows(
            values,
            (LongVector) rows.getVector(getColumnIndex(storedOrdinal)),
            minimums[getColumnIndex(storedOrdinal)],
            maximums[getColumnIndex(storedOrdinal)],
            selected));
  }

  /**
   * Returns a copy of the columns at {@code storedOrdinals}, for the visible rows within {@code
   * valueSets}, which are keyed by column index.
   */
  Batch copyVisibleRows(
      int[] storedOrdinals, Map<Integer, ValueSet> valueSets, Visibility visibility) {
    int[] candidates = null;
    for (Map.Entry<Integer, ValueSet> entry : valueSets.entrySet()) {
      int[] matches = findRows(storedOrdinals[entry.getKey()], entry.getValue());
      candidates =
          candidates == null
              ? matches
              : Arrays.copyOf(
                  candidates,
                  RowSelection.intersectRows(
                      candidates, candidates.length, matches, matches.length));
      if (candidates.length == 0) {
        return new Batch(0);
      }
    }
    int[] selected = candidates == null ? IntStream.range(0, getRowCount()).toArray() : candidates;
    int count = 0;
    for (int row : selected) {
      if (visibility.seesRow(insertStamps.get(row), deleteStamps.get(row))) {
        selected[count++] = row;
      }
    }
    int[] indexes = Arrays.stream(storedOrdinals).map(this::getColumnIndex).toArray();
    BatchBuilder copy = new BatchBuilder(Arrays.stream(indexes).mapToObj(types::get).toList());
    copy.appendSelected(rows.toBatch().selectColumns(indexes), selected, 0, count);
    return copy.toBatch();
  }

  /** Returns whether a flush through {@code version} moves or drops {@code row}. */
  public boolean isFlushable(int row, long version) {
    return getInsertStamp(row).isAborted() || getInsertStamp(row).isCommittedThrough(version);
  }

  /** Returns the rows that remain after a flush through {@code version}. */
  public RecentRows copyUnflushedRows(long version) {
    return copyRows(getRows(), row -> !isFlushable(row, version));
  }

  /** Returns these rows, or a copy, with at least the stored columns of {@code table}. */
  RecentRows widenTo(TableDescriptor table) {
    Batch widened = StoredColumns.insertAddedColumns(table, getRows());
    return widened.getColumnCount() == types.size() ? this : copyRows(widened, _ -> true);
  }

  private RecentRows copyRows(Batch batch, IntPredicate isCopied) {
    RecentRows copy = new RecentRows(batch.getTypes());
    IntStream.range(0, getRowCount())
        .filter(isCopied)
        .forEach(row -> copy.appendRow(batch, row, getInsertStamp(row), findDeleteStamp(row)));
    return copy;
  }
}
