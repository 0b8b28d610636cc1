package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.HashTables;
import dev.convoy.execution.hash.SpillPartitions;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. When memory runs out, the table stops accepting new groups: rows of its groups
 * are still aggregated, and the others are spilled by hash, to be aggregated one partition at a
 * time. So no state is ever serialized, and each group receives its rows in input order.
 */
public final class AggregateOperator implements BatchSource {
  // A spilled partition may always use this much, so that every pass completes some groups.
  private static final long MIN_PARTITION_TABLE_BYTES = 1 << 20;

  private final Aggregate node;
  private final BatchSource input;
  private final OperatorContext context;
  private final int depth;
  private final MemoryReservation reservation;
  private final Deque<SpillFile> pendingPartitions = new ArrayDeque<>();
  private boolean isStarted;
  private @Nullable AggregationTable table;
  private @Nullable AggregateOperator partitionOperator;

  private AggregateOperator(Aggregate node, BatchSource input, OperatorContext context, int depth) {
    this.node = node;
    this.input = input;
    this.context = context;
    this.depth = depth;
    this.reservation = context.createReservation();
  }

  public static BatchSource create(Aggregate node, BatchSource input, OperatorContext context) {
    boolean canFlush =
        node.isPartial()
            && !node.keys().isEmpty()
            && node.aggregates().stream().noneMatch(AggregateCall::isDistinct);
    if (canFlush) {
      return new PartialAggregateOperator(node, input, context);
    }
    return node.aggregates().stream().anyMatch(SortingAggregation::needsSorting)
        ? SortingAggregation.create(node, input, context)
        : new AggregateOperator(node, input, context, 0);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!isStarted) {
      isStarted = true;
      table = consumeInput();
    }
    context.checkpoint();
    if (table != null) {
      Batch batch = table.readGroups();
      if (batch != null) {
        if (batch.getRetainedBytes() > BatchSizes.MAX_BYTES) {
          reservation.resize(table.getRetainedBytes() + batch.getRetainedBytes());
        }
        return batch;
      }
      table = null;
      reservation.resize(0);
    }
    while (!pendingPartitions.isEmpty()) {
      if (partitionOperator == null) {
        partitionOperator =
            new AggregateOperator(
                node, pendingPartitions.getFirst().openReader(), context, depth + 1);
      }
      Batch batch = partitionOperator.readBatch();
      if (batch != null) {
        return batch;
      }
      partitionOperator.close();
      partitionOperator = null;
      pendingPartitions.removeFirst().close();
    }
    return null;
  }

  private AggregationTable consumeInput() {
    AggregationTable groups = new AggregationTable(node);
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      groups.addRows(batch);
      long byteCount = groups.getRetainedBytes();
      if (depth > 0 && byteCount <= MIN_PARTITION_TABLE_BYTES) {
        reservation.resize(byteCount);
      } else if (byteCount > HashTables.MAX_TABLE_BYTES || !reservation.tryResize(byteCount)) {
        groups.getStates().spillDistinctValues(context);
        spillRemainingInput(groups);
        groups.getStates().addSpilledValues(context);
        break;
      }
    }
    input.close();
    return groups;
  }

  private void spillRemainingInput(AggregationTable groups) {
    List<Column> columns = node.input().getOutputColumns();
    SpillPartitions partitions =
        new SpillPartitions(
            ColumnLayout.getTypes(columns),
            ColumnLayout.getIndexes(columns, node.keys()),
            depth,
            context);
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      partitions.writeBatch(groups.addRowsOfExistingGroups(batch));
      reservation.resize(groups.getRetainedBytes());
    }
    for (SpillFile file : partitions.finishFiles()) {
      if (file.getRowCount() == 0) {
        file.close();
      } else {
        pendingPartitions.add(file);
      }
    }
  }

  @Override
  public void close() {
    isStarted = true;
    table = null;
    if (partitionOperator != null) {
      partitionOperator.close();
    }
    pendingPartitions.forEach(SpillFile::close);
    pendingPartitions.clear();
    reservation.close();
    input.close();
  }
}
