package dev.convoy.execution.window;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.range.SortedSearch;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Whole partitions in window order, with their peer groups and frames. They are visited in chunks
 * of one batch.
 */
final class SortedPartitions {
  private final List<Column> layout;
  private final List<SortKey> order;
  private final PagedRows rows;
  private final IntUnaryOperator partitionStarts;
  private final IntUnaryOperator peerGroupIds;
  private final IntUnaryOperator peerGroupStarts;
  private int chunkStart;
  private int chunkEnd;
  private int firstPartitionId;

  /**
   * Partitions and peer groups are numbered from 0. The start of the group after the last is the
   * row count.
   */
  SortedPartitions(
      Window node,
      PagedRows rows,
      IntUnaryOperator partitionStarts,
      IntUnaryOperator peerGroupIds,
      IntUnaryOperator peerGroupStarts) {
    layout = node.input().getOutputColumns();
    order = node.order();
    this.rows = rows;
    this.partitionStarts = partitionStarts;
    this.peerGroupIds = peerGroupIds;
    this.peerGroupStarts = peerGroupStarts;
  }

  /**
   * Moves to the next chunk and returns its size, which is 0 after the last. A chunk lies within
   * one page.
   */
  int advanceChunk(int maxRowCount) {
    chunkStart = chunkEnd;
    chunkEnd += Math.min(maxRowCount, rows.getBatchEnd(chunkStart) - chunkStart);
    while (chunkStart < chunkEnd
        && partitionStarts.applyAsInt(firstPartitionId + 1) <= chunkStart) {
      firstPartitionId++;
    }
    return chunkEnd - chunkStart;
  }

  int getChunkStart() {
    return chunkStart;
  }

  /** Receives a row and the bounds of its partition. */
  interface RowVisitor {
    void visitRow(int row, int partitionStart, int partitionEnd);
  }

  /** Visits the rows of the current chunk. */
  void forEachRow(RowVisitor visitor) {
    int row = chunkStart;
    for (int partition = firstPartitionId; row < chunkEnd; partition++) {
      int start = partitionStarts.applyAsInt(partition);
      int end = partitionStarts.applyAsInt(partition + 1);
      for (; row < Math.min(end, chunkEnd); row++) {
        visitor.visitRow(row, start, end);
      }
    }
  }

  List<Column> getLayout() {
    return layout;
  }

  PagedRows getRows() {
    return rows;
  }

  /** One column, read at any row. */
  record ColumnValues(PagedRows rows, int columnIndex) {
    boolean isNull(int row) {
      return rows.getVector(columnIndex, row).isNull(rows.getOffset(row));
    }

    long getLong(int row) {
      return ((LongVector) rows.getVector(columnIndex, row)).getValues()[rows.getOffset(row)];
    }

    void copyRow(int row, FlatVector output) {
      output.appendRow(rows.getVector(columnIndex, row), rows.getOffset(row));
    }
  }

  ColumnValues getValues(Column column) {
    return new ColumnValues(rows, ColumnLayout.getIndex(layout, column));
  }

  int getPeerGroupId(int row) {
    return peerGroupIds.applyAsInt(row);
  }

  int getPeerStart(int row) {
    return peerGroupStarts.applyAsInt(getPeerGroupId(row));
  }

  int getPeerEnd(int row) {
    return peerGroupStarts.applyAsInt(getPeerGroupId(row) + 1);
  }

  /**
   * Before exclusion, the frame of row i of the current chunk is the rows {@code [starts[i],
   * ends[i])}.
   */
  record Frames(int[] starts, int[] ends) {}

  Frames computeFrames(WindowFrame frame) {
    int[] starts = computeBounds(frame.unit(), frame.start(), true);
    int[] ends = computeBounds(frame.unit(), frame.end(), false);
    Arrays.setAll(ends, row -> Math.max(starts[row], ends[row]));
    return new Frames(starts, ends);
  }

