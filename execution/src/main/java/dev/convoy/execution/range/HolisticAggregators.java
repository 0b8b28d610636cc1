package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * DISTINCT aggregates and percentiles over ranges. Each call reads all rows several times, so it
 * should cover many ranges.
 */
final class HolisticAggregators {
  private HolisticAggregators() {}

  static @Nullable RangeAggregator tryCreate(
      AggregateCall call, List<Column> layout, Batch rows, OperatorContext context) {
    boolean[] isIncluded = new boolean[rows.getRowCount()];
    Vector filter =
        call.filter() == null ? null : rows.getVector(ColumnLayout.getIndex(layout, call.filter()));
    for (int row = 0; row < isIncluded.length; row++) {
      isIncluded[row] = filter == null || Boolean.TRUE.equals(filter.getValue(row));
    }
    if (call.isDistinct() && Set.of("count", "sum", "min", "max").contains(call.name())) {
      return createDistinct(call, layout, rows, isIncluded, context);
    }
    return Set.of("percentile_cont", "percentile_disc").contains(call.name())
        ? tryCreatePercentile(call, layout, rows, isIncluded, context)
        : null;
  }

  /**
   * A row represents its value in a range if the previous row with that value lies before the
   * range.
   */
  private static RangeAggregator createDistinct(
      AggregateCall call,
      List<Column> layout,
      Batch rows,
      boolean[] isIncluded,
      OperatorContext context) {
    GroupIdTable values = new GroupIdTable(ColumnLayout.getTypes(call.arguments()));
    int[] ranks = new int[rows.getRowCount()];
    values.insertGroups(
        rows.selectColumns(ColumnLayout.getIndexes(layout, call.arguments())), ranks);
    int[] previousEnds = new int[values.getGroupCount()];
    for (int row = 0; row < ranks.length; row++) {
      int valueId = ranks[row];
      ranks[row] = previousEnds[valueId];
      if (isIncluded[row]) {
        previousEnds[valueId] = row + 1;
      }
    }
    AggregateCall plainCall =
        new AggregateCall(
            call.output(), call.name(), call.arguments(), false, call.filter(), List.of());
    return (starts, ends, from, to, output) ->
        RectangleAggregator.appendResults(
            List.of(plainCall),
            layout,
            rows,
            ranks,
            new RectangleAggregator.Rectangles(
                Arrays.copyOfRange(starts, from, to),
                Arrays.copyOfRange(ends, from, to),
                new int[to - from],
                Arrays.stream(starts, from, to).map(start -> start + 1).toArray()),
            new FlatVector[] {output},
            context);
  }

  private static @Nullable RangeAggregator tryCreatePercentile(
      AggregateCall call,
      List<Column> layout,
      Batch rows,
      boolean[] isIncluded,
      OperatorContext context) {
    FlatVector values =
        rows.getVector(ColumnLayout.getIndex(layout, call.order().getFirst().column())).flatten();
    boolean isContinuous = call.name().equals("percentile_cont");
    if (rows.getRowCount() == 0
        || (isContinuous && !(values instanceof DoubleVector))
        || !(rows.getVector(ColumnLayout.getIndex(layout, call.arguments().getFirst()))
            instanceof DoubleVector fractions)) {
      return null;
    }
    double fraction = fractions.getValues()[0];
    if (!(fraction >= 0 && fraction <= 1)
        || IntStream.range(0, rows.getRowCount())
            .anyMatch(row -> fractions.isNull(row) || fractions.getValues()[row] != fraction)) {
      return null;
    }
    ValueRanks valueRanks = ValueRanks.compute(rows, new RowOrder(layout, call.order()), context);
    int[] ranks = valueRanks.ranks();
    int[] counts = new int[ranks.length + 1];
    for (int row = 0; row < ranks.length; row++) {
      boolean isCounted = isIncluded[row] && !values.isNull(row);
      counts[row + 1] = counts[row] + (isCounted ? 1 : 0);
      ranks[row] = isCounted ? ranks[row] : valueRanks.representatives().length;
    }
    return (starts, ends, from, to, output) -> {
      // Two searches for each range: the rows below and above the percentile.
      int[] searchStarts = IntStream.range(2 * from, 2 * to).map(i -> starts[i / 2]).toArray();
      int[] searchEnds = IntStream.range(2 * from, 2 * to).map(i -> ends[i / 2]).toArray();
      int[] ordinals = new int[searchStarts.length];
      for (int i = 0; i < ordinals.length; i++) {
        int count = counts[searchEnds[i]] - counts[searchStarts[i]];
        double position = isContinuous ? fraction * (count - 1) : Math.ceil(fraction * count) - 1;
        ordinals[i] = (int) Math.max(0, i % 2 == 0 ? Math.floor(position) : Math.ceil(position));
      }
      int[] found = WaveletLevels.selectRows(ranks, searchStarts, searchEnds, ordinals, context);
      for (int i = 0; i < found.length; i += 2) {
        int count = counts[searchEnds[i]] - counts[searchStarts[i]];
        if (count == 0) {
          output.appendNull();
        } else if (ordinals[i] == ordinals[i + 1]) {
          output.appendRow(values, found[i]);
        } else {
          double[] numbers = ((DoubleVector) values).getValues();
          output.appendValue(
              numbers[found[i]]
                  + (fraction * (count - 1) - ordinals[i])
                      * (numbers[found[i + 1]] - numbers[found[i]]));
        }
      }
    };
  }
}
