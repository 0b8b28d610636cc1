package dev.convoy.optimizer.rewrite;

import com.google.common.collect.Sets;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * For each expression of a plan that can fail, the largest number of barriers above it. No rewrite
 * may raise that number. Columns are compared by name and type, which their copies keep.
 */
final class BarrierDepths {
  private final Map<Expression, Integer> depthsByExpression = new HashMap<>();
  private final Map<List<Object>, Column> columnsByNameAndType;

  /** A rewritten plan shares its nodes, and has exponentially many paths. */
  private final Map<Integer, Set<PlanNode>> visitedByDepth = new HashMap<>();

  private BarrierDepths(PlanNode plan, Map<List<Object>, Column> columnsByNameAndType) {
    this.columnsByNameAndType = columnsByNameAndType;
    addNode(plan, 0);
  }

  /** Raises XX000 if an expression is below more barriers in {@code rewritten}. */
  static void checkRewrite(PlanNode original, PlanNode rewritten) {
    if (!Plans.containsMatch(original, BarrierDepths::isBarrier)) {
      return;
    }
    BarrierDepths before = new BarrierDepths(original, new HashMap<>());
    new BarrierDepths(rewritten, before.columnsByNameAndType)
        .depthsByExpression.forEach(
            (expression, depth) -> {
              if (depth > before.depthsByExpression.getOrDefault(expression, depth)) {
                throw new SqlException(
                    SqlState.INTERNAL_ERROR,
                    "the plan evaluates an expression on rows that a policy or security barrier"
                        + " hides");
              }
            });
  }

  private static boolean isBarrier(PlanNode node) {
    return node instanceof Limit limit && limit.isBarrier();
  }

  private void addNode(PlanNode node, int depth) {
    if (!visitedByDepth.computeIfAbsent(depth, _ -> Sets.newIdentityHashSet()).add(node)) {
      return;
    }
    for (Expression expression : NodeExpressions.getExpressions(node)) {
      addExpression(Expressions.rewrite(expression, this::normalizeColumn), depth);
    }
    node.getInputs().forEach(input -> addNode(input, isBarrier(node) ? depth + 1 : depth));
  }

  private Expression normalizeColumn(Expression node) {
    return node instanceof Column column
        ? columnsByNameAndType.computeIfAbsent(List.of(column.name(), column.type()), _ -> column)
        : node;
  }

  private void addExpression(Expression expression, int depth) {
    if (ExpressionFailures.needsGuard(expression)
        && !Expressions.getColumns(expression).isEmpty()) {
      depthsByExpression.merge(expression, depth, Math::max);
      expression.getOperands().forEach(operand -> addExpression(operand, depth));
    }
  }
}