  /**
   * Returns the frame of {@code row} after exclusion, as ascending start and end pairs, which may
   * be empty or inverted.
   */
  int[] getFrameRanges(Frames frames, WindowFrame.Exclusion exclusion, int row) {
    int start = frames.starts()[row - chunkStart];
    int end = frames.ends()[row - chunkStart];
    return switch (exclusion) {
      case NO_OTHERS -> new int[] {start, end};
      case CURRENT_ROW -> new int[] {start, Math.min(end, row), Math.max(start, row + 1), end};
      case GROUP ->
          new int[] {
            start, Math.min(end, getPeerStart(row)), Math.max(start, getPeerEnd(row)), end
          };
      case TIES ->
          new int[] {
            start,
            Math.min(end, getPeerStart(row)),
            Math.max(start, row),
            Math.min(end, row + 1),
            Math.max(start, getPeerEnd(row)),
            end
          };
    };
  }

  private int[] computeBounds(WindowFrame.Unit unit, WindowFrame.Bound bound, boolean isStart) {
    int[] bounds = new int[chunkEnd - chunkStart];
    forEachRow(
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> (row, start, _) -> bounds[row - chunkStart] = start;
          case UNBOUNDED_FOLLOWING -> (row, _, end) -> bounds[row - chunkStart] = end;
          case CURRENT_ROW ->
              (row, _, _) ->
                  bounds[row - chunkStart] =
                      unit == WindowFrame.Unit.ROWS
                          ? row + (isStart ? 0 : 1)
                          : getPeerBound(row, isStart);
          case PRECEDING, FOLLOWING ->
              unit == WindowFrame.Unit.RANGE
                  ? createRangeVisitor(bound, isStart, bounds)
                  : createOffsetVisitor(unit, bound, isStart, bounds);
        });
    return bounds;
  }

  private int getPeerBound(int row, boolean isStart) {
    return isStart ? getPeerStart(row) : getPeerEnd(row);
  }

  private RowVisitor createOffsetVisitor(
      WindowFrame.Unit unit, WindowFrame.Bound bound, boolean isStart, int[] bounds) {
    ColumnValues offsets = getValues(requireNonNull(bound.value()));
    String description = "frame " + (isStart ? "starting" : "ending") + " offset must not be ";
    return (row, start, end) -> {
      if (offsets.isNull(row)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, description + "null");
      }
      if (offsets.getLong(row) < 0) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, description + "negative");
      }
      long distance = Math.min(offsets.getLong(row), Integer.MAX_VALUE);
      long step =
          (bound.kind() == WindowFrame.BoundKind.PRECEDING ? -distance : distance)
              + (isStart ? 0 : 1);
      bounds[row - chunkStart] =
          unit == WindowFrame.Unit.ROWS
              ? Math.clamp(row + step, start, end)
              : peerGroupStarts.applyAsInt(
                  Math.clamp(
                      getPeerGroupId(row) + step,
                      getPeerGroupId(start),
                      getPeerGroupId(end - 1) + 1));
    };
  }

  private RowVisitor createRangeVisitor(WindowFrame.Bound bound, boolean isStart, int[] bounds) {
    SortKey key = order.getFirst();
    ColumnValues keys = getValues(key.column());
    ColumnValues targets = getValues(requireNonNull(bound.value()));
    return (row, start, end) -> {
      if (keys.isNull(row)) {
        bounds[row - chunkStart] = getPeerBound(row, isStart);
        return;
      }
      if (targets.isNull(row)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
      }
      bounds[row - chunkStart] =
          SortedSearch.findBoundary(
              rows,
              keys.columnIndex(),
              keys.isNull(start) ? getPeerEnd(start) : start,
              keys.isNull(end - 1) ? getPeerStart(end - 1) : end,
              key.isDescending(),
              rows.getVector(targets.columnIndex(), row),
              rows.getOffset(row),
              isStart);
    };
  }
}
