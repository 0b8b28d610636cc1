package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;

/**
 * Groups by {@code keys} (NULLs are equal). Without keys it returns one row even for no input. A
 * partial aggregate may return a group more than once.
 */
public record Aggregate(
    PlanNode input, List<Column> keys, List<AggregateCall> aggregates, boolean isPartial)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        keys, aggregates.stream().map(AggregateCall::output).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Aggregate(newInputs.get(0), keys, aggregates, isPartial);
  }
}
