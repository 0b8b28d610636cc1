package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.NodeShapes;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.Tag;

/**
 * Identifies the plans that differ only in their constants, and have a similar estimated cost.
 *
 * @param costExponent the logarithm to base 4 of the estimated milliseconds, rounded down
 */
@Tag("QueryShape")
public record QueryShape(int hash, int costExponent) {
  /** The shape of all queries whose answer is expected to come from the cache. */
  public static final QueryShape CACHED_ANSWER = new QueryShape(0, -1);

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
    int hash = NodeShapes.hashNode(node);
    for (PlanNode input : node.getInputs()) {
      hash = 31 * hash + hashPlan(input);
    }
    return hash;
  }
}
