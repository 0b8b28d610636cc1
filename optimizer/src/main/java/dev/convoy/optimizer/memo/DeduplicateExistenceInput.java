package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * <pre>Join[semi, anti or mark](L, R) = Join[same kind](L, Distinct(R))</pre>
 *
 * Holds because only the existence of a match counts, so an exchange can carry keys instead of
 * rows. Requires that equal values are identical: {@code r.x::text = '1.0'} tells 1.0 from 1.00.
 */
final class DeduplicateExistenceInput implements ExplorationRule {
  private static final double MAX_DISTINCT_FRACTION = 0.7;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Join join)
        || !Set.of(JoinKind.SEMI, JoinKind.ANTI, JoinKind.MARK).contains(join.kind())
        || !Determinism.isDeterministic(join)) {
      return List.of();
    }
    RelationEstimate right = memo.getEstimate(join.right());
    List<Column> keys =
        NodeExpressions.getReadColumns(join).stream().filter(right::containsColumn).toList();
    if (!keys.stream().allMatch(key -> key.type().isEqualityIdentity())
        || !memo.isPromising(
            right.getGroupCount(keys, 1) <= MAX_DISTINCT_FRACTION * right.rowCount())) {
      return List.of();
    }
    if (keys.isEmpty()) {
      Limit firstRow =
          new Limit(
              join.right(),
              List.of(),
              new Constant(SqlType.BIGINT, 1L),
              new Constant(SqlType.BIGINT, null),
              false);
      return List.of(join.withInputs(List.of(join.left(), firstRow)));
    }
    return Stream.of(false, true)
        .map(
            isPartial ->
                join.withInputs(
                    List.of(join.left(), memo.getDistinct(join.right(), keys, isPartial))))
        .toList();
  }
}
