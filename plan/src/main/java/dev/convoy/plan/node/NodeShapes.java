package dev.convoy.plan.node;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Parameter;

/** Hashes that are equal for plan nodes that differ only in their constants. */
public final class NodeShapes {
  // Shared operands could make a full traversal exponential.
  private static final int MAX_EXPRESSION_DEPTH = 5;

  private NodeShapes() {}

  /** Ignores the inputs of {@code node}. */
  public static int hashNode(PlanNode node) {
    int hash =
        switch (node) {
          case Scan scan -> Long.hashCode(scan.table().tableId());
          case Exchange exchange ->
              31 * exchange.exchangeId() + exchange.routing().getHashKeys().hashCode();
          default -> node.getClass().getName().hashCode();
        };
    for (Expression expression : NodeExpressions.getExpressions(node)) {
      hash += hashExpression(expression, MAX_EXPRESSION_DEPTH);
    }
    return hash;
  }

  /** A constant hashes to 0, so that the length of an IN list does not count. */
  private static int hashExpression(Expression expression, int depth) {
    int hash =
        switch (expression) {
          case Constant _, Parameter _ -> 0;
          case Column column -> column.name().hashCode();
          case Call call -> call.function().name().hashCode();
          default -> expression.getClass().getName().hashCode();
        };
    if (depth > 0) {
      for (Expression operand : expression.getOperands()) {
        hash += 31 * hashExpression(operand, depth - 1);
      }
    }
    return hash;
  }
}
