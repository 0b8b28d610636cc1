package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.KeyedPartitions;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.buffer.RowBuffer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs an in-memory range join on right rows that do not fit in memory. The left rows come in the
 * order of their ranges' ends, and each run of them is joined with a <em>span</em> of the sorted
 * right rows that covers its ranges. A span is about twice as long as the longest range of the key.
 */
final class SlidingRangeJoin {
  private static final int MIN_MARGIN_PAGE_COUNT = 2;

  private final SpilledRangeJoin ranges;
  private final PagedRows right;
  private final List<SqlType> rightTypes;
  private final BiFunction<Batch, BatchSource, BatchSource> joiner;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final BatchBuilder selectedRows;
  private @Nullable Batch leftRows;
  private int nextRow;
  private int spanStart;
  private int spanEnd;
  private int longestRangeLength;

  private SlidingRangeJoin(
      RangeIndex.Condition condition,
      SpilledRangeJoin ranges,
      BiFunction<Batch, BatchSource, BatchSource> joiner,
      OperatorContext context) {
    this.ranges = ranges;
    this.joiner = joiner;
    this.context = context;
    right = ranges.getRightRows();
    rightTypes = ColumnLayout.getTypes(condition.rightLayout());
    reservation = context.createReservation();
    selectedRows = new BatchBuilder(ColumnLayout.getTypes(condition.leftLayout()));
    leftRows = ranges.readBatch();
  }

  /** {@code joiner} gets the right rows of one span and its left rows. */
  static BatchSource create(
      RangeIndex.Condition condition,
      BatchSource left,
      BatchSource right,
      BiFunction<Batch, BatchSource, BatchSource> joiner,
      OperatorContext context) {
    SpilledRangeJoin ranges = new SpilledRangeJoin(condition, left, right, context);
    SlidingRangeJoin join = new SlidingRangeJoin(condition, ranges, joiner, context);
    return new Concatenation(
        join::joinNextSpan,
        () -> {
          ranges.close();
          join.reservation.close();
        });
  }

  private @Nullable BatchSource joinNextSpan() {
    if (leftRows == null) {
      return null;
    }
    int start = ranges.getRangeStart(nextRow);
    int end = ranges.getRangeEnd(nextRow);
    RowBuffer rows = new RowBuffer(rightTypes);
    // A range can only be empty here before the first span, which is empty too.
    if (start < end) {
      // Where ranges of different lengths overlap, each span has room for the longest.
      longestRangeLength = Math.max(start < spanEnd ? longestRangeLength : 0, end - start);
      int margin = longestRangeLength / 2;
      int firstPage = right.getPageIndex(Math.max(0, end - longestRangeLength - margin));
      int endPage =
          right.getPageIndex((int) Math.min(right.getRowCount() - 1, (long) end + margin));
      spanStart = right.getPageStart(Math.max(0, firstPage - MIN_MARGIN_PAGE_COUNT));
      spanEnd = right.getPageStart(endPage + 1 + MIN_MARGIN_PAGE_COUNT);
      for (int row = spanStart; row < spanEnd; row = spanStart + rows.getRowCount()) {
        context.checkpoint();
        rows.addBatch(right.getPage(row));
        reservation.resize(KeyedPartitions.estimateBytes(rows));
      }
    }
    return joiner.apply(rows.removeRows(), new Concatenation(this::selectCoveredRows, () -> {}));
  }

  /** Returns the next left rows that the span covers, or null if it does not cover the next one. */
  private @Nullable BatchSource selectCoveredRows() {
    Batch rows = leftRows;
    if (rows == null || !isCovered(nextRow)) {
      return null;
    }
    int firstRow = nextRow;
    while (nextRow < rows.getRowCount() && isCovered(nextRow)) {
      nextRow++;
    }
    selectedRows.clear();
    selectedRows.appendRange(rows, firstRow, nextRow - firstRow);
    if (nextRow == rows.getRowCount()) {
      leftRows = ranges.readBatch();
      nextRow = 0;
    }
    return BatchSource.of(List.of(selectedRows.toBatch()));
  }

  private boolean isCovered(int row) {
    int start = ranges.getRangeStart(row);
    int end = ranges.getRangeEnd(row);
    return start >= end || (start >= spanStart && end <= spanEnd);
  }
}
