package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregation before an exchange, which may return a group more than once. It never spills: it
 * returns its groups when the table is full. While nearly every row is a new group, it returns each
 * row as a group of its own without hashing, and tries again after a growing number of rows.
 */
final class PartialAggregateOperator implements BatchSource {
  private static final long MAX_TABLE_BYTES = 64L << 20;
  private static final int SAMPLE_GROUP_COUNT = 1 << 17;
  private static final double MAX_GROUPS_PER_ROW = 0.8;
  private static final int[] ROW_NUMBERS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  private final Aggregate node;
  private final BatchSource input;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final int[] keyIndexes;
  private final GroupStates rowStates;
  private final FlatVector[] rowResults;
  private @Nullable AggregationTable table;
  private boolean isInputFinished;
  private long remainingBypassRowCount;
  private long nextBypassRowCount = 16L * SAMPLE_GROUP_COUNT;

  PartialAggregateOperator(Aggregate node, BatchSource input, OperatorContext context) {
    this.node = node;
    this.input = input;
    this.context = context;
    this.reservation = context.createReservation();
    List<Column> columns = node.input().getOutputColumns();
    this.keyIndexes = ColumnLayout.getIndexes(columns, node.keys());
    this.rowStates = new GroupStates(node.aggregates(), columns);
    this.rowResults =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      context.checkpoint();
      if (table != null) {
        Batch groups = table.readGroups();
        if (groups != null) {
          return groups;
        }
        table = null;
        reservation.resize(0);
      }
      Batch batch = readInput();
      if (batch == null) {
        return null;
      }
      if (remainingBypassRowCount > 0) {
        remainingBypassRowCount -= batch.getRowCount();
        return convertRows(batch);
      }
      table = fillTable(batch);
    }
  }

  private @Nullable Batch readInput() {
    Batch batch = isInputFinished ? null : input.readBatch();
    isInputFinished = batch == null;
    return batch;
  }

  private AggregationTable fillTable(Batch firstBatch) {
    AggregationTable groups = new AggregationTable(node);
    long rowCount = 0;
    for (Batch batch = firstBatch; batch != null; batch = readInput()) {
      context.checkpoint();
      groups.addRows(batch);
      rowCount += batch.getRowCount();
      long byteCount = groups.getRetainedBytes();
      boolean isFull = byteCount > MAX_TABLE_BYTES || !reservation.tryResize(byteCount);
      if ((isFull || groups.getStoredGroupCount() >= SAMPLE_GROUP_COUNT)
          && groups.getStoredGroupCount() > MAX_GROUPS_PER_ROW * (double) rowCount) {
        context.markUniqueKeys();
        remainingBypassRowCount = nextBypassRowCount;
        nextBypassRowCount *= 2;
        break;
      }
      if (isFull) {
        break;
      }
    }
    return groups;
  }

  private Batch convertRows(Batch batch) {
    int rowCount = batch.getRowCount();
    rowStates.ensureGroupCount(rowCount);
    rowStates.addRows(batch, ROW_NUMBERS);
    Vector[] vectors = new Vector[keyIndexes.length + rowResults.length];
    for (int i = 0; i < keyIndexes.length; i++) {
      vectors[i] = batch.getVector(keyIndexes[i]);
    }
    for (int i = 0; i < rowResults.length; i++) {
      rowResults[i].clear();
      rowStates.appendResults(i, 0, rowCount, rowResults[i]);
      vectors[keyIndexes.length + i] = rowResults[i];
    }
    rowStates.resetGroups(rowCount);
    return new Batch(rowCount, vectors);
  }

  @Override
  public void close() {
    isInputFinished = true;
    table = null;
    reservation.close();
    input.close();
  }
}
