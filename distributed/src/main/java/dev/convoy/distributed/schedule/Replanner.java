package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import org.jspecify.annotations.Nullable;

/** Plans a running query again. It is called on any thread, but on one at a time. */
public interface Replanner {
  /**
   * Returns a different plan, given that the current one has exceeded {@code limit}; or null if the
   * current one is still the best.
   */
  @Nullable PhysicalPlan findBetterPlan(ExchangeObservation observation, ExchangeLimit limit);

  /** Makes the plan that was returned last the current one. */
  void adoptPlan();

  /**
   * Returns whether even a finished attempt is to be replaced, so that tests need not win a race
   * with it.
   */
  boolean isForced();
}
