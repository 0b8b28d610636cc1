package dev.convoy.optimizer.memo;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.List;
import java.util.Set;

/**
 * <pre>Aggregate[K](R) = Project[K](R)</pre>
 *
 * Requires that K contains a key of R.
 */
final class RemoveRedundantDistinct implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    return expression
                instanceof
                Aggregate(PlanNode input, List<Column> keys, List<AggregateCall> calls, _)
            && calls.isEmpty()
            && !keys.isEmpty()
            && memo.context.properties().isUnique(input, Set.copyOf(keys))
        ? List.of(new Project(input, keys.stream().map(key -> new Assignment(key, key)).toList()))
        : List.of();
  }
}
