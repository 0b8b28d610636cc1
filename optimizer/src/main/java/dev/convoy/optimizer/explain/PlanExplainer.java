package dev.convoy.optimizer.explain;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.plan.node.OperatorProfile;
import java.util.List;

/** Formats plans as the rows of EXPLAIN. */
public final class PlanExplainer {
  private PlanExplainer() {}

  /**
   * Returns the lines of EXPLAIN.
   *
   * @param profiles the measurements of EXPLAIN ANALYZE for each node in pre-order, or empty
   */
  public static List<String> explainPlan(
      OptimizedPlan plan, boolean listsAlternatives, List<OperatorProfile> profiles) {
    return List.of();
  }
}
