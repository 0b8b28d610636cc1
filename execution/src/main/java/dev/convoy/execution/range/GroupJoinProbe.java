package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Appends the aggregates of a range group join to left rows. */
final class GroupJoinProbe {
  private final RangeGroupJoin node;
  private final List<Column> payload;
  private final RangeIndex index;
  private final OperatorContext context;
  private final List<RangeAggregator> aggregators = new ArrayList<>();
  private final FlatVector[] results;
  private boolean prefersLargeBatches;
  private int[] starts = new int[0];
  private int[] ends = new int[0];

  GroupJoinProbe(
      RangeGroupJoin node, List<Column> payload, RangeIndex index, OperatorContext context) {
    this.node = node;
    this.payload = payload;
    this.index = index;
    this.context = context;
    results =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    prefersLargeBatches = node.secondRange() != null;
    for (AggregateCall call :
        node.secondRange() == null ? node.aggregates() : List.<AggregateCall>of()) {
      RangeAggregator holistic =
          call.isDistinct() || !call.order().isEmpty()
              ? HolisticAggregators.tryCreate(call, payload, index.getSortedRows(), context)
              : null;
      prefersLargeBatches |= holistic != null;
      aggregators.add(
          holistic != null
              ? holistic
              : RangeAggregator.create(call, payload, index.getSortedRows(), context));
    }
  }

  BatchSource probe(BatchSource left) {
    return prefersLargeBatches
        ? index.mapLargeBatches(left, 1, batch -> new BatchSlicer(appendAggregates(batch)))
        : new MapOperator(index.orderProbeRows(left), this::appendAggregates);
  }

  private Batch appendAggregates(Batch left) {
    int rowCount = left.getRowCount();
    if (starts.length < rowCount) {
      starts = new int[rowCount];
      ends = new int[rowCount];
    }
    index.findRanges(left, starts, ends);
    Arrays.stream(results).forEach(FlatVector::clear);
    if (node.secondRange() != null) {
      aggregateRectangles(left, node.secondRange());
    }
    for (int i = 0; i < aggregators.size(); i++) {
      aggregators.get(i).appendResults(starts, ends, 0, rowCount, results[i]);
    }
    return left.appendColumns(new Batch(rowCount, results));
  }

  private void aggregateRectangles(Batch left, RangeCondition range) {
    Batch rows = index.getSortedRows();
    ValueRanks ranks =
        ValueRanks.compute(
            rows,
            new RowOrder(payload, List.of(new SortKey(range.position(), false, false))),
            context);
    FlatVector values = FlatVector.create(range.position().type());
    values.appendSelected(
        rows.getVector(ColumnLayout.getIndex(payload, range.position())),
        ranks.representatives(),
        0,
        ranks.representatives().length);
    int rowCount = left.getRowCount();
    int[] lows = new int[rowCount];
    int[] highs = new int[rowCount];
    Arrays.fill(
        highs,
        values.getRowCount()
            - (values.getRowCount() > 0 && values.isNull(values.getRowCount() - 1) ? 1 : 0));
    SortedSearch.narrowRanges(
        values, false, range, left, node.left().getOutputColumns(), lows, highs);
    RectangleAggregator.Rectangles rectangles =
        new RectangleAggregator.Rectangles(
            Arrays.copyOf(starts, rowCount), Arrays.copyOf(ends, rowCount), lows, highs);
    RectangleAggregator.appendResults(
        node.aggregates(), payload, rows, ranks.ranks(), rectangles, results, context);
  }
}
