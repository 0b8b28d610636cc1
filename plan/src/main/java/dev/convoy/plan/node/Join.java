package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logical only: a join whose right input does not read the left. {@code mark} is set for kind MARK.
 */
public record Join(
    JoinKind kind, PlanNode left, PlanNode right, Expression condition, @Nullable Mark mark)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return kind.getOutputColumns(left, right, mark);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Join(kind, newInputs.get(0), newInputs.get(1), condition, mark);
  }
}
