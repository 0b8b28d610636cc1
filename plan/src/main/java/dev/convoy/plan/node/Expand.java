package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates set-returning functions for each input row and appends their values side by side,
 * padding the shorter sets with NULL. {@code ordinality} numbers them from 1.
 */
public record Expand(PlanNode input, List<SetFunctionCall> calls, @Nullable Column ordinality)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        ImmutableLists.concatenate(
            input.getOutputColumns(), calls.stream().map(SetFunctionCall::output).toList()),
        ordinality == null ? List.of() : List.of(ordinality));
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Expand(newInputs.get(0), calls, ordinality);
  }
}
