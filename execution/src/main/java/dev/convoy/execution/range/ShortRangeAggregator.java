package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import java.util.Arrays;
import java.util.List;

/**
 * Aggregates rectangles by testing the rank of every row in their index ranges. For short or few
 * ranges that is faster than the levels of a {@link RectangleAggregator}.
 */
final class ShortRangeAggregator {
  /** The levels cost at least this many tests for each row and each rectangle. */
  private static final long MAX_TESTS_PER_ROW = 64;

  private final Batch arguments;
  private final RowSelector selector;
  private final List<CallAccumulator> accumulators;
  private final int[] matchingRows = new int[Batch.MAX_ROW_COUNT];
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private int matchCount;

  ShortRangeAggregator(List<AggregateCall> calls, List<Column> layout, Batch rows) {
    List<Column> used = RangeJoins.getReadColumns(calls);
    arguments = rows.selectColumns(ColumnLayout.getIndexes(layout, used));
    selector = new RowSelector(arguments.getTypes());
    accumulators = calls.stream().map(call -> CallAccumulator.create(call, used)).toList();
  }

  /**
   * Returns whether the tests for {@code rectangles} over {@code rowCount} rows take linear time.
   */
  static boolean isApplicable(RectangleAggregator.Rectangles rectangles, int rowCount) {
    long testCount = 0;
    for (int i = 0; i < rectangles.starts().length; i++) {
      testCount += rectangles.ends()[i] - rectangles.starts()[i];
    }
    return testCount <= MAX_TESTS_PER_ROW * ((long) rowCount + rectangles.starts().length);
  }

  /** Appends one result per rectangle to the output of each call. May be called once. */
  void appendResults(
      int[] ranks,
      RectangleAggregator.Rectangles rectangles,
      FlatVector[] outputs,
      OperatorContext context) {
    int count = rectangles.starts().length;
    accumulators.forEach(accumulator -> accumulator.ensureGroupCount(count));
    int testCount = 0;
    for (int i = 0; i < count; i++) {
      for (int start = rectangles.starts()[i]; start < rectangles.ends()[i]; ) {
        int length = Math.min(rectangles.ends()[i] - start, Batch.MAX_ROW_COUNT - testCount);
        selectMatches(ranks, start, start + length, rectangles.lows()[i], rectangles.highs()[i], i);
        start += length;
        testCount += length;
        if (testCount == Batch.MAX_ROW_COUNT) {
          context.checkpoint();
          accumulateMatches();
          testCount = 0;
        }
      }
    }
    accumulateMatches();
    for (int i = 0; i < outputs.length; i++) {
      accumulators.get(i).appendResults(0, count, outputs[i]);
    }
  }

  private void selectMatches(int[] ranks, int start, int end, int low, int high, int groupId) {
    int count = matchCount;
    for (int row = start; row < end; row++) {
      matchingRows[count] = row;
      count += (~(ranks[row] - low) & (ranks[row] - high)) >>> 31;
    }
    Arrays.fill(groupIds, matchCount, count, groupId);
    matchCount = count;
  }

  private void accumulateMatches() {
    if (matchCount > 0) {
      Batch matches = selector.selectRows(arguments, matchingRows, matchCount);
      accumulators.forEach(accumulator -> accumulator.addRows(matches, groupIds));
      matchCount = 0;
    }
  }
}
