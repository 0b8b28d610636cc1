package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;

/**
 * A logical plan whose output columns are the result, in order.
 *
 * @param declaredTypes the types of the columns without the modifiers that the binder derived
 * @param elementOids the OID of the domain of each column that is an array of one, by index
 */
public record BoundQuery(
    PlanNode plan,
    List<String> columnNames,
    List<SqlType> declaredTypes,
    Map<Integer, Integer> elementOids,
    IdAllocator ids)
    implements BoundStatement {
  public BoundQuery(
      PlanNode plan, List<String> columnNames, List<SqlType> declaredTypes, IdAllocator ids) {
    this(plan, columnNames, declaredTypes, Map.of(), ids);
  }

  /** {@code newPlan} has the same output columns. */
  public BoundQuery withPlan(PlanNode newPlan) {
    return new BoundQuery(newPlan, columnNames, declaredTypes, elementOids, ids);
  }

  public List<SqlType> getColumnTypes() {
    return plan.getOutputColumns().stream().map(Column::type).toList();
  }
}
