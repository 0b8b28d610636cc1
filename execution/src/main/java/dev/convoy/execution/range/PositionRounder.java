package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.Values;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Maps the positions between two neighboring bounds to one value, which a range contains exactly if
 * it contains them. The bounds of all keys are taken together.
 */
final class PositionRounder {
  private final int positionIndex;
  private final long[] cuts;
  private final LongVector rounded;

  private PositionRounder(RangeCollapse node, RangeCondition range, Batch ranges) {
    positionIndex = ColumnLayout.getIndex(node.rows().getOutputColumns(), range.position());
    LongStream.Builder values = LongStream.builder();
    CollapseOperator.listCuts(
        range, ranges, node.ranges().getOutputColumns(), (_, cut) -> values.add(cut));
    long[] sorted = values.build().sorted().distinct().toArray();
    // Without a bound, any cut is valid.
    cuts = sorted.length == 0 ? new long[1] : sorted;
    rounded = new LongVector(range.position().type());
  }

  /** Evaluates a {@code node} with two ranges: groups {@code rows} by both rounded positions. */
  static BatchSource collapseRows(
      RangeCollapse node, Batch ranges, BatchSource rows, OperatorContext context) {
    PositionRounder first = new PositionRounder(node, node.range(), ranges);
    PositionRounder second = new PositionRounder(node, requireNonNull(node.secondRange()), ranges);
    // These are additional columns, because the aggregates may read the original positions.
    List<Column> positions =
        List.of(
            new Column(-1, "first", first.rounded.getType()),
            new Column(-2, "second", second.rounded.getType()));
    List<Column> keys = node.keys().stream().map(JoinKey::right).distinct().toList();
    return AggregateOperator.create(
        new Aggregate(
            new Values(
                ImmutableLists.concatenate(node.rows().getOutputColumns(), positions), List.of()),
            ImmutableLists.concatenate(keys, positions),
            node.aggregates(),
            true),
        new MapOperator(
            rows,
            batch ->
                batch.appendColumns(
                    new Batch(
                        batch.getRowCount(),
                        first.roundPositions(batch),
                        second.roundPositions(batch)))),
        context);
  }

  private LongVector roundPositions(Batch batch) {
    rounded.clear();
    rounded.appendAll(batch.getVector(positionIndex));
    long[] values = rounded.getValues();
    for (int row = 0; row < batch.getRowCount(); row++) {
      long value = values[row];
      int index = 0;
      for (int length = cuts.length; length > 1; length -= length >>> 1) {
        int half = length >>> 1;
        index += half & ((int) LongPaths.isLess(value, cuts[index + half]) - 1);
      }
      // The last cut that is not above the value, or else the position before the first cut.
      values[row] = cuts[index] - LongPaths.isLess(value, cuts[index]);
    }
    return rounded;
  }
}
