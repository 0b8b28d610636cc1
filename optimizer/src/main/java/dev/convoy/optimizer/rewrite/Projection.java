package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Builds a Project that passes all columns of its input through and appends computed ones. */
final class Projection {
  private final PlanNode input;
  private final IdAllocator ids;
  private final List<Column> inputColumns;
  private final List<Assignment> appended = new ArrayList<>();

  Projection(PlanNode input, IdAllocator ids) {
    this.input = input;
    this.ids = ids;
    this.inputColumns = input.getOutputColumns();
  }

  /** Returns a column with the value of {@code expression}: an existing one if possible. */
  Column addColumn(String name, Expression expression) {
    if (expression instanceof Column column && inputColumns.contains(column)) {
      return column;
    }
    for (Assignment assignment : appended) {
      if (assignment.expression().equals(expression) && !Expressions.isVolatile(expression)) {
        return assignment.column();
      }
    }
    Column column = ids.createColumn(name, expression.type());
    appended.add(new Assignment(column, expression));
    return column;
  }

  /** Returns whether {@code expression} reads only columns of the input. */
  boolean canCompute(Expression expression) {
    return inputColumns.containsAll(Expressions.getColumns(expression));
  }

  PlanNode build() {
    return Plans.appendColumns(input, appended);
  }
}
