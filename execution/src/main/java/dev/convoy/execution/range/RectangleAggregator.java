package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Aggregates the rows that lie in a range of indexes and in a range of ranks, for many such
 * rectangles at once.
 */
final class RectangleAggregator {
  private RectangleAggregator() {}

  /**
   * Rectangle i holds the rows in {@code [starts[i], ends[i])} whose rank is in {@code [lows[i],
   * highs[i])}.
   */
  record Rectangles(int[] starts, int[] ends, int[] lows, int[] highs) {}

  /**
   * Appends one result per rectangle to the output of each call. Their partial results must be
   * mergeable by an aggregate.
   */
  static void appendResults(
      List<AggregateCall> calls,
      List<Column> layout,
      Batch rows,
      int[] ranks,
      Rectangles rectangles,
      FlatVector[] outputs,
      OperatorContext context) {
    if (ShortRangeAggregator.isApplicable(rectangles, rows.getRowCount())) {
      new ShortRangeAggregator(calls, layout, rows)
          .appendResults(ranks, rectangles, outputs, context);
      return;
    }
    for (int i = 0; i < outputs.length; i++) {
      aggregateByLevels(calls.get(i), layout, rows, ranks, rectangles, outputs[i], context);
    }
  }

  private static void aggregateByLevels(
      AggregateCall call,
      List<Column> layout,
      Batch rows,
      int[] ranks,
      Rectangles rectangles,
      FlatVector output,
      OperatorContext context) {
    int count = rectangles.starts().length;
    // The search runs between the exclusive ends lows - 1 and highs; all ranks are shifted up by
    // one.
    int[] shiftedRanks = Arrays.stream(ranks).map(rank -> rank + 1).toArray();
    int[][] edges = {
      rectangles.lows(), Arrays.stream(rectangles.highs()).map(rank -> rank + 1).toArray()
    };
    int[][] starts = {rectangles.starts().clone(), rectangles.starts().clone()};
    int[][] ends = {rectangles.ends().clone(), rectangles.ends().clone()};
    WaveletLevels levels =
        new WaveletLevels(
            shiftedRanks,
            Stream.of(shiftedRanks, edges[0], edges[1])
                .flatMapToInt(Arrays::stream)
                .max()
                .orElse(0));

    List<Column> partialLayout = List.of(call.output());
    Accumulator totals =
        CallAccumulator.create(
            new AggregateCall(call.output(), getMergeName(call), partialLayout), partialLayout);
    totals.ensureGroupCount(count);
    List<Column> used = RangeJoins.getReadColumns(List.of(call));
    Batch arguments = rows.selectColumns(ColumnLayout.getIndexes(layout, used));
    RowSelector selector = new RowSelector(arguments.getTypes());
    while (levels.descend(context)) {
      PartialResults partials =
          new PartialResults(
              RangeAggregator.create(
                  call,
                  used,
                  selector.selectRows(arguments, levels.getRows(), ranks.length),
                  context),
              totals,
              call.output().type());
      for (int edge = 0; edge < 2; edge++) {
        int innerSide = 1 - edge;
        for (int i = 0; i < count; i++) {
          int side = levels.getSide(edges[edge][i]);
          if (side != innerSide
              && edges[0][i] < edges[1][i]
              && levels.haveDiverged(edges[0][i], edges[1][i])) {
            partials.addRange(
                i,
                levels.mapIndex(starts[edge][i], innerSide),
                levels.mapIndex(ends[edge][i], innerSide));
          }
          starts[edge][i] = levels.mapIndex(starts[edge][i], side);
          ends[edge][i] = levels.mapIndex(ends[edge][i], side);
        }
      }
      partials.flush();
    }
    totals.appendResults(0, count, output);
  }

  private static String getMergeName(AggregateCall call) {
    if (call.name().equals("count")) {
      return "sum_counts";
    }
    return call.name().equals("sum") && call.output().type().isInteger()
        ? "sum_bigints"
        : call.name();
  }

  /** Collects the ranges of one level, and adds their aggregates to the totals in batches. */
  private static final class PartialResults {
    private final RangeAggregator aggregator;
    private final Accumulator totals;
    private final FlatVector results;
    private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
    private final int[] starts = new int[Batch.MAX_ROW_COUNT];
    private final int[] ends = new int[Batch.MAX_ROW_COUNT];
    private int count;

    PartialResults(RangeAggregator aggregator, Accumulator totals, SqlType type) {
      this.aggregator = aggregator;
      this.totals = totals;
      this.results = FlatVector.create(type);
    }

    void addRange(int groupId, int start, int end) {
      groupIds[count] = groupId;
      starts[count] = start;
      ends[count] = end;
      if (start < end && ++count == Batch.MAX_ROW_COUNT) {
        flush();
      }
    }

    void flush() {
      if (count > 0) {
        results.clear();
        aggregator.appendResults(starts, ends, 0, count, results);
        totals.addRows(new Batch(count, results), groupIds);
        count = 0;
      }
    }
  }
}
