package dev.convoy.server.statement;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.PlanInstance;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one execution.
 *
 * @param executable the plan of {@code found}, with its limits
 * @param instance null unless the plan comes from a {@link PreparedPlan}
 */
record ExecutablePlan(
    OptimizedPlan found, PhysicalPlan executable, @Nullable PlanInstance instance) {
  static ExecutablePlan search(Optimizer optimizer, PlanEnvironment environment) {
    return tryFetchSearch(optimizer, environment)
        .orElseGet(
            () ->
                create(
                    optimizer, optimizer.findParallelPlan(environment.coreCount()), environment));
  }

  static Optional<ExecutablePlan> tryFetchSearch(Optimizer optimizer, PlanEnvironment environment) {
    return optimizer.findFetchPlan().map(found -> create(optimizer, found, environment));
  }

  private static ExecutablePlan create(
      Optimizer optimizer, OptimizedPlan found, PlanEnvironment environment) {
    return new ExecutablePlan(
        found, optimizer.addLimits(found, environment.replanRowCount()), null);
  }

  boolean isFetchPlan() {
    return !executable.listFetches().isEmpty();
  }

  /** {@code root} must have the shape of the present one. */
  ExecutablePlan withRoot(PlanNode root, @Nullable PlanInstance newInstance) {
    PhysicalPlan plan =
        new PhysicalPlan(
            root, executable.shardIds(), executable.limits(), executable.workersPerShard());
    return new ExecutablePlan(
        new OptimizedPlan(
            plan, found.estimates(), found.cost(), found.subqueries(), found.counters()),
        plan,
        newInstance);
  }
}
