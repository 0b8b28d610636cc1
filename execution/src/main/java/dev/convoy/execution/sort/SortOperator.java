package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** An external merge sort. */
public final class SortOperator {
  private static final int MAX_MERGE_WIDTH = 32;
  private static final int MIN_MERGE_WIDTH = 4;
  // Each run holds a file descriptor, and runs are short while other queries hold the memory.
  private static final int MAX_RUN_COUNT = 2 * MAX_MERGE_WIDTH;

  private final List<SqlType> types;
  private final RowOrder order;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final Deque<SpillFile> runs = new ArrayDeque<>();
  private long maxBatchBytes;

  private SortOperator(List<Column> layout, List<SortKey> order, OperatorContext context) {
    this.types = ColumnLayout.getTypes(layout);
    this.order = new RowOrder(layout, order);
    this.context = context;
    this.reservation = context.createReservation();
  }

  public static BatchSource create(
      BatchSource input, List<Column> layout, List<SortKey> order, OperatorContext context) {
    SortOperator operator = new SortOperator(layout, order, context);
    return Concatenation.defer(
        () -> operator.sortInput(input),
        () -> {
          input.close();
          operator.runs.forEach(SpillFile::close);
          operator.reservation.close();
        });
  }

  private BatchSource sortInput(BatchSource input) {
    BatchBuilder buffer = new BatchBuilder(types);
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      buffer.appendAll(batch);
      if (!reservation.tryResize(
          buffer.getRetainedBytes()
              + buffer.getGrowthBytes()
              + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount())) {
        writeRun(sortBuffer(buffer));
        buffer = new BatchBuilder(types);
        if (runs.size() >= MAX_RUN_COUNT) {
          mergeShortestRuns(reserveMergeWidth());
        }
      }
    }
    if (runs.isEmpty()) {
      return sortBuffer(buffer);
    }
    writeRun(sortBuffer(buffer));
    int mergeWidth = reserveMergeWidth();
    while (runs.size() > mergeWidth) {
      mergeShortestRuns(mergeWidth);
    }
    return mergeRuns(runs);
  }

  /** Returns how many runs can be merged at once. Each holds one batch, encoded and decoded. */
  private int reserveMergeWidth() {
    int mergeWidth = Math.min(MAX_MERGE_WIDTH, runs.size());
    while (mergeWidth > MIN_MERGE_WIDTH && !reservation.tryResize(2 * maxBatchBytes * mergeWidth)) {
      mergeWidth--;
    }
    reservation.resize(2 * maxBatchBytes * mergeWidth);
    return mergeWidth;
  }

  private void mergeShortestRuns(int count) {
    List<SpillFile> merged =
        runs.stream()
            .sorted(Comparator.comparingLong(SpillFile::getRowCount))
            .limit(count)
            .toList();
    writeRun(mergeRuns(merged));
    runs.removeAll(merged);
    merged.forEach(SpillFile::close);
  }

  private BatchSource sortBuffer(BatchBuilder buffer) {
    return new BatchSlicer(
        buffer.toBatch(),
        RowSorter.sortRows(buffer.toBatch(), order, context),
        buffer.getRowCount());
  }

  private BatchSource mergeRuns(Collection<SpillFile> files) {
    return new MergeOperator(files.stream().map(SpillFile::openReader).toList(), types, order);
  }

  private void writeRun(BatchSource sorted) {
    SpillFile run = context.createSpillFile(types);
    runs.add(run);
    for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
      context.checkpoint();
      maxBatchBytes =
          Math.max(maxBatchBytes, BatchSizes.measureRows(batch, 0, batch.getRowCount()));
      run.writeBatch(batch);
    }
    run.releaseBuffer();
  }
}
