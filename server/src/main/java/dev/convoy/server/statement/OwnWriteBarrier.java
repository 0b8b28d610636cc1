package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a statement wait for those background writes of its transaction that it may read. */
final class OwnWriteBarrier {
  private OwnWriteBarrier() {}

  static void awaitWrites(StatementContext context, PhysicalPlan plan) {
    if (context.snapshot().hasOwnWrites() && streamScans(plan.root()).findAny().isPresent()) {
      // A new plan for the running query may replace any scan but that of a write's target.
      boolean mayReadIndex =
          streamScans(plan.root())
              .filter(scan -> !scan.ordinals().contains(TableDescriptor.ROW_ID_ORDINAL))
              .map(Scan::table)
              .anyMatch(
                  table ->
                      table.isIndexStorage()
                          || !context.getCatalog().getIndexes(table.tableId()).isEmpty());

      awaitWrites(context, mayReadIndex ? null : findShardIndexes(plan), mayReadIndex);
    }
  }

  /**
   * Returns null for all shards. A replicated table is read on any shard, and the new plan of a
   * query with several scans may read other shards than the first.
   */
  private static @Nullable List<Integer> findShardIndexes(PhysicalPlan plan) {
    List<Scan> scans = streamScans(plan.root()).toList();
    return scans.size() == 1 && scans.getFirst().table().distribution() == TableDistribution.SHARDED
        ? plan.shardIds()
        : null;
  }

  private static Stream<Scan> streamScans(PlanNode node) {
    return node instanceof Scan scan
        ? Stream.of(scan)
        : node.getInputs().stream().flatMap(OwnWriteBarrier::streamScans);
  }

  /** As {@link Snapshot#awaitOwnWrites}, but a cancellation ends the wait. */
  static void awaitWrites(
      StatementContext context,
      @Nullable Collection<Integer> shardIndexes,
      boolean includesIndexes) {
    Snapshot snapshot = context.snapshot();
    if (snapshot.hasOwnWrites()) {
      context
          .session()
          .getCanceller()
          .runWatchingWrites(
              context.transaction(), () -> snapshot.awaitOwnWrites(shardIndexes, includesIndexes));
    }
  }
}
