package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/**
 * Skips {@code offset} rows in {@code order}, which may be empty, and returns the next {@code
 * count} in that order. Both are bigint, read no column of the input, and are constants in a
 * physical plan; NULL means no limit and no offset.
 */
public record Limit(
    PlanNode input, List<SortKey> order, Expression count, Expression offset, boolean withTies)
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
    return new Limit(newInputs.get(0), order, count, offset, withTies);
  }
}
