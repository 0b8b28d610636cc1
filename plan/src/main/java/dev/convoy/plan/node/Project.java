package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/** Returns exactly the columns of {@code assignments}. */
public record Project(PlanNode input, List<Assignment> assignments) implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return assignments.stream().map(Assignment::column).toList();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Project(newInputs.get(0), assignments);
  }

  /** Returns whether every column passes through. */
  public boolean isColumnSelection() {
    return assignments.stream().allMatch(item -> item.column().equals(item.expression()));
  }
}
