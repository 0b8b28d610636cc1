package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/** Reads a spool; {@code columns[i]} holds the values of {@code producerColumns[i]}. */
public record SpoolScan(int spoolId, List<Column> columns, List<Column> producerColumns)
    implements PlanNode {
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
