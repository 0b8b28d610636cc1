package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.vector.BatchSource;
import java.util.function.Supplier;

/**
 * Tells the workers to record the rows of {@code node} as the partitions of a result, or to return
 * those partitions instead.
 *
 * @param node a node of the plan, compared by identity
 * @param isBroadcast whether all workers have the same rows, so that a node keeps one partition
 */
public record PartitionDirective(
    PlanNode node, long resultId, boolean isRecorded, boolean isBroadcast) {
  /** The key of a partition in a node's cache. */
  @Tag("PartitionKey")
  record PartitionKey(long resultId, int workerIndex) {}

  static PartitionDirective create(
      Subplan subplan, PlanNode node, long resultId, boolean isRecorded) {
    boolean isBroadcast =
        subplan.placement() instanceof Placement.Coordinator
            || (subplan.node() instanceof Exchange exchange
                && exchange.routing() instanceof Routing.Broadcast);
    return new PartitionDirective(node, resultId, isRecorded, isBroadcast);
  }

  PartitionKey getKey(int workerIndex) {
    return new PartitionKey(resultId, isBroadcast ? 0 : workerIndex);
  }

  /** Returns the rows of {@code node} on one worker. {@code operator} computes them. */
  public BatchSource openOperator(
      Supplier<BatchSource> operator,
      int workerIndex,
      WorkerLayout layout,
      NodeCache cache,
      OperatorContext context) {
    PartitionKey key = getKey(workerIndex);
    if (isRecorded) {
      int nodeId = layout.getNodeId(workerIndex);
      long sharingCount =
          isBroadcast
              ? 1
              : layout.workers().stream().filter(worker -> worker.nodeId() == nodeId).count();
      return new RecordingSource(
          operator.get(),
          context.createReservation(),
          workerIndex == layout.getCoordinatorIndex()
              ? Math.min(SubplanDirectory.MAX_STORED_ROW_BYTES, cache.getMaxEntryBytes())
              : cache.getMaxEntryBytes() / sharingCount,
          (rows, _) -> {
            if (rows != null) {
              cache.putPartition(key, rows);
            }
          });
    }
    RecordedRows rows = cache.findPartition(key);
    if (rows == null) {
      // The coordinator retries after this state, without cached results.
      throw new SqlException(
          SqlState.CACHED_RESULT_EVICTED,
          "partition " + workerIndex + " of the cached result " + resultId + " was evicted");
    }
    return rows.openReader(node.getOutputColumns());
  }
}
