package dev.convoy.server.statement;

import dev.convoy.distributed.schedule.Replanner;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.feedback.ExchangeLimits;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.PlanPrinter;
import dev.convoy.server.activity.StatementTrace;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The current plan of one query, which is replaced at most {@value #MAX_REPLAN_COUNT} times while
 * the query runs.
 */
final class AdaptivePlan implements Replanner {
  private static final int MAX_REPLAN_COUNT = 2;

  private final Supplier<Optimizer> optimizer;
  private final ExecutablePlan firstPlan;
  private final int coreCount;
  private final long minRowCount;
  private final StatementTrace trace;
  private volatile OptimizedPlan current;
  private OptimizedPlan proposed;
  private int replanCount;

  /** {@code optimizer} is needed only if {@code first} turns out to be wrong. */
  AdaptivePlan(
      ExecutablePlan first,
      Supplier<Optimizer> optimizer,
      PlanEnvironment environment,
      StatementTrace trace) {
    this.optimizer = optimizer;
    this.trace = trace;
    coreCount = environment.coreCount();
    minRowCount = environment.replanRowCount();
    firstPlan = first;
    current = first.found();
    proposed = current;
    trace.setPlan(current);
  }

  OptimizedPlan getCurrent() {
    return current;
  }

  ExecutablePlan getFirstPlan() {
    return firstPlan;
  }

  @Override
  public @Nullable PhysicalPlan findBetterPlan(
      ExchangeObservation observation, ExchangeLimit limit) {
    optimizer.get().correctEstimates(current, observation, limit);
    proposed = optimizer.get().findParallelPlan(coreCount);
    return isForced()
            || !describeShape(proposed.plan().root()).equals(describeShape(current.plan().root()))
        ? optimizer.get().addLimits(proposed, replanCount + 1 < MAX_REPLAN_COUNT ? minRowCount : 0)
        : null;
  }

  /**
   * Returns the operators and exchanges, without the ids and the build sides, which are not worth a
   * restart.
   */
  private static String describeShape(PlanNode node) {
    return node.getInputs().stream()
        .map(AdaptivePlan::describeShape)
        .collect(
            Collectors.joining(
                ", ",
                (node instanceof Exchange
                        ? PlanPrinter.describe(node)
                        : node.getClass().getSimpleName())
                    + "(",
                ")"));
  }

  @Override
  public void adoptPlan() {
    replanCount++;
    current = proposed;
    trace.setPlan(current);
  }

  @Override
  public boolean isForced() {
    return minRowCount == ExchangeLimits.FORCED_ROW_COUNT;
  }
}
