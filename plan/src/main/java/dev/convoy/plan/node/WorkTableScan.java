package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Reads the previous iteration of the enclosing {@link RecursiveUnion}, whose columns correspond to
 * {@code columns} by position.
 */
public record WorkTableScan(int workTableId, List<Column> columns) implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return this;
  }
}
