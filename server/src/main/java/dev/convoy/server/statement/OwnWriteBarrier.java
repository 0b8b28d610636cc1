package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;

/**
 * Confirms the snapshot of a query, and flushes the write buffer if the query reads stored rows.
 */
final class OwnWriteBarrier {
  private OwnWriteBarrier() {}

  /** A cancellation ends the wait. */
  static void awaitWrites(StatementContext context, PhysicalPlan plan) {
    context.confirmSnapshot();
    Snapshot snapshot = context.snapshot();
    if (snapshot.hasOwnWrites() && readsShards(plan.root())) {
      context
          .session()
          .getCanceller()
          .runWatchingWrites(context.transaction(), snapshot::awaitOwnWrites);
    }
  }

  private static boolean readsShards(PlanNode node) {
    return node instanceof Scan scan
        ? scan.table().distribution() != TableDistribution.VIRTUAL
        : node.getInputs().stream().anyMatch(OwnWriteBarrier::readsShards);
  }
}
