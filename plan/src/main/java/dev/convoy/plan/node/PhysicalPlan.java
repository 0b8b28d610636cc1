package dev.convoy.plan.node;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An executable query. The root runs on the coordinator and returns the result columns in order.
 *
 * @param shardIds the only shards that hold rows of the scanned sharded tables, or null for all
 *     shards
 */
public record PhysicalPlan(
    PlanNode root, @Nullable List<Integer> shardIds, List<ExchangeLimit> limits) {
  public PhysicalPlan(PlanNode root, @Nullable List<Integer> shardIds) {
    this(root, shardIds, List.of());
  }
}
