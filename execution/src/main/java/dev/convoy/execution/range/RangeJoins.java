package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The joins on equality keys and a range. The right side is sorted, and the left side streams
 * through it.
 */
public final class RangeJoins {
  private RangeJoins() {}

  public static BatchSource createGroupJoin(
      RangeGroupJoin node, BatchSource left, BatchSource right, OperatorContext context) {
    RangeIndex.Condition condition =
        new RangeIndex.Condition(
            node.left().getOutputColumns(),
            node.right().getOutputColumns(),
            node.keys(),
            List.of(new SortKey(node.position(), false, false)),
            node.lower(),
            node.upper());
    List<Column> payload =
        node.aggregates().stream()
            .flatMap(
                call ->
                    Stream.of(
                            call.arguments().stream(),
                            Stream.ofNullable(call.filter()),
                            call.order().stream().map(SortKey::column))
                        .flatMap(columns -> columns))
            .distinct()
            .toList();
    return join(
        condition,
        payload,
        left,
        right,
        context,
        (index, probe) -> {
          List<RangeAggregator> aggregators =
              node.aggregates().stream()
                  .map(
                      call -> RangeAggregator.create(call, payload, index.getSortedRows(), context))
                  .toList();
          FlatVector[] results =
              node.aggregates().stream()
                  .map(call -> FlatVector.create(call.output().type()))
                  .toArray(FlatVector[]::new);
          int[] starts = new int[Batch.MAX_ROW_COUNT];
          int[] ends = new int[Batch.MAX_ROW_COUNT];
          return new MapOperator(
              probe,
              batch -> {
                index.findRanges(batch, starts, ends);
                for (int i = 0; i < results.length; i++) {
                  results[i].clear();
                  aggregators
                      .get(i)
                      .appendResults(starts, ends, 0, batch.getRowCount(), results[i]);
                }
                return batch.appendColumns(new Batch(batch.getRowCount(), results));
              });
        });
  }

  public static BatchSource createAsOfJoin(
      AsOfJoin node, BatchSource left, BatchSource right, OperatorContext context) {
    RangeIndex.Condition condition =
        new RangeIndex.Condition(
            node.left().getOutputColumns(),
            node.right().getOutputColumns(),
            node.keys(),
            node.order(),
            node.lower(),
            node.upper());
    return join(
        condition,
        condition.rightLayout(),
        left,
        right,
        context,
        (index, probe) -> new AsOfProbe(node, index, probe));
  }

  private static BatchSource join(
      RangeIndex.Condition condition,
      List<Column> payload,
      BatchSource left,
      BatchSource right,
      OperatorContext context,
      BiFunction<RangeIndex, BatchSource, BatchSource> prober) {
    return new KeyedPartitions(
            new KeyedPartitions.Side(condition.rightLayout(), condition.getRightKeys()),
            new KeyedPartitions.Side(condition.leftLayout(), condition.getLeftKeys()),
            (rows, probe) -> prober.apply(new RangeIndex(condition, rows, payload, context), probe),
            context)
        .process(right, left);
  }
}
