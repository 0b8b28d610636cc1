package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Physical only: a fragment boundary. {@code input} runs on the {@code source} workers, and its
 * rows go to the workers of the consuming fragment. {@code exchangeId} is unique in the plan.
 */
public record Exchange(int exchangeId, PlanNode input, Placement source, Routing routing)
    implements PlanNode {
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
    return new Exchange(exchangeId, newInputs.get(0), source, routing);
  }

  public boolean isFetch() {
    return routing instanceof Routing.Fetch;
  }
}
