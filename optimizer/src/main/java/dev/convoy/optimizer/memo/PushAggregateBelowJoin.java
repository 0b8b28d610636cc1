package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.optimizer.physical.Determinism;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Eager aggregation:
 *
 * <pre>
 * Aggregate[K, f(a)](Join(A, B)) = Aggregate[K, merge(s)](Join(Aggregate[columns of A in K or the join, s := f(a)](A), B))
 * </pre>
 *
 * Holds because all rows of a group of A have the same matches. Requires that A is not
 * NULL-extended, which would make count(*) 0 instead of 1, and that the join cannot tell equal
 * values of A apart.
 */
final class PushAggregateBelowJoin implements ExplorationRule {
  private static final double MAX_GROUP_FRACTION = 0.3;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)
        || aggregate.isPartial()
        || !aggregate.aggregates().stream().allMatch(AggregateSplit::isSplittable)) {
      return List.of();
    }
    PlanNode input = Memo.skipColumnSelections(aggregate.input());
    if (!(input instanceof Join join)
        || join.kind() == JoinKind.FULL
        || !Determinism.isDeterministic(join)) {
      return List.of();
    }
    List<PlanNode> alternatives = new ArrayList<>();
    for (int side = 0; side < (join.kind() == JoinKind.INNER ? 2 : 1); side++) {
      addAlternatives(aggregate, join, side, memo, alternatives);
    }
    return alternatives;
  }

  private static void addAlternatives(
      Aggregate aggregate, Join join, int side, Memo memo, List<PlanNode> alternatives) {
    PlanNode source = join.getInputs().get(side);
    RelationEstimate estimate = memo.getEstimate(source);
    Set<Column> arguments =
        NodeExpressions.getReadColumns(
            new Aggregate(source, List.of(), aggregate.aggregates(), false));
    Set<Column> used = NodeExpressions.getReadColumns(join);
    used.addAll(aggregate.keys());
    List<Column> keys = used.stream().filter(estimate::containsColumn).toList();
    // Without keys, an empty input would yield a row.
    if (keys.isEmpty()
        || !arguments.stream().allMatch(estimate::containsColumn)
        || !keys.stream().allMatch(key -> key.type().isEqualityIdentity())
        || !memo.isPromising(
            estimate.getGroupCount(keys, 1) <= MAX_GROUP_FRACTION * estimate.rowCount())) {
      return;
    }
    AggregateSplit split =
        requireNonNull(AggregateSplit.splitCalls(aggregate.aggregates(), memo.context.ids()));
    for (boolean isPartial : new boolean[] {false, true}) {
      List<PlanNode> inputs = new ArrayList<>(join.getInputs());
      inputs.set(side, new Aggregate(source, keys, split.partialCalls(), isPartial));
      alternatives.add(
          new Aggregate(join.withInputs(inputs), aggregate.keys(), split.mergingCalls(), false));
    }
  }
}
