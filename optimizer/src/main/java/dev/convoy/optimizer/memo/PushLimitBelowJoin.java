package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.physical.OrderPlanner;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * <pre>Limit[n, O](Join(L, R)) = Limit[n, O](Join(Limit[n, O](L), R))</pre>
 *
 * Requires that O reads only L, and that each row of L yields at least one row: the join preserves
 * L, or R is an aggregate without keys. The Limit also passes projections and spool definitions on
 * its way to the join.
 */
final class PushLimitBelowJoin implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Limit limit)
        || OrderPlanner.createPrefixLimit(limit, limit.input()) == null) {
      return List.of();
    }
    List<PlanNode> alternatives = new ArrayList<>();
    PlanNode pushed = pushLimit(limit, limit.input(), memo);
    if (pushed != null) {
      alternatives.add(limit.withInputs(List.of(pushed)));
    }
    return alternatives;
  }

  /** Returns {@code node} with a Limit below its topmost join, or null if there can be none. */
  private static @Nullable PlanNode pushLimit(Limit limit, PlanNode node, Memo memo) {
    return switch (node) {
      case Project project -> {
        PlanNode input =
            isOrderAvailable(limit, project.input(), memo)
                ? pushLimit(limit, project.input(), memo)
                : null;
        yield input == null ? null : project.withInputs(List.of(input));
      }
      case With with -> {
        memo.getGroup(with);
        yield pushLimit(limit, with.body(), memo);
      }
      case Window window -> {
        List<PlanNode> joins = new ReplaceWindowByJoin().deriveAlternatives(window, memo);
        yield joins.isEmpty() ? null : pushLimit(limit, joins.getFirst(), memo);
      }
      case Join join when preservesLeft(join) && isOrderAvailable(limit, join.left(), memo) ->
          join.withInputs(
              List.of(
                  requireNonNull(OrderPlanner.createPrefixLimit(limit, join.left())),
                  join.right()));
      default -> null;
    };
  }

  private static boolean preservesLeft(Join join) {
    return switch (join.kind()) {
      case LEFT, SINGLE, MARK -> true;
      case INNER ->
          join.condition().equals(Constant.TRUE)
              && join.right() instanceof Aggregate aggregate
              && aggregate.keys().isEmpty();
      case FULL, SEMI, ANTI -> false;
    };
  }

  private static boolean isOrderAvailable(Limit limit, PlanNode node, Memo memo) {
    return limit.order().stream()
        .allMatch(key -> memo.getEstimate(node).containsColumn(key.column()));
  }
}
