package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/** Orders rows. In a logical plan the order matters only at the root, below Project nodes. */
public record Sort(PlanNode input, List<SortKey> order) implements PlanNode {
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
    return new Sort(newInputs.get(0), order);
  }
}
