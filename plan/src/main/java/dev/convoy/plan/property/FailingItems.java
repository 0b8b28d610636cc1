package dev.convoy.plan.property;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.HashSet;
import java.util.Set;

/** Traces columns back to the select-list items that compute them. */
public final class FailingItems {
  private FailingItems() {}

  /** Returns whether {@code plan} computes one of {@code columns} from an item that can fail. */
  public static boolean dependsOnFailingItem(Set<Column> columns, PlanNode plan) {
    return traceColumns(new HashSet<>(columns), plan);
  }

  /** Adds the columns from which {@code plan} computes {@code columns} to them. */
  private static boolean traceColumns(Set<Column> columns, PlanNode plan) {
    if (plan instanceof Project project) {
      for (Assignment item : project.assignments()) {
        if (columns.contains(item.column())) {
          if (ExpressionFailures.canFail(item.expression())) {
            return true;
          }
          Expressions.collectColumns(item.expression(), columns);
        }
      }
    }
    return plan.getInputs().stream().anyMatch(input -> traceColumns(columns, input));
  }
}
