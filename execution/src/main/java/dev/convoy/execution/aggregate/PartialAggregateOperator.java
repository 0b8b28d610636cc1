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
 * returns its groups when the table is full. If the table outgrows the cache while most rows start
 * a group, it <em>bypasses</em> the table for a growing number of rows: each is returned as a group
 * of its own. A table that holds frequent keys is kept meanwhile, and still aggregates their rows.
 */
final class PartialAggregateOperator implements BatchSource {
  private static final long MAX_TABLE_BYTES = 64L << 20;
  private static final int SAMPLE_GROUP_COUNT = 1 << 17;
  private static final double MAX_GROUPS_PER_ROW = 0.8;
  private static final double MAX_NEW_GROUPS_PER_ROW = 0.5;
  // The rates of new groups and of found rows are measured over this many rows.
  private static final int WINDOW_ROW_COUNT = 1 << 16;
  private static final double MIN_FOUND_FRACTION = 0.1;
  private static final int[] ROW_NUMBERS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  private final Aggregate node;
  private final BatchSource input;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final int[] keyIndexes;
  private final GroupStates rowStates;
  private final FlatVector[] rowResults;
  private @Nullable AggregationTable table;
  private @Nullable AggregationTable frozenTable;
  private int windowRowCount;
  private int windowFoundCount;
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
      if (batch == null && frozenTable == null) {
        return null;
      }
      if (batch == null) {
        endBypass();
      } else if (remainingBypassRowCount > 0) {
        remainingBypassRowCount -= batch.getRowCount();
        Batch rows = frozenTable == null ? batch : removeFrequentKeys(frozenTable, batch);
        if (rows.getRowCount() > 0) {
          return convertRows(rows);
        }
      } else {
        fillTable(batch);
      }
    }
  }

  private Batch removeFrequentKeys(AggregationTable groups, Batch batch) {
    Batch others = groups.addRowsOfExistingGroups(batch);
    // The frequent keys change, for example, with each day of a key that includes the date.
    if (endsWindowBelow(MIN_FOUND_FRACTION, batch.getRowCount(), others.getRowCount())
        || remainingBypassRowCount <= 0
        || !reservation.tryResize(groups.getRetainedBytes())) {
      endBypass();
    }
    return others;
  }

  /** Counts a batch. Returns whether it ends a window in which too few rows found their group. */
  private boolean endsWindowBelow(double minFoundFraction, int rowCount, int missingCount) {
    windowRowCount += rowCount;
    windowFoundCount += rowCount - missingCount;
    if (windowRowCount < WINDOW_ROW_COUNT) {
      return false;
    }
    boolean isBelow = windowFoundCount < minFoundFraction * windowRowCount;
    windowRowCount = 0;
    windowFoundCount = 0;
    return isBelow;
  }

  private void startBypass() {
    remainingBypassRowCount = nextBypassRowCount;
    nextBypassRowCount *= 2;
  }

  private void endBypass() {
    remainingBypassRowCount = 0;
    table = frozenTable;
    frozenTable = null;
  }

  private @Nullable Batch readInput() {
    Batch batch = isInputFinished ? null : input.readBatch();
    isInputFinished = batch == null;
    return batch;
  }

  private void fillTable(Batch firstBatch) {
    AggregationTable groups = new AggregationTable(node);
    long rowCount = 0;
    for (Batch batch = firstBatch; batch != null; batch = readInput()) {
      context.checkpoint();
      int previousCount = groups.getStoredGroupCount();
      groups.addRows(batch);
      rowCount += batch.getRowCount();
      long byteCount = groups.getRetainedBytes();
      boolean isFull = byteCount > MAX_TABLE_BYTES || !reservation.tryResize(byteCount);
      if ((isFull || groups.getStoredGroupCount() >= SAMPLE_GROUP_COUNT)
          && groups.getStoredGroupCount() > MAX_GROUPS_PER_ROW * (double) rowCount) {
        context.markUniqueKeys();
        startBypass();
        break;
      }
      if (isFull) {
        break;
      }
      if (previousCount >= SAMPLE_GROUP_COUNT / 2
          && endsWindowBelow(
              1 - MAX_NEW_GROUPS_PER_ROW,
              batch.getRowCount(),
              groups.getStoredGroupCount() - previousCount)
          && groups.getStoredGroupCount() <= MAX_GROUPS_PER_ROW * (double) rowCount) {
        startBypass();
        frozenTable = groups;
        return;
      }
    }
    table = groups;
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
    frozenTable = null;
    reservation.close();
    input.close();
  }
}
