package dev.convoy.server.activity;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.types.Tag;
import java.util.ArrayList;
import java.util.List;

/** What the log keeps of a plan: text of bounded size, and none of its constants. */
@Tag("PlanSummary")
public record PlanSummary(
    List<String> lines,
    List<OptimizedPlan.SubqueryAlternatives> subqueries,
    OptimizedPlan.SearchCounters counters) {
  static final PlanSummary EMPTY =
      new PlanSummary(List.of(), List.of(), new OptimizedPlan.SearchCounters(0, 0, 0, false));

  private static final int MAX_LINE_LENGTH = 500;
  private static final int MAX_TOTAL_LENGTH = 16_000;
  private static final int MAX_SUBQUERY_COUNT = 20;

  static PlanSummary of(
      OptimizedPlan plan, List<OperatorProfile> profiles, boolean hidesConstants) {
    List<String> lines = new ArrayList<>();
    int totalLength = 0;
    for (String line : PlanExplainer.explainPlan(plan, false, profiles, hidesConstants)) {
      if (totalLength > MAX_TOTAL_LENGTH) {
        lines.add("...");
        break;
      }
      lines.add(StatementTrace.truncateText(line, MAX_LINE_LENGTH));
      totalLength += lines.getLast().length();
    }
    return new PlanSummary(
        List.copyOf(lines),
        plan.subqueries().stream()
            .limit(MAX_SUBQUERY_COUNT)
            .map(
                subquery ->
                    new OptimizedPlan.SubqueryAlternatives(
                        StatementTrace.truncateText(subquery.description(), MAX_LINE_LENGTH),
                        subquery.forms()))
            .toList(),
        plan.counters());
  }

  PlanSummary withoutText() {
    return new PlanSummary(List.of(), List.of(), counters);
  }

  int estimateCharacterCount() {
    return lines.stream().mapToInt(String::length).sum() + MAX_LINE_LENGTH * subqueries.size();
  }
}
