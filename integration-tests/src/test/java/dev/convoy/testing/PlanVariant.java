package dev.convoy.testing;

import java.util.List;
import java.util.stream.Stream;

/** Session settings that change the plan and must never change an answer. */
public record PlanVariant(
    String strategy,
    boolean hasMinimalBudget,
    boolean forcesSpilling,
    boolean forcesReplanning,
    long noiseSeed) {
  public static final List<String> STRATEGIES =
      List.of("auto", "unnest", "magic_set", "batched_apply");

  /**
   * Returns each strategy by cost, and with a random plan, the least search effort, forced
   * replanning or the least memory.
   */
  public static List<PlanVariant> listVariants() {
    return STRATEGIES.stream()
        .flatMap(
            strategy ->
                Stream.of(
                    new PlanVariant(strategy, false, false, false, 0),
                    new PlanVariant(strategy, true, false, false, 0),
                    new PlanVariant(
                        strategy, false, false, true, STRATEGIES.indexOf(strategy) % 2 * 7L),
                    new PlanVariant(
                        strategy, false, true, false, STRATEGIES.indexOf(strategy) + 1L)))
        .toList();
  }

  public String toSql() {
    return "SET convoy.subquery_strategy = "
        + strategy
        + "; SET convoy.memo_task_budget = "
        + (hasMinimalBudget ? "1" : "DEFAULT")
        + "; SET convoy.query_memory_limit = "
        + (forcesSpilling ? "'1kB'" : "DEFAULT")
        + "; SET convoy.replan_row_count = "
        + (forcesReplanning ? "1" : "DEFAULT")
        + "; SET convoy.cost_noise_seed = "
        + noiseSeed
        // Random plans also forward their streams: none, the empty ones, the shortest, or all.
        + "; SET convoy.forwarding_node_count = "
        + (noiseSeed % 4 == 0 ? "DEFAULT" : "2")
        + "; SET convoy.forwarded_stream_size = "
        + List.of("DEFAULT", "0", "'100B'", "DEFAULT").get(Math.floorMod(noiseSeed, 4))
        + ";";
  }
}
