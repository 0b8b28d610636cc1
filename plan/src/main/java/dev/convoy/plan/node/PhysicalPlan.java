package dev.convoy.plan.node;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An executable query. The root runs on the coordinator and returns the result columns in order.
 *
 * @param shardIds the only shards that hold rows of the scanned sharded tables, or null for all
 *     shards
 * @param workersPerShard if above 1, every scan of a sharded table has a {@link ScanSplit}
 */
public record PhysicalPlan(
    PlanNode root,
    @Nullable List<Integer> shardIds,
    List<ExchangeLimit> limits,
    int workersPerShard) {
  public PhysicalPlan(PlanNode root, @Nullable List<Integer> shardIds) {
    this(root, shardIds, List.of(), 1);
  }

  /**
   * Returns the {@link Routing.Fetch} exchanges. A plan that has one has no other kind of exchange.
   */
  public List<Exchange> listFetches() {
    List<Exchange> fetches = new ArrayList<>();
    collectFetches(root, fetches);
    return fetches;
  }

  private static void collectFetches(PlanNode node, List<Exchange> fetches) {
    if (!(node instanceof Exchange exchange)) {
      node.getInputs().forEach(input -> collectFetches(input, fetches));
    } else if (exchange.isFetch()) {
      fetches.add(exchange);
    }
  }
}
