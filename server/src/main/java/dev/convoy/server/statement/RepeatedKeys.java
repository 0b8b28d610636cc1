package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import java.util.Set;

/** Hides from the optimizer the primary keys that {@link Snapshot#getRepeatedKeyTableIds} names. */
final class RepeatedKeys {
  private RepeatedKeys() {}

  static BoundQuery hideKeys(BoundQuery query, Snapshot snapshot) {
    Set<Long> tableIds = snapshot.getRepeatedKeyTableIds();
    return tableIds.isEmpty() ? query : query.withPlan(hideKeys(query.plan(), tableIds));
  }

  private static PlanNode hideKeys(PlanNode node, Set<Long> tableIds) {
    if (node instanceof Scan scan) {
      return tableIds.contains(scan.table().tableId())
          ? new Scan(
              scan.table().withoutPrimaryKey(),
              scan.columns(),
              scan.ordinals(),
              scan.outputCount(),
              scan.filter(),
              scan.runtimeFilters(),
              scan.split())
          : scan;
    }
    return node.withInputs(
        node.getInputs().stream().map(input -> hideKeys(input, tableIds)).toList());
  }
}
