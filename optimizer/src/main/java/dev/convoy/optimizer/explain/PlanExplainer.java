package dev.convoy.optimizer.explain;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.plan.evaluation.ExpressionFormatter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.PlanPrinter;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats plans as the rows of EXPLAIN. */
public final class PlanExplainer {
  private final OptimizedPlan plan;
  private final List<OperatorProfile> profiles;
  private final boolean hidesConstants;
  private final List<String> lines = new ArrayList<>();
  private int nodeIndex;

  private PlanExplainer(
      OptimizedPlan plan, List<OperatorProfile> profiles, boolean hidesConstants) {
    this.hidesConstants = hidesConstants;
    this.plan = plan;
    this.profiles = profiles;
  }

  /**
   * Returns the lines of EXPLAIN.
   *
   * @param profiles the measurements of EXPLAIN ANALYZE for each node in pre-order, or empty
   */
  public static List<String> explainPlan(
      OptimizedPlan plan, boolean listsAlternatives, List<OperatorProfile> profiles) {
    return explainPlan(plan, listsAlternatives, profiles, false);
  }

  /**
   * As {@link #explainPlan(OptimizedPlan, boolean, List)}. A plan's constants include values from
   * the statistics and indexes of its tables; {@code hidesConstants} replaces all by question
   * marks.
   */
  public static List<String> explainPlan(
      OptimizedPlan plan,
      boolean listsAlternatives,
      List<OperatorProfile> profiles,
      boolean hidesConstants) {
    PlanExplainer explainer = new PlanExplainer(plan, profiles, hidesConstants);
    explainer.addNode(plan.plan().root(), new Placement.Coordinator(), 0);
    if (plan.plan().shardIds() != null) {
      explainer.lines.add("Shards: " + plan.plan().shardIds());
    }
    explainer.lines.add(String.format(Locale.ROOT, "Estimated cost: %.2f ms", plan.cost()));
    if (listsAlternatives) {
      explainer.addAlternatives();
    }
    return explainer.lines;
  }

  private void addNode(PlanNode node, Placement placement, int depth) {
    int index = nodeIndex++;
    OptimizedPlan.NodeEstimate estimate = plan.estimates().get(index);
    String profile = index < profiles.size() ? formatProfile(profiles.get(index), node) : "";
    lines.add(
        String.format(
            Locale.ROOT,
            "%s%s  (rows=%.0f%s)%s",
            "  ".repeat(depth),
            describeNode(node, placement),
            estimate.rowCount(),
            estimate.pairCount() > 0 ? " pairs=" + Math.round(estimate.pairCount()) : "",
            profile));
    for (PlanNode input : node.getInputs()) {
      addNode(input, node instanceof Exchange exchange ? exchange.source() : placement, depth + 1);
    }
  }

  private void addAlternatives() {
    for (OptimizedPlan.SubqueryAlternatives subquery : plan.subqueries()) {
      lines.add("Subquery: " + subquery.description());
      subquery
          .forms()
          .forEach(
              form ->
                  lines.add(
                      String.format(
                          Locale.ROOT,
                          "  %s: cost=%.2f ms%s",
                          form.name(),
                          form.cost(),
                          form.isChosen() ? " (chosen)" : "")));
    }
    OptimizedPlan.SearchCounters counters = plan.counters();
    lines.add(
        String.format(
            Locale.ROOT,
            "Memo: groups=%d expressions=%d tasks=%d%s",
            counters.groupCount(),
            counters.expressionCount(),
            counters.taskCount(),
            counters.isBudgetExhausted() ? " (budget exhausted)" : ""));
  }

  /** Skew is the row count of the busiest worker divided by the mean. */
  private static String formatProfile(OperatorProfile profile, PlanNode node) {
    double skew =
        profile.rowCount() == 0
            ? 1
            : (double) profile.maxWorkerRowCount()
                * profile.workerCount()
                / (double) profile.rowCount();
    return String.format(
        Locale.ROOT,
        " (actual rows=%d time=%.2f ms workers=%d skew=%.2f%s)",
        profile.rowCount(),
        (double) profile.nanoseconds() / 1e6,
        profile.workerCount(),
        skew,
        node instanceof Exchange ? " bytes=" + profile.networkBytes() : "");
  }

  private String describeNode(PlanNode node, Placement placement) {
    String description = PlanPrinter.describe(node, hidesConstants);
    return switch (node) {
      case Exchange exchange when exchange.routing() instanceof Routing.Relayed relayed ->
          "Exchange "
              + describeRouting(relayed, placement)
              + (relayed.replicates() ? " from 1 worker" : " to 1 worker");
      case Exchange exchange ->
          "Exchange "
              + describeRouting(exchange.routing(), placement)
              + " from "
              + (exchange.isFetch()
                  ? "the shards of its keys"
                  : describePlacement(exchange.source()))
              + " to "
              + describePlacement(placement);
      case Aggregate aggregate when aggregate.isPartial() -> "Partial" + description;
      case HashJoin join ->
          (join.keys().isEmpty() && join.mark() == null
                  ? description.replaceFirst("HashJoin", "NestedLoopJoin")
                  : description)
              + (join.buildsLeft() ? " build=left" : " build=right")
              + describeFilters(" publishes ", join.runtimeFilters());
      case Scan scan -> description + describeFilters(" applies ", scan.runtimeFilters());
      default -> description;
    };
  }

  private String describeRouting(Routing routing, Placement target) {
    return switch (routing) {
      case Routing.Broadcast _ ->
          target instanceof Placement.Coordinator || target.equals(new Placement.SomeWorkers(1))
              ? "gather"
              : "broadcast";
      case Routing.Merge _ -> "merge";
      case Routing.Fetch _ -> "fetch";
      case Routing.Relayed relayed ->
          (relayed.replicates() ? "broadcast " : "gather ")
              + relayed.spreadKeys().size()
              + " spread keys of ["
              + relayed.key().name()
              + "]";
      case Routing.SkewedHash skewed ->
          "hash ["
              + skewed.key().name()
              + "], "
              + (skewed.replicatesFrequent() ? "replicating " : "spreading ")
              + skewed.frequentValues().stream()
                  .map(value -> ExpressionFormatter.format(value, Column::name, hidesConstants))
                  .toList();
      case Routing.Hash hash -> "hash " + hash.keys().stream().map(Column::name).toList();
    };
  }

  private static String describePlacement(Placement placement) {
    return switch (placement) {
      case Placement.AllWorkers _ -> "all workers";
      case Placement.SomeWorkers some -> some.width() == 1 ? "1 worker" : some.width() + " workers";
      case Placement.Coordinator _ -> "coordinator";
    };
  }

  private static String describeFilters(String prefix, List<RuntimeFilter> filters) {
    return filters.isEmpty()
        ? ""
        : prefix
            + filters.stream()
                .map(filter -> "filter " + filter.filterId() + " on " + filter.column().name())
                .toList();
  }
}
