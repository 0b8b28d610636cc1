package dev.convoy.execution.cache;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;

/**
 * <pre>Aggregate[G](SemiJoin[K](Scan, B))  =  SemiJoin[K](Aggregate[G](Scan), B)</pre>
 *
 * <p>Holds if K is a subset of G and the join has no other condition, because it then keeps or
 * drops whole groups. With a key outside G it would drop only some rows of a group. On the right,
 * the aggregation does not depend on B, so it can be cached. The join must filter the scan at run
 * time, which keeps the uncached rows as cheap as on the left.
 */
final class AggregateBeforeSemiJoin {
  private AggregateBeforeSemiJoin() {}

  /** Applies the identity throughout the physical plan {@code plan}. */
  static PlanNode rewritePlan(PlanNode plan) {
    PlanNode node =
        plan.withInputs(
            plan.getInputs().stream().map(AggregateBeforeSemiJoin::rewritePlan).toList());
    if (!(node instanceof Aggregate aggregate
        && aggregate.input() instanceof HashJoin join
        && join.kind() == JoinKind.SEMI
        && join.left() instanceof Scan
        && !join.buildsLeft()
        && !join.keys().isEmpty()
        && !join.runtimeFilters().isEmpty()
        && join.residual().equals(Constant.TRUE)
        && join.keys().stream().map(JoinKey::left).allMatch(aggregate.keys()::contains))) {
      return node;
    }
    Aggregate pushed =
        new Aggregate(join.left(), aggregate.keys(), aggregate.aggregates(), aggregate.isPartial());
    return CachedAggregation.findScan(pushed) == null
        ? node
        : new HashJoin(
            join.kind(),
            pushed,
            join.right(),
            join.keys(),
            join.residual(),
            null,
            false,
            join.isBuildShared(),
            join.runtimeFilters(),
            aggregate.getOutputColumns());
  }
}
