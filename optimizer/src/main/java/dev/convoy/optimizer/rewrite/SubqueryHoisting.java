package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Moves a nested scalar subquery that reads only columns of higher levels out of the subquery that
 * contains it. Its result becomes an outer column, so {@code p.t = (SELECT max(...) ... s.k)} turns
 * into an equality correlation. It must not be able to fail, because it is then also evaluated for
 * outer rows whose enclosing subquery has no row.
 */
final class SubqueryHoisting {
  private final RewriteContext context;
  private final PlanProperties properties;

  SubqueryHoisting(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  Apply hoistNested(Apply apply) {
    Set<Column> outerColumns = properties.getFreeColumns(apply.right());
    List<PlanNode> hoisted = new ArrayList<>();
    PlanNode right =
        outerColumns.isEmpty()
            ? apply.right()
            : extractSubqueries(apply.right(), outerColumns, hoisted);
    PlanNode left = apply.left();
    for (PlanNode subquery : hoisted) {
      left = new Apply(JoinKind.LEFT, left, subquery, Constant.TRUE, null, Constant.TRUE);
    }
    return new Apply(apply.kind(), left, right, apply.condition(), apply.mark(), apply.guard());
  }

  private PlanNode extractSubqueries(
      PlanNode node, Set<Column> outerColumns, List<PlanNode> hoisted) {
    if (!(node instanceof Apply nested)) {
      return node instanceof With || node instanceof RecursiveUnion
          ? node
          : Plans.mapInputs(node, input -> extractSubqueries(input, outerColumns, hoisted));
    }
    PlanNode left = extractSubqueries(nested.left(), outerColumns, hoisted);
    if (!canHoist(nested, outerColumns)) {
      return Plans.replaceFirstInput(nested, left);
    }
    PlanCopier.Copy copy = PlanCopier.copy(nested.right(), context.ids);
    hoisted.add(copy.plan());
    return Plans.appendColumns(
        left,
        nested.right().getOutputColumns().stream()
            .map(column -> new Assignment(column, copy.getColumn(column)))
            .toList());
  }

  private boolean canHoist(Apply nested, Set<Column> outerColumns) {
    PlanNode subquery = nested.right();
    return (nested.kind() == JoinKind.SINGLE || nested.kind() == JoinKind.LEFT)
        && nested.condition().equals(Constant.TRUE)
        && properties.isCorrelated(subquery)
        && outerColumns.containsAll(properties.getFreeColumns(subquery))
        && properties.isUnique(subquery, Set.of())
        && !properties.canFail(subquery)
        && !properties.isVolatile(subquery);
  }
}
