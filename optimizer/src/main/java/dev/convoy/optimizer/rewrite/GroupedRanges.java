package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A GROUP BY over a range correlation. Each outer row is paired with the groups that its key has in
 * any range, and a range group join with the group as a further key aggregates each pair. The work
 * grows with the groups of a key, not with its rows.
 */
record GroupedRanges(Aggregate aggregate, RangeCorrelation range, RewriteContext context) {
  static Optional<GroupedRanges> find(Aggregate aggregate, RewriteContext context) {
    return context.properties.isUnique(aggregate, Set.of())
        ? Optional.empty()
        : new RangeJoins(context)
            .findForAggregate(aggregate, Constant.TRUE)
            .filter(
                range ->
                    RangeJoins.isRepeatable(range.inner())
                        && aggregate.keys().stream()
                            .allMatch(key -> key.type().isEqualityIdentity()))
            .map(range -> new GroupedRanges(aggregate, range, context));
  }

  /**
   * Returns each row of {@code left} with each of its groups. {@code bound} is the correlation with
   * {@code left}.
   */
  PlanNode createJoin(PlanNode left, RangeCorrelation bound) {
    RangeJoins joins = new RangeJoins(context);
    Projection inner =
        context.createProjection(joins.selectReachableRows(joins.createInputs(left, bound)));
    List<Comparison> equalities =
        new Correlation(List.of(), bound.equalities(), List.of(), List.of())
            .projectEqualities(inner);
    PlanNode groups =
        Plans.createAggregate(
            inner.build(),
            ImmutableLists.concatenate(Correlation.getInnerKeys(equalities), aggregate.keys()),
            List.of());
    PlanNode pairs = Plans.createJoin(JoinKind.INNER, left, groups, equalities);
    PlanCopier.Copy rows = PlanCopier.copy(bound.inner(), context.ids);
    RangeCorrelation copied = bound.substitute(rows.columns());
    List<Comparison> groupKeys =
        aggregate.keys().stream()
            .map(key -> new Comparison(ComparisonOperator.NOT_DISTINCT, rows.getColumn(key), key))
            .toList();
    List<AggregateCall> calls =
        ((Aggregate) NodeExpressions.mapColumns(aggregate, rows::getColumn)).aggregates();
    AggregateCall rowCount = context.createAggregate("count");
    return new Filter(
        joins.createGroupJoin(
            pairs,
            new RangeCorrelation(
                rows.plan(),
                copied.guard(),
                ImmutableLists.concatenate(copied.equalities(), groupKeys),
                copied.dimensions()),
            ImmutableLists.concatenate(calls, List.of(rowCount))),
        new Comparison(ComparisonOperator.NOT_EQUAL, rowCount.output(), Predicates.ZERO));
  }
}
