package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlType;
import java.util.List;

/**
 * A logical plan whose output columns are the result, in order.
 *
 * @param declaredTypes the types of the columns without the modifiers that the binder derived
 */
public record BoundQuery(
    PlanNode plan, List<String> columnNames, List<SqlType> declaredTypes, IdAllocator ids)
    implements BoundStatement {
  /** {@code newPlan} has the same output columns. */
  public BoundQuery withPlan(PlanNode newPlan) {
    return new BoundQuery(newPlan, columnNames, declaredTypes, ids);
  }

  public List<SqlType> getColumnTypes() {
    return plan.getOutputColumns().stream().map(Column::type).toList();
  }
}
