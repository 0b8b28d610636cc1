package dev.convoy.optimizer;

import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.types.Tag;
import java.util.List;

/**
 * A physical plan, and what the search that chose it found.
 *
 * @param estimates the estimate for each node of {@code plan}, in pre-order
 * @param cost the estimated cost, in milliseconds
 */
public record OptimizedPlan(
    PhysicalPlan plan,
    List<NodeEstimate> estimates,
    double cost,
    List<SubqueryAlternatives> subqueries,
    SearchCounters counters) {
  /**
   * {@code pairCount} is the number of pairs on which a join tests a condition, or 0. {@code
   * maxKeyFrequency} is the fraction of the rows that the most frequent hash key of an exchange
   * has.
   */
  public record NodeEstimate(double rowCount, double pairCount, double maxKeyFrequency) {}

  /** The forms that were costed for one subquery of the plan. */
  @Tag("SubqueryAlternatives")
  public record SubqueryAlternatives(String description, List<CostedForm> forms) {}

  /** One form of a subquery. {@code cost} is in milliseconds and includes the outer side. */
  @Tag("CostedForm")
  public record CostedForm(String name, double cost, boolean isChosen) {}

  /** The effort of one search. */
  @Tag("SearchCounters")
  public record SearchCounters(
      int groupCount, int expressionCount, int taskCount, boolean isBudgetExhausted) {}
}
