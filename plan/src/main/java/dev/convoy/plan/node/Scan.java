package dev.convoy.plan.node;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/**
 * Reads a table; {@code columns[i]} is the table column {@code ordinals[i]}. The binder sets {@code
 * filter} to TRUE. In a physical plan {@code filter} may read all of {@code columns}, the first
 * {@code outputCount} of which are returned.
 */
public record Scan(
    TableDescriptor table,
    List<Column> columns,
    List<Integer> ordinals,
    int outputCount,
    Expression filter,
    List<RuntimeFilter> runtimeFilters)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns.subList(0, outputCount);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return this;
  }

  public Scan(TableDescriptor table, List<Column> columns, List<Integer> ordinals) {
    this(table, columns, ordinals, columns.size(), Constant.TRUE, List.of());
  }
}
