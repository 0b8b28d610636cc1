package dev.convoy.distributed.cache;

import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A subtree of a physical plan.
 *
 * @param inputs the subplans of the node's inputs
 * @param placement where the node runs
 * @param fingerprint equal for subtrees that compute the same rows on the same workers, whatever
 *     their column ids
 * @param scans the scans that the rows depend on, including those of spools, by fingerprint
 * @param isCacheable whether the rows are a function of those scans alone, and are worth caching
 */
record Subplan(
    PlanNode node,
    List<Subplan> inputs,
    Placement placement,
    Digest fingerprint,
    Map<Digest, Scan> scans,
    boolean isCacheable) {
  /** Returns the cacheable subplans in this one, in pre-order. */
  List<Subplan> listCacheable() {
    List<Subplan> cacheable = new ArrayList<>(isCacheable ? List.of(this) : List.of());
    inputs.forEach(input -> cacheable.addAll(input.listCacheable()));
    return cacheable;
  }
}
