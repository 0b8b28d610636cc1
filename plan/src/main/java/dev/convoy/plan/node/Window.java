package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;

/** Appends window function results. It sorts its own input. */
public record Window(
    PlanNode input, List<Column> partitionKeys, List<SortKey> order, List<WindowCall> calls)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        input.getOutputColumns(), calls.stream().map(WindowCall::output).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Window(newInputs.get(0), partitionKeys, order, calls);
  }
}
