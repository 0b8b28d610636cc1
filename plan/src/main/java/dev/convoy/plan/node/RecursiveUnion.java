package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Returns the rows of {@code initial}, then evaluates {@code step} until an iteration returns no
 * row. A {@link WorkTableScan} in {@code step} reads the rows of the previous iteration. {@code
 * step} must return no row for an empty work table. In a physical plan the node runs on the
 * coordinator, with no exchange between it and its work table scans.
 *
 * @param inputColumns the sources of {@code columns} in {@code initial} and in {@code step}
 * @param isDistinct whether a row that equals an earlier one is discarded
 */
public record RecursiveUnion(
    int workTableId,
    PlanNode initial,
    PlanNode step,
    List<Column> columns,
    List<List<Column>> inputColumns,
    boolean isDistinct)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(initial, step);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RecursiveUnion(
        workTableId, newInputs.get(0), newInputs.get(1), columns, inputColumns, isDistinct);
  }
}
