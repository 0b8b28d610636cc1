package dev.convoy.optimizer.memo;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Finds the columns that are read only by a Filter directly over their Scan. A logical Filter
 * returns them, but the physical plan drops them, so they must not count toward the row size.
 */
public final class FilterOnlyColumns {
  private final Set<PlanNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Column> filterColumns = new HashSet<>();
  private final Set<Column> otherColumns = new HashSet<>();

  private FilterOnlyColumns() {}

  /** Returns the filter-only columns of {@code root}, over all forms of its subqueries. */
  public static Set<Column> findColumns(PlanNode root) {
    FilterOnlyColumns finder = new FilterOnlyColumns();
    finder.otherColumns.addAll(root.getOutputColumns());
    finder.visitNode(root);
    finder.filterColumns.removeAll(finder.otherColumns);
    return finder.filterColumns;
  }

  static boolean isScanFilter(PlanNode node) {
    return node instanceof Filter filter && filter.input() instanceof Scan;
  }

  private void visitNode(PlanNode node) {
    if (!visited.add(node)) {
      return;
    }
    (isScanFilter(node) ? filterColumns : otherColumns)
        .addAll(
            switch (node) {
              case Choice choice -> choice.columns();
              case SpoolScan scan -> scan.producerColumns();
              default -> NodeExpressions.getReadColumns(node);
            });
    node.getInputs().forEach(this::visitNode);
  }
}
