package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Keeps the first {@code count} rows in {@code order} for each value of {@code keys} (NULLs are
 * equal). The output is unordered. If {@code isPartial}, each worker does so for its own rows, so
 * that more rows may remain.
 */
public record TopNPerKey(
    PlanNode input, List<Column> keys, List<SortKey> order, long count, boolean isPartial)
    implements PlanNode {
  public TopNPerKey(PlanNode input, List<Column> keys, List<SortKey> order, long count) {
    this(input, keys, order, count, false);
  }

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
    return new TopNPerKey(newInputs.get(0), keys, order, count, isPartial);
  }
}
