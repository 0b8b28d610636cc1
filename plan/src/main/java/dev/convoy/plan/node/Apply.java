package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logical only: a join whose right input may read columns of the left. Left rows for which {@code
 * guard} is not true evaluate nothing and get NULL outputs; the guard is TRUE unless the kind is
 * LEFT, SINGLE or MARK.
 */
public record Apply(
    JoinKind kind,
    PlanNode left,
    PlanNode right,
    Expression condition,
    @Nullable Mark mark,
    Expression guard)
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
    return new Apply(kind, newInputs.get(0), newInputs.get(1), condition, mark, guard);
  }
}
