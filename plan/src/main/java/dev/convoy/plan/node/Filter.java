package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/** Keeps the rows for which {@code predicate} is true. */
public record Filter(PlanNode input, Expression predicate) implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return input.getOutputColumns();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Filter(newInputs.get(0), predicate);
  }
}
