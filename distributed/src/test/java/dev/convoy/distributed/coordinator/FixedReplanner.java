package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.Replanner;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;

/** Replaces any plan by {@code replacement}. */
record FixedReplanner(PlanNode replacement) implements Replanner {
  @Override
  public PhysicalPlan findBetterPlan(ExchangeObservation observation, ExchangeLimit limit) {
    return new PhysicalPlan(replacement, null);
  }

  @Override
  public void adoptPlan() {}

  @Override
  public boolean isForced() {
    return false;
  }
}
