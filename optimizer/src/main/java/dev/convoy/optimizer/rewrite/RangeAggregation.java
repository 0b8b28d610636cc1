package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates a join on a range without forming its pairs:
 *
 * <pre>
 * Aggregate[K, f(r)](Join[keys AND range](L, R)) = Aggregate[K, merge(s)](RangeGroupJoin[keys, range, s := f(r)](L, R))
 * </pre>
 *
 * Requires that K reads only L, and the arguments only R. An inner join drops the rows of L with an
 * empty range; a left join counts them once.
 */
public final class RangeAggregation {
  private RangeAggregation() {}

  /**
   * Returns the equivalent of {@code aggregate}, whose input is {@code assignments} over {@code
   * join}, or null if it has none.
   */
  public static @Nullable PlanNode createPlan(
      Aggregate aggregate,
      List<Assignment> assignments,
      Join join,
      IdAllocator ids,
      EvaluationContext evaluation) {
    // The limits of the range come from a second evaluation of the left input.
    if (Plans.containsMatch(
        join, node -> node instanceof Choice || !Determinism.isDeterministic(node))) {
      return null;
    }
    RewriteContext context = new RewriteContext(ids, evaluation);
    Set<Column> rightColumns = context.properties.getOutputColumns(join.right());
    RangeCorrelation range =
        RangeCorrelation.find(new Filter(join.right(), join.condition()), Constant.TRUE, context)
            .orElse(null);
    if (range == null
        || !Predicates.isPure(join.condition())
        || aggregate.aggregates().isEmpty()
        || !aggregate.aggregates().stream()
            .allMatch(call -> PartialAggregates.isMergeable(call) && !call.isDistinct())) {
      return null;
    }
    List<Assignment> computed =
        assignments.stream()
            .filter(
                item ->
                    !item.column().equals(item.expression())
                        && Predicates.isPure(item.expression()))
            .toList();
    PlanNode left =
        Plans.appendColumns(
            join.left(),
            computed.stream()
                .filter(item -> context.isComputable(item.expression(), join.left()))
                .toList());
    PlanNode right =
        Plans.appendColumns(
            range.inner(),
            computed.stream()
                .filter(
                    item ->
                        context.readsOutput(item.expression(), join.right())
                            && context.isComputable(item.expression(), join.right())
                            && (join.kind() == JoinKind.INNER
                                || Nullability.isNullOn(item.expression(), rightColumns)))
                .toList());
    if (!left.getOutputColumns().containsAll(aggregate.keys())
        || !right
            .getOutputColumns()
            .containsAll(
                NodeExpressions.getReadColumns(
                    Plans.createAggregate(right, List.of(), aggregate.aggregates())))) {
      return null;
    }
    AggregateCall rowCount = context.createAggregate("count");
    List<AggregateCall> partials = new ArrayList<>(List.of(rowCount));
    Column pairCount = context.copyColumn(rowCount.output());
    List<AggregateCall> merges = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      boolean countsPairs = call.arguments().isEmpty() && call.filter() == null;
      if (!countsPairs) {
        partials.add(PartialAggregates.copyCall(call, context));
      }
      merges.add(
          PartialAggregates.createMerge(
              call, countsPairs ? pairCount : partials.getLast().output()));
    }
    PlanNode joined =
        new RangeJoins(context).createGroupJoin(left, range.withInner(right), partials);
    PlanNode rows =
        join.kind() == JoinKind.INNER
            ? new Filter(
                joined,
                new Comparison(ComparisonOperator.NOT_EQUAL, rowCount.output(), Predicates.ZERO))
            : joined;
    return Plans.createAggregate(
        Plans.appendColumns(
            rows,
            List.of(
                new Assignment(
                    pairCount,
                    context.createCall(
                        "greatest", rowCount.output(), Predicates.createBigint(1))))),
        aggregate.keys(),
        merges);
  }
}
