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
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** An external merge sort. */
public final class SortOperator {
  private static final int MAX_MERGE_WIDTH = 32;
  private static final int MIN_MERGE_WIDTH = 4;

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
      }
    }
    if (runs.isEmpty()) {
      return sortBuffer(buffer);
    }
    writeRun(sortBuffer(buffer));
    // Each merged run holds one batch, encoded and decoded.
    int mergeWidth = Math.min(MAX_MERGE_WIDTH, runs.size());
    while (mergeWidth > MIN_MERGE_WIDTH && !reservation.tryResize(2 * maxBatchBytes * mergeWidth)) {
      mergeWidth--;
    }
    reservation.resize(2 * maxBatchBytes * mergeWidth);
    while (runs.size() > mergeWidth) {
      List<SpillFile> merged = Stream.generate(runs::remove).limit(mergeWidth).toList();
      writeRun(mergeRuns(merged));
      merged.forEach(SpillFile::close);
    }
    return mergeRuns(runs);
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
