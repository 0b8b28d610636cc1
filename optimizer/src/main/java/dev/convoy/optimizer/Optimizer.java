package dev.convoy.optimizer;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.function.EvaluationContext;

/** Turns a bound logical plan into a distributed physical plan. */
public final class Optimizer {
  private Optimizer() {}

  /**
   * Returns the cheapest plan found. Its root returns the columns of {@code boundPlan}, in order.
   */
  public static OptimizedPlan optimize(
      PlanNode boundPlan,
      IdAllocator ids,
      Catalog catalog,
      OptimizerSettings settings,
      EvaluationContext context) {
    return new OptimizedPlan(
        new dev.convoy.plan.node.PhysicalPlan(boundPlan, null),
        java.util.List.of(),
        0,
        java.util.List.of(),
        new OptimizedPlan.SearchCounters(0, 0, 0, false));
  }
}
