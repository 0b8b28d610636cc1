package dev.convoy.plan.node;

import dev.convoy.plan.catalog.TableDescriptor;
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

  /** Returns whether the plan scans anything but the target of a write, which no index serves. */
  public boolean hasSourceScan() {
    return hasSourceScan(root);
  }

  private static boolean hasSourceScan(PlanNode node) {
    return node instanceof Scan scan
        ? !scan.ordinals().contains(TableDescriptor.ROW_ID_ORDINAL)
        : node.getInputs().stream().anyMatch(input -> hasSourceScan(input));
  }
}
