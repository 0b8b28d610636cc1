package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.HashSet;
import java.util.Set;

/**
 * The select-list items of a plan that have time arithmetic, and that only projections read. They
 * move like failing ones, since no strict plan can confirm an error after the first row, and they
 * are no keys or ranges.
 */
final class ReturnedTimeItems {
  /** The columns on which nodes other than projections depend. */
  private final Set<Column> operands = new HashSet<>();

  private boolean isEmpty = true;

  ReturnedTimeItems(PlanNode plan, RewriteContext context) {
    collectOperands(plan, context);
  }

  boolean isEmpty() {
    return isEmpty;
  }

  boolean containsItem(Column column, Expression definition) {
    return !operands.contains(column)
        && Expressions.containsMatch(definition, ExpressionFailures::canExceedTimeRange);
  }

  private void collectOperands(PlanNode node, RewriteContext context) {
    if (node instanceof Project project) {
      for (Assignment item : project.assignments()) {
        if (operands.contains(item.column())) {
          Expressions.collectColumns(item.expression(), operands);
        } else if (containsItem(item.column(), item.expression())) {
          isEmpty = false;
        }
      }
    } else {
      operands.addAll(context.getReadColumns(node));
    }
    node.getInputs().forEach(input -> collectOperands(input, context));
  }
}
