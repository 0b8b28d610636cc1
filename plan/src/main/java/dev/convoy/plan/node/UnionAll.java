package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Concatenates its inputs; {@code inputColumns[i][j]} is the column of input i that supplies {@code
 * columns[j]}.
 */
public record UnionAll(List<PlanNode> inputs, List<Column> columns, List<List<Column>> inputColumns)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> getInputs() {
    return inputs;
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new UnionAll(newInputs, columns, inputColumns);
  }
}
