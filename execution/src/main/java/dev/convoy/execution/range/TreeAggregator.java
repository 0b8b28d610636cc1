package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any aggregate over ranges. A range that extends the previous one continues its state; any other
 * is merged from a segment tree of states, in row order. Aggregates whose state grows with their
 * input read the rows of the range instead.
 */
public final class TreeAggregator implements RangeAggregator {
  // Ranges are extended row by row, rather than through the tree, up to this length.
  private static final int MAX_STEP_COUNT = 16;

  private final AggregateCall call;
  private final List<Column> layout;
  private final Batch rows;
  private final OperatorContext context;
  private final boolean isHolistic;
  private final Accumulator result;
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final int[] deferredNodes = new int[Integer.SIZE];
  private @Nullable Accumulator tree;
  private int currentStart;
  private int currentEnd;

  public TreeAggregator(
      AggregateCall call, List<Column> layout, Batch rows, OperatorContext context) {
    this.call = call;
    this.layout = layout;
    this.rows = rows;
    this.context = context;
    this.isHolistic =
        call.isDistinct() || !call.order().isEmpty() || AggregateRegistry.isHolistic(call.name());
    this.result = CallAccumulator.create(call, layout);
    result.ensureGroupCount(1);
  }

  @Override
  public void appendResults(int[] starts, int[] ends, int from, int to, FlatVector output) {
    for (int i = from; i < to; i++) {
      if (starts[i] != currentStart || ends[i] < currentEnd) {
        result.resetGroup(0);
        currentStart = starts[i];
        currentEnd = currentStart;
      }
      addRange(currentEnd, ends[i]);
      currentEnd = ends[i];
      result.appendResults(0, 1, output);
    }
  }

  /** Appends the aggregate of the union of ranges, given as ascending start and end pairs. */
  public void appendUnionResult(int[] bounds, FlatVector output) {
    result.resetGroup(0);
    currentStart = -1;
    for (int i = 0; i < bounds.length; i += 2) {
      addRange(bounds[i], bounds[i + 1]);
    }
    result.appendResults(0, 1, output);
  }

  private void addRange(int start, int end) {
    if (start >= end) {
      return;
    }
    if (isHolistic) {
      addRows(result, start, end, -1);
      return;
    }
    Accumulator nodes = tree == null ? buildTree() : tree;
    int left = start + rows.getRowCount();
    int right = end + rows.getRowCount();
    int deferredCount = 0;
    for (; right - left > MAX_STEP_COUNT; left >>= 1, right >>= 1) {
      if ((left & 1) == 1) {
        result.mergeGroup(0, nodes, left++);
      }
      if ((right & 1) == 1) {
        deferredNodes[deferredCount++] = --right;
      }
    }
    while (left < right) {
      result.mergeGroup(0, nodes, left++);
    }
    while (deferredCount > 0) {
      result.mergeGroup(0, nodes, deferredNodes[--deferredCount]);
    }
  }

  /**
   * Node {@code n + i} is row i, and node {@code k} covers the nodes {@code 2k} and {@code 2k + 1}.
   */
  private Accumulator buildTree() {
    int rowCount = rows.getRowCount();
    Accumulator nodes = CallAccumulator.create(call, layout);
    nodes.ensureGroupCount(2 * rowCount);
    addRows(nodes, 0, rowCount, rowCount);
    for (int node = rowCount - 1; node >= MAX_STEP_COUNT / 2; node--) {
      nodes.mergeGroup(node, nodes, 2 * node);
      nodes.mergeGroup(node, nodes, 2 * node + 1);
    }
    tree = nodes;
    return nodes;
  }

  /**
   * Adds row i to the group {@code firstGroupId + i}, or all rows to group 0 if {@code
   * firstGroupId} is negative.
   */
  private void addRows(Accumulator target, int start, int end, int firstGroupId) {
    BatchBuilder slice = new BatchBuilder(rows.getTypes());
    for (int offset = start; offset < end; offset += Batch.MAX_ROW_COUNT) {
      context.checkpoint();
      int count = Math.min(Batch.MAX_ROW_COUNT, end - offset);
      for (int i = 0; i < count; i++) {
        groupIds[i] = firstGroupId < 0 ? 0 : firstGroupId + offset + i;
      }
      slice.clear();
      slice.appendRange(rows, offset, count);
      target.addRows(slice.toBatch(), groupIds);
    }
  }
}
