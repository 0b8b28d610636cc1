package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;

/** Estimates the scans whose partial aggregates a replica can cache. */
public final class AggregatedScans {
  private AggregatedScans() {}

  /**
   * Returns the most rows that one scan directly below an aggregation reads from all shards, before
   * filters other than those that skip blocks. An aggregation by the shard key does not count,
   * because it has too many groups to be cached.
   */
  public static double estimateMaxReadRowCount(PlanNode plan, Catalog catalog) {
    double rowCount =
        plan.getInputs().stream()
            .mapToDouble(input -> estimateMaxReadRowCount(input, catalog))
            .max()
            .orElse(0);
    if (!(plan instanceof Aggregate aggregate)) {
      return rowCount;
    }
    PlanNode source = aggregate.input();
    while (source instanceof Project
        || source instanceof Filter
        || (source instanceof HashJoin join
            && join.kind() == JoinKind.SEMI
            && join.keys().stream().map(JoinKey::left).allMatch(aggregate.keys()::contains))) {
      source = source.getInputs().getFirst();
    }
    if (!(source instanceof Scan scan)
        || scan.table().distribution() != TableDistribution.SHARDED) {
      return rowCount;
    }
    int keyIndex = scan.ordinals().indexOf(scan.table().shardKey());
    return keyIndex >= 0 && aggregate.keys().contains(scan.columns().get(keyIndex))
        ? rowCount
        : LeafPlanner.estimateReadRowCount(
            scan,
            new CardinalityEstimator(catalog, new EstimateCorrections(), 1).estimateTable(scan));
  }
}
