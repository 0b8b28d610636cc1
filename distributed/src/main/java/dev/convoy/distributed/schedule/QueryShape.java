package dev.convoy.distributed.schedule;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;

/**
 * Identifies the plans that differ only in their constants, and have a similar estimated cost.
 *
 * @param costExponent the logarithm to base 4 of the estimated milliseconds, rounded down
 */
public record QueryShape(int hash, int costExponent) {
  // Shared operands could make a full traversal exponential.
  private static final int MAX_EXPRESSION_DEPTH = 5;

  public static QueryShape of(QueryRequest request) {
    return new QueryShape(
        31 * hashPlan(request.plan().root()) + Boolean.hashCode(request.isCacheEnabled()),
        Math.getExponent(request.costMillis()) / 2);
  }

  /** Returns the shape under which executions that read cached subplans are measured. */
  public QueryShape withCacheHit(boolean hasCacheHit) {
    return hasCacheHit ? new QueryShape(~hash, 0) : this;
  }

  public double getMinCostMillis() {
    return Math.pow(4, costExponent);
  }

  private static int hashPlan(PlanNode node) {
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
    for (PlanNode input : node.getInputs()) {
      hash = 31 * hash + hashPlan(input);
    }
    return hash;
  }

  /** A constant hashes to 0, so that the length of an IN list does not count. */
  private static int hashExpression(Expression expression, int depth) {
    int hash =
        switch (expression) {
          case Constant _ -> 0;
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
