package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds and aggregates the ranges of the left rows of a {@link RangeSelfJoin} among its sorted
 * right rows.
 */
final class SelfJoinRanges {
  /** One end of the range, in sort order. */
  private record End(CompiledExpression value, boolean isStart, boolean isInclusive) {}

  private final boolean isDescending;
  private final List<End> ends = new ArrayList<>();
  private final FlatVector positions;
  private final List<RangeAggregator> aggregators;
  private final FlatVector[] results;
  private final int[] rangeStarts = new int[Batch.MAX_ROW_COUNT];
  private final int[] rangeEnds = new int[Batch.MAX_ROW_COUNT];

  SelfJoinRanges(
      RangeSelfJoin node,
      FlatVector positions,
      List<RangeAggregator> aggregators,
      List<Column> leftLayout,
      OperatorContext context) {
    this.positions = positions;
    this.aggregators = aggregators;
    results =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    isDescending = node.order().getFirst().isDescending();
    for (boolean isStart : new boolean[] {true, false}) {
      RangeSelfJoin.Bound bound = isStart != isDescending ? node.lower() : node.upper();
      if (bound != null) {
        ends.add(
            new End(
                ExpressionCompiler.compile(
                    bound.value(), leftLayout, context.getEvaluationContext()),
                isStart,
                bound.isInclusive()));
      }
    }
  }

  /** Returns the position, and the other columns that are read from right rows. */
  static List<Column> getRightColumns(RangeSelfJoin node) {
    return Stream.concat(
            Stream.of(node.order().getFirst().column()),
            RangeJoins.getReadColumns(node.aggregates()).stream())
        .distinct()
        .toList();
  }

  static RangeAggregator createAggregator(
      AggregateCall call, List<Column> layout, Batch rightRows, OperatorContext context) {
    return call.name().equals(RangeSelfJoin.FIRST_VALUE)
        ? createFirstValue(
            rightRows.getVector(layout.indexOf(call.arguments().getFirst())).flatten())
        : RangeAggregator.create(call, layout, rightRows, context);
  }

  private static RangeAggregator createFirstValue(FlatVector values) {
    return (starts, ends, from, to, output) -> {
      if (values.getRowCount() == 0) {
        IntStream.range(from, to).forEach(_ -> output.appendNull());
        return;
      }
      int[] rows = new int[to - from];
      for (int i = from; i < to; i++) {
        rows[i - from] = Math.min(starts[i], values.getRowCount() - 1);
      }
      int shift = output.getRowCount() - from;
      output.appendSelected(values, rows, 0, rows.length);
      boolean[] nulls = output.getWritableNulls();
      for (int i = from; i < to; i++) {
        nulls[i + shift] |= starts[i] == ends[i];
      }
    };
  }

  /**
   * Says that the right rows {@code [start, end)} have the keys of the next left rows {@code [from,
   * to)}.
   */
  void setCandidates(int from, int to, int start, int end) {
    for (int row = from; row < to; row++) {
      rangeStarts[row] = start;
      rangeEnds[row] = end;
    }
  }

  /** Returns the aggregates of the left {@code rows}, whose candidates have been set. */
  Batch aggregateRanges(Batch rows) {
    narrowRanges(evaluateBounds(rows));
    return computeResults(rows.getRowCount());
  }

  /**
   * Returns the aggregates of the left {@code rows}, whose positions are longs that ascend in each
   * of {@code runs}. The candidates of group g are the right rows {@code [rightStarts[g],
   * rightStarts[g + 1])}.
   */
  Batch aggregateRuns(Batch rows, GroupRuns runs, int[] rightStarts) {
    FlatVector[] bounds = evaluateBounds(rows);
    int[] starts = runs.getStarts();
    int[] groupIds = runs.getGroupIds();
    boolean isMerged = true;
    for (int run = 0; isMerged && run < runs.getRunCount(); run++) {
      isMerged =
          tryMergeRun(
              bounds,
              starts[run],
              starts[run + 1],
              rightStarts[groupIds[run]],
              rightStarts[groupIds[run] + 1]);
    }
    if (!isMerged) {
      for (int run = 0; run < runs.getRunCount(); run++) {
        setCandidates(
            starts[run],
            starts[run + 1],
            rightStarts[groupIds[run]],
            rightStarts[groupIds[run] + 1]);
      }
      narrowRanges(bounds);
    }
    return computeResults(rows.getRowCount());
  }

  /**
   * Finds the ranges of the left rows {@code [from, to)} among the right rows {@code [start, end)},
   * if {@link AscendingSearch} can.
   */
  private boolean tryMergeRun(FlatVector[] bounds, int from, int to, int start, int end) {
    long[] sorted = ((LongVector) positions).getValues();
    if (start < end && !AscendingSearch.isSmall(sorted, start, end)) {
      return false;
    }
    if (bounds.length < 2) {
      setCandidates(from, to, start, end);
    }
    for (int index = 0; index < bounds.length; index++) {
      long[] targets = ((LongVector) bounds[index]).getValues();
      if (bounds[index].mayHaveNulls()
          || NaturalMergeSort.findAscendingEnd(targets, from, to) < to
          || !AscendingSearch.isSmall(targets, from, to)) {
        return false;
      }
      End bound = ends.get(index);
      AscendingSearch.findBoundaries(
          sorted,
          start,
          end,
          targets,
          from,
          to,
          bound.isStart() == bound.isInclusive() ? 0 : 1,
          bound.isStart() ? rangeStarts : rangeEnds);
    }
    emptyInvertedRanges(from, to);
    return true;
  }

  private void emptyInvertedRanges(int from, int to) {
    for (int row = from; row < to; row++) {
      rangeEnds[row] = Math.max(rangeStarts[row], rangeEnds[row]);
    }
  }

  private FlatVector[] evaluateBounds(Batch rows) {
    FlatVector[] bounds = new FlatVector[ends.size()];
    Arrays.setAll(bounds, index -> ends.get(index).value().evaluate(rows).flatten());
    return bounds;
  }

  private void narrowRanges(FlatVector[] bounds) {
    for (int index = 0; index < bounds.length; index++) {
      End end = ends.get(index);
      SortedSearch.narrowRanges(
          positions,
          isDescending,
          bounds[index],
          end.isStart(),
          end.isInclusive(),
          rangeStarts,
          rangeEnds);
    }
  }

  private Batch computeResults(int rowCount) {
    for (int index = 0; index < results.length; index++) {
      results[index].clear();
      aggregators.get(index).appendResults(rangeStarts, rangeEnds, 0, rowCount, results[index]);
    }
    return new Batch(rowCount, results);
  }
}
