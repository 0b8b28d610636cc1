package dev.convoy.optimizer.memo;

import dev.convoy.plan.node.PlanNode;
import java.util.List;

/** Derives alternatives that the search costs against the original expression. */
interface ExplorationRule {
  /**
   * Returns expressions that are equivalent to {@code expression}; none if the rule does not apply.
   */
  List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo);
}
