package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.KeyedPartitions;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
            new RangeCondition(node.position(), node.lower(), node.upper()));
    List<Column> payload =
        Stream.concat(
                getReadColumns(node.aggregates()).stream(),
                Stream.ofNullable(node.secondRange()).map(RangeCondition::position))
            .distinct()
            .toList();
    return join(
        condition,
        payload,
        left,
        right,
        context,
        (index, probe) -> new GroupJoinProbe(node, payload, index, context).probe(probe),
        node.secondRange() == null && SpilledRangeJoin.supportsCalls(node.aggregates())
            ? (rows, probe) ->
                SpilledRangeJoin.createGroupJoin(condition, node.aggregates(), probe, rows, context)
            : null);
  }

  public static BatchSource createAsOfJoin(
      AsOfJoin node, BatchSource left, BatchSource right, OperatorContext context) {
    List<SortKey> order =
        AsOfProbe.isOrderedByPosition(node)
            ? node.order()
            : List.of(new SortKey(node.position(), false, false));
    RangeIndex.Condition condition =
        new RangeIndex.Condition(
            node.left().getOutputColumns(),
            node.right().getOutputColumns(),
            node.keys(),
            order,
            new RangeCondition(node.position(), node.lower(), node.upper()));
    return join(
        condition,
        condition.rightLayout(),
        left,
        right,
        context,
        (index, probe) -> new AsOfProbe(node, index, context).probe(probe),
        AsOfProbe.isOrderedByPosition(node)
            ? (rows, probe) ->
                SpilledRangeJoin.createAsOfJoin(condition, node.count(), probe, rows, context)
            : null);
  }

  static List<Column> getReadColumns(List<AggregateCall> calls) {
    return calls.stream()
        .flatMap(
            call ->
                Stream.of(
                        call.arguments().stream(),
                        Stream.ofNullable(call.filter()),
                        call.order().stream().map(SortKey::column))
                    .flatMap(columns -> columns))
        .distinct()
        .toList();
  }

  private static BatchSource join(
      RangeIndex.Condition condition,
      List<Column> payload,
      BatchSource left,
      BatchSource right,
      OperatorContext context,
      BiFunction<RangeIndex, BatchSource, BatchSource> prober,
      @Nullable BinaryOperator<BatchSource> externalJoin) {
    BiFunction<Batch, BatchSource, BatchSource> joiner =
        (rows, probe) -> prober.apply(new RangeIndex(condition, rows, payload, context), probe);
    return new KeyedPartitions(
            new KeyedPartitions.Side(condition.rightLayout(), condition.getRightKeys()),
            new KeyedPartitions.Side(condition.leftLayout(), condition.getLeftKeys()),
            joiner,
            externalJoin != null
                ? externalJoin
                : (rows, probe) -> SlidingRangeJoin.create(condition, probe, rows, joiner, context),
            context)
        .process(right, left);
  }
}
