package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.execution.buffer.PageCache;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.Cancellation;
import dev.convoy.types.GrowingReservation;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.ObjectVector;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Any aggregate over ranges. A range that extends the previous one continues its state; any other
 * is merged, in row order, from a tree of states for each page and one over the pages. Aggregates
 * whose state grows with their input read the rows of the range instead.
 */
public final class TreeAggregator implements RangeAggregator {
  private final AggregateCall call;
  private final List<Column> layout;
  private final PagedRows rows;
  private final OperatorContext context;
  private final boolean isHolistic;
  private final Accumulator result;
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final PageCache<StateTree> rowTrees = new PageCache<>(this::buildRowTree);
  private @Nullable StateTree pageTree;
  private final GrowingReservation outputMemory = new GrowingReservation();
  private int currentStart;
  private int currentEnd;

  public TreeAggregator(
      AggregateCall call, List<Column> layout, PagedRows rows, OperatorContext context) {
    this.call = call;
    this.layout = layout;
    this.rows = rows;
    this.context = context;
    this.isHolistic = isHolistic(call);
    this.result = CallAccumulator.create(call, layout);
    result.ensureGroupCount(1);
  }

  static boolean isHolistic(AggregateCall call) {
    return call.isDistinct()
        || !call.order().isEmpty()
        || AggregateRegistry.isHolistic(call.name());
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
      appendResult(output);
    }
  }

  /** Appends the aggregate of the union of ranges, given as ascending start and end pairs. */
  public void appendUnionResult(int[] bounds, FlatVector output) {
    result.resetGroup(0);
    currentStart = -1;
    for (int i = 0; i < bounds.length; i += 2) {
      addRange(bounds[i], bounds[i + 1]);
    }
    appendResult(output);
  }

  private void appendResult(FlatVector output) {
    result.appendResults(0, 1, output);
    if (output instanceof BytesVector || output instanceof ObjectVector) {
      Cancellation.checkCancellation();
      // The vector, and its larger copy while it grows.
      outputMemory.reserveAtLeast(3 * output.getRetainedBytes());
    }
  }

  private void addRange(int start, int end) {
    if (start >= end) {
      return;
    }
    if (isHolistic) {
      addRows(result, start, end, _ -> 0);
      return;
    }
    int firstPage = rows.getPageIndex(start);
    int lastPage = rows.getPageIndex(end - 1);
    if (firstPage == lastPage) {
      addPageRange(start, end);
      return;
    }
    addPageRange(start, rows.getPageStart(firstPage + 1));
    if (firstPage + 1 < lastPage) {
      if (pageTree == null) {
        pageTree = buildTree(0, rows.getRowCount(), rows.getPageCount(), rows::getPageIndex);
      }
      pageTree.mergeLeaves(firstPage + 1, lastPage, result);
    }
    addPageRange(rows.getPageStart(lastPage), end);
  }

  private void addPageRange(int start, int end) {
    rowTrees
        .get(rows.getPageIndex(start))
        .mergeLeaves(rows.getOffset(start), rows.getOffset(end - 1) + 1, result);
  }

  private StateTree buildRowTree(int pageIndex) {
    int start = rows.getPageStart(pageIndex);
    int end = rows.getPageStart(pageIndex + 1);
    return buildTree(start, end, end - start, rows::getOffset);
  }

  private StateTree buildTree(int start, int end, int leafCount, IntUnaryOperator getLeaf) {
    Accumulator nodes = CallAccumulator.create(call, layout);
    nodes.ensureGroupCount(2 * leafCount);
    addRows(nodes, start, end, row -> leafCount + getLeaf.applyAsInt(row));
    return new StateTree(nodes, leafCount);
  }

  private void addRows(Accumulator target, int start, int end, IntUnaryOperator getGroupId) {
    BatchBuilder slice = new BatchBuilder(rows.getPage(start).getTypes());
    for (int first = start; first < end; first += slice.getRowCount()) {
      context.checkpoint();
      int count =
          Math.min(
              Batch.MAX_ROW_COUNT,
              Math.min(end, rows.getPageStart(rows.getPageIndex(first) + 1)) - first);
      for (int i = 0; i < count; i++) {
        groupIds[i] = getGroupId.applyAsInt(first + i);
      }
      slice.clear();
      slice.appendRange(rows.getPage(first), rows.getOffset(first), count);
      target.addRows(slice.toBatch(), groupIds);
    }
  }
}
