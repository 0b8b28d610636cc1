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
import org.jspecify.annotations.Nullable;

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

  /** Input {@code side} of {@code join}, to be grouped by {@code keys}. */
  private record Target(Join join, int side, List<Column> keys, double removedRowCount) {}

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)
        || aggregate.isPartial()
        || !aggregate.aggregates().stream().allMatch(AggregateSplit::isSplittable)) {
      return List.of();
    }
    // Only the input that shrinks most is tried. The new aggregate can move further down from
    // there.
    Target best = null;
    for (PlanNode input : memo.getGroup(Memo.skipColumnSelections(aggregate.input())).expressions) {
      if (input instanceof Join join
          && join.kind() != JoinKind.FULL
          && Determinism.isDeterministic(join)) {
        for (int side = 0; side < (join.kind() == JoinKind.INNER ? 2 : 1); side++) {
          Target target = findTarget(aggregate, join, side, memo);
          if (target != null
              && (best == null || target.removedRowCount() > best.removedRowCount())) {
            best = target;
          }
        }
      }
    }
    return best == null ? List.of() : createAlternatives(aggregate, best, memo);
  }

  private static @Nullable Target findTarget(Aggregate aggregate, Join join, int side, Memo memo) {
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
        || !keys.stream().allMatch(key -> key.type().isEqualityIdentity())) {
      return null;
    }
    double groupCount = estimate.getGroupCount(keys, 1);
    return memo.isPromising(groupCount <= MAX_GROUP_FRACTION * estimate.rowCount())
        ? new Target(join, side, keys, estimate.rowCount() - groupCount)
        : null;
  }

  private static List<PlanNode> createAlternatives(Aggregate aggregate, Target target, Memo memo) {
    List<PlanNode> alternatives = new ArrayList<>();
    AggregateSplit split =
        requireNonNull(AggregateSplit.splitCalls(aggregate.aggregates(), memo.context.ids()));
    for (boolean isPartial : new boolean[] {false, true}) {
      List<PlanNode> inputs = new ArrayList<>(target.join().getInputs());
      inputs.set(
          target.side(),
          new Aggregate(inputs.get(target.side()), target.keys(), split.partialCalls(), isPartial));
      Group join = memo.insertNode(target.join().withInputs(inputs), _ -> true);
      alternatives.add(new Aggregate(join.node, aggregate.keys(), split.mergingCalls(), false));
    }
    return alternatives;
  }
}
