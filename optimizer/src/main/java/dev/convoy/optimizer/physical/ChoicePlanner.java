package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.node.Choice;
import java.util.List;
import java.util.Map;

/**
 * Lets the forms of a subquery compete for each distribution, and records their costs for EXPLAIN.
 */
public final class ChoicePlanner {
  /**
   * The fraction by which a form with a domain must be cheaper, on several nodes. Its additional
   * stages and streams are certain, whereas its gain rests on an estimated overlap of keys.
   */
  private static final double DOMAIN_MARGIN = 0.05;

  private ChoicePlanner() {}

  /** Plans {@code choice}, whose costed forms are {@code forms} by name. */
  public static void planChoice(
      Choice choice,
      List<Map.Entry<String, PlanSet>> forms,
      RelationEstimate estimate,
      PlanSet output) {
    // Among forms of equal cost, the one listed last wins.
    for (Map.Entry<String, PlanSet> chosen : forms.reversed()) {
      RelationEstimate formEstimate =
          estimate.withRowCount(chosen.getValue().getCheapest().estimate.rowCount());
      for (Candidate candidate : chosen.getValue().getCandidates()) {
        Distribution distribution =
            candidate.distribution.renameColumns(choice.columns(), choice.columns());
        output.addCandidate(
            new Candidate(
                choice,
                List.of(candidate),
                distribution,
                formEstimate,
                candidate.busiestFraction,
                getMargin(chosen) * candidate.getCost(),
                RuntimeFilterEffect.NONE,
                () -> compareForms(choice, forms, chosen, distribution),
                null));
      }
    }
  }

  private static double getMargin(Map.Entry<String, PlanSet> form) {
    return SubqueryStrategy.classifyForm(form.getKey()) != SubqueryStrategy.UNNEST
            && form.getValue().model.getNodeCount(Distribution.ALL_WORKERS) > 1
        ? DOMAIN_MARGIN
        : 0;
  }

  /** Returns what each form costs if it delivers {@code distribution}, as the chosen one does. */
  private static OptimizedPlan.SubqueryAlternatives compareForms(
      Choice choice,
      List<Map.Entry<String, PlanSet>> forms,
      Map.Entry<String, PlanSet> chosen,
      Distribution distribution) {
    return new OptimizedPlan.SubqueryAlternatives(
        choice.description(),
        forms.stream()
            .map(
                form ->
                    new OptimizedPlan.CostedForm(
                        form.getKey(),
                        form.getValue().findCheapest(distribution).getCost()
                            * (1 + getMargin(form))
                            / 1e6,
                        form.equals(chosen)))
            .toList());
  }
}
