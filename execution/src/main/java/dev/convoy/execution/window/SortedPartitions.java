package dev.convoy.execution.window;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.range.SortedSearch;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** Whole partitions in window order, with their peer groups and frames. */
final class SortedPartitions {
  private final List<Column> layout;
  private final List<SortKey> order;
  private final Batch rows;
  private final int[] partitionStarts;
  private final int[] peerGroupIds;
  private final int[] peerGroupStarts;

  SortedPartitions(Window node, Batch input, OperatorContext context) {
    layout = node.input().getOutputColumns();
    order = node.order();
    int rowCount = input.getRowCount();
    GroupIdTable groups = new GroupIdTable(ColumnLayout.getTypes(node.partitionKeys()));
    peerGroupIds = new int[rowCount];
    groups.insertGroups(
        input.selectColumns(ColumnLayout.getIndexes(layout, node.partitionKeys())), peerGroupIds);
    RowOrder rowOrder = new RowOrder(layout, order);
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(input, peerGroupIds, groups.getGroupCount(), rowOrder, context);
    partitionStarts = sorted.starts();
    rows =
        sorted.selectRows(
            input, layout, layout, order.isEmpty() ? null : order.getFirst().column());

    FlatVector[] keys = rowOrder.getKeyVectors(rows);
    int[] starts = new int[rowCount + 1];
    int[] peerGroupCount = {0};
    forEachRow(
        (row, partitionStart, _) -> {
          if (row == partitionStart || rowOrder.compareRows(keys, row, keys, row - 1) != 0) {
            starts[peerGroupCount[0]++] = row;
          }
          peerGroupIds[row] = peerGroupCount[0] - 1;
        });
    starts[peerGroupCount[0]] = rowCount;
    peerGroupStarts = starts;
  }

  /** Receives a row and the bounds of its partition. */
  interface RowVisitor {
    void visitRow(int row, int partitionStart, int partitionEnd);
  }

  void forEachRow(RowVisitor visitor) {
    for (int partition = 0; partition + 1 < partitionStarts.length; partition++) {
      int start = partitionStarts[partition];
      int end = partitionStarts[partition + 1];
      for (int row = start; row < end; row++) {
        visitor.visitRow(row, start, end);
      }
    }
  }

  List<Column> getLayout() {
    return layout;
  }

  Batch getRows() {
    return rows;
  }

  FlatVector getVector(Column column) {
    return rows.getVector(ColumnLayout.getIndex(layout, column)).flatten();
  }

  int getPeerGroupId(int row) {
    return peerGroupIds[row];
  }

  int getPeerStart(int row) {
    return peerGroupStarts[peerGroupIds[row]];
  }

  int getPeerEnd(int row) {
    return peerGroupStarts[peerGroupIds[row] + 1];
  }

  /** Each row's frame before exclusion is the rows {@code [starts[row], ends[row])}. */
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
    int start = frames.starts()[row];
    int end = frames.ends()[row];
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
    int[] bounds = new int[rows.getRowCount()];
    forEachRow(
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> (row, start, _) -> bounds[row] = start;
          case UNBOUNDED_FOLLOWING -> (row, _, end) -> bounds[row] = end;
          case CURRENT_ROW ->
              (row, _, _) ->
                  bounds[row] =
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
    LongVector offsets = (LongVector) getVector(requireNonNull(bound.value()));
    String description = "frame " + (isStart ? "starting" : "ending") + " offset must not be ";
    return (row, start, end) -> {
      if (offsets.isNull(row)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, description + "null");
      }
      if (offsets.getValues()[row] < 0) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, description + "negative");
      }
      long distance = Math.min(offsets.getValues()[row], Integer.MAX_VALUE);
      long step =
          (bound.kind() == WindowFrame.BoundKind.PRECEDING ? -distance : distance)
              + (isStart ? 0 : 1);
      bounds[row] =
          unit == WindowFrame.Unit.ROWS
              ? Math.clamp(row + step, start, end)
              : peerGroupStarts[
                  Math.clamp(
                      peerGroupIds[row] + step, peerGroupIds[start], peerGroupIds[end - 1] + 1)];
    };
  }

  private RowVisitor createRangeVisitor(WindowFrame.Bound bound, boolean isStart, int[] bounds) {
    SortKey key = order.getFirst();
    FlatVector keys = getVector(key.column());
    FlatVector targets = getVector(requireNonNull(bound.value()));
    return (row, start, end) -> {
      if (keys.isNull(row)) {
        bounds[row] = getPeerBound(row, isStart);
        return;
      }
      if (targets.isNull(row)) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
      }
      bounds[row] =
          SortedSearch.findBoundary(
              keys,
              keys.isNull(start) ? getPeerEnd(start) : start,
              keys.isNull(end - 1) ? getPeerStart(end - 1) : end,
              key.isDescending(),
              targets,
              row,
              isStart);
    };
  }
}
