package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Restores the results of aggregates for the groups that a left join finds no row for: 0 for a
 * count, and NULL for every other aggregate.
 *
 * @param calls the aggregates to compute below the join
 */
record EmptyGroups(List<AggregateCall> calls, List<Assignment> counts) {
  private static final Set<String> COUNT_NAMES =
      Set.of("count", "regr_count", AggregateRegistry.SUM_COUNTS);

  static EmptyGroups prepare(List<AggregateCall> originals, RewriteContext context) {
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : originals) {
      if (COUNT_NAMES.contains(call.name())) {
        Column count = context.copyColumn(call.output());
        calls.add(
            new AggregateCall(
                count,
                call.name(),
                call.arguments(),
                call.isDistinct(),
                call.filter(),
                call.order()));
        counts.add(new Assignment(call.output(), new Coalesce(List.of(count, Predicates.ZERO))));
      } else {
        calls.add(call);
      }
    }
    return new EmptyGroups(List.copyOf(calls), List.copyOf(counts));
  }

  /** Returns {@code join} with the output columns of the original aggregates. */
  PlanNode restore(PlanNode join) {
    return Plans.appendColumns(join, counts);
  }
}
