package dev.convoy.server.statement;

import dev.convoy.distributed.schedule.Replanner;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.Optimizer;
import dev.convoy.optimizer.feedback.ExchangeLimits;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.PlanPrinter;
import dev.convoy.server.activity.StatementTrace;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The current plan of one query, which is replaced at most {@value #MAX_REPLAN_COUNT} times while
 * the query runs.
 */
final class AdaptivePlan implements Replanner {
  private static final int MAX_REPLAN_COUNT = 2;

  private final Optimizer optimizer;
  private final int coreCount;
  private final long minRowCount;
  private final StatementTrace trace;
  private volatile OptimizedPlan current;
  private OptimizedPlan proposed;
  private int replanCount;

  /** {@code minRowCount} is the value of {@code convoy.replan_row_count}. */
  AdaptivePlan(Optimizer optimizer, int coreCount, long minRowCount, StatementTrace trace) {
    this.coreCount = coreCount;
    this.optimizer = optimizer;
    this.minRowCount = minRowCount;
    this.trace = trace;
    current = optimizer.findParallelPlan(coreCount);
    proposed = current;
    trace.setPlan(current);
  }

  OptimizedPlan getCurrent() {
    return current;
  }

  PhysicalPlan createFirstPlan() {
    return optimizer.addLimits(current, minRowCount);
  }

  @Override
  public @Nullable PhysicalPlan findBetterPlan(
      ExchangeObservation observation, ExchangeLimit limit) {
    optimizer.correctEstimates(current, observation, limit);
    proposed = optimizer.findParallelPlan(coreCount);
    return isForced()
            || !describeShape(proposed.plan().root()).equals(describeShape(current.plan().root()))
        ? optimizer.addLimits(proposed, replanCount + 1 < MAX_REPLAN_COUNT ? minRowCount : 0)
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
