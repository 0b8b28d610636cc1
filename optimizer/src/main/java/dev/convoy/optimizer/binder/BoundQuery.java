package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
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

  /** Returns this query with its columns cast to {@code types}, which must hold all its values. */
  public BoundQuery castColumns(List<SqlType> types) {
    if (types.equals(getColumnTypes())) {
      return this;
    }
    List<Assignment> assignments = new ArrayList<>();
    for (Column column : plan.getOutputColumns()) {
      SqlType type = types.get(assignments.size());
      assignments.add(
          new Assignment(
              ids.createColumn(column.name(), type),
              type.equals(column.type()) ? column : new Cast(column, type, false)));
    }
    PlanNode converted = new Project(plan, List.copyOf(assignments));
    return new BoundQuery(converted, columnNames, declaredTypes, elementOids, ids);
  }

  public List<SqlType> getColumnTypes() {
    return plan.getOutputColumns().stream().map(Column::type).toList();
  }
}
