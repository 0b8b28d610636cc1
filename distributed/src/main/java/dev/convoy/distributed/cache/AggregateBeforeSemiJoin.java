package dev.convoy.distributed.cache;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    if (aggregate.aggregates().isEmpty()
        && aggregate.input() instanceof Exchange exchange
        && !(exchange.routing() instanceof Routing.Merge)) {
      // The duplicates that the aggregate removes may also be removed before the exchange.
      PlanNode distinct =
          pushAggregate(
              new Aggregate(exchange.input(), exchange.getOutputColumns(), List.of(), true));
      return distinct == null
          ? node
          : aggregate.withInputs(List.of(exchange.withInputs(List.of(distinct))));
    }
    return Objects.requireNonNullElse(pushAggregate(aggregate), node);
  }

  /** Returns null if the identity does not apply. */
  private static @Nullable PlanNode pushAggregate(Aggregate aggregate) {
    if (!(aggregate.input() instanceof HashJoin join
        && join.kind() == JoinKind.SEMI
        && join.left() instanceof Scan
        && !join.buildsLeft()
        && !join.keys().isEmpty()
        && !join.runtimeFilters().isEmpty()
        && join.residual().equals(Constant.TRUE)
        && aggregate.aggregates().stream().noneMatch(AggregateBeforeSemiJoin::mayOverflow)
        && join.keys().stream().map(JoinKey::left).allMatch(aggregate.keys()::contains))) {
      return null;
    }
    Aggregate pushed =
        new Aggregate(join.left(), aggregate.keys(), aggregate.aggregates(), aggregate.isPartial());
    return CachedAggregation.findScan(pushed) == null
        ? null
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

  /** A group that the join drops must not raise an error. */
  private static boolean mayOverflow(AggregateCall call) {
    SqlType type = call.output().type();
    return call.name().equals("sum") && !type.isInteger() && type.kind() != TypeKind.NUMERIC;
  }
}
