package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.node.PlanNode;
import java.util.List;

/**
 * One way to evaluate a subquery, as a plan over the spool of its outer rows.
 *
 * @param strategies the names under which it is costed
 */
record Form(List<String> strategies, PlanNode plan) {
  static final List<String> UNNEST = List.of("unnest");

  /**
   * A form that joins the inner side with a domain. The two strategies differ only in how that join
   * is distributed.
   */
  static final List<String> DOMAIN = List.of("magic_set", "batched_apply");

  boolean usesDomain() {
    return strategies.equals(DOMAIN);
  }
}
