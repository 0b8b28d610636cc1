package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * <pre>
 * Aggregate[K, f(DISTINCT x), g(y)](R) = Aggregate[K, f(DISTINCT x), merge(s)](Aggregate[K + x, s := g(y)](R))
 * </pre>
 *
 * The inner aggregate removes duplicates before the exchange, and spreads a frequent key over all
 * workers. Requires that each g can be split.
 */
final class SplitDistinctAggregate implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)) {
      return List.of();
    }
    Map<Boolean, List<AggregateCall>> calls =
        aggregate.aggregates().stream()
            .collect(Collectors.partitioningBy(AggregateSplit::isSplittable));
    List<AggregateCall> distinctCalls = requireNonNull(calls.get(false));
    if (distinctCalls.isEmpty() || !distinctCalls.stream().allMatch(AggregateCall::isDistinct)) {
      return List.of();
    }
    AggregateSplit split =
        requireNonNull(
            AggregateSplit.splitCalls(requireNonNull(calls.get(true)), memo.context.ids()));
    Set<Column> innerKeys =
        NodeExpressions.getReadColumns(
            new Aggregate(aggregate.input(), aggregate.keys(), distinctCalls, false));
    List<AggregateCall> outerCalls = new ArrayList<>(split.mergingCalls());
    for (AggregateCall call : distinctCalls) {
      boolean hasDuplicates =
          !ImmutableLists.concatenate(aggregate.keys(), call.arguments()).containsAll(innerKeys);
      // DISTINCT also sorts the values of array_agg and string_agg, as in PostgreSQL.
      outerCalls.add(
          new AggregateCall(
              call.output(),
              call.name(),
              call.arguments(),
              hasDuplicates || AggregateRegistry.isHolistic(call.name()),
              call.filter(),
              call.order()));
    }
    Aggregate inner =
        new Aggregate(aggregate.input(), List.copyOf(innerKeys), split.partialCalls(), false);
    return List.of(new Aggregate(inner, aggregate.keys(), outerCalls, false));
  }
}
