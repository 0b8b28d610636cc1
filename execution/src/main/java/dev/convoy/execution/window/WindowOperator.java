package dev.convoy.execution.window;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.KeyedPartitions;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.plan.node.Window;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the rows of each partition and evaluates the window functions over them. */
public final class WindowOperator implements BatchSource {
  private final SortedPartitions partitions;
  private final List<WindowFunctions> functions;
  private final BatchBuilder chunk;
  private final OperatorContext context;
  private int chunkRowCount;

  private WindowOperator(Window node, SortedPartitions partitions, OperatorContext context) {
    this.partitions = partitions;
    this.context = context;
    // Chunks of values that may be wide start small, and double while they fit.
    chunkRowCount =
        node.getOutputColumns().stream()
                .anyMatch(column -> BatchSizes.hasVariableWidth(column.type()))
            ? 1
            : Batch.MAX_ROW_COUNT;
    functions =
        node.calls().stream().map(call -> new WindowFunctions(call, partitions, context)).toList();
    chunk = new BatchBuilder(ColumnLayout.getTypes(partitions.getLayout()));
  }

  public static BatchSource create(Window node, BatchSource input, OperatorContext context) {
    KeyedPartitions.Side side =
        new KeyedPartitions.Side(node.input().getOutputColumns(), node.partitionKeys());
    return new KeyedPartitions(
            side,
            side,
            (rows, _) ->
                new WindowOperator(
                    node, PartitionSorter.sortInMemory(node, rows, context), context),
            (rows, _) ->
                new WindowOperator(node, PartitionSorter.sortOnDisk(node, rows, context), context),
            context)
        .process(input, BatchSource.of(List.of()));
  }

  @Override
  public @Nullable Batch readBatch() {
    int rowCount = partitions.advanceChunk(chunkRowCount);
    if (rowCount == 0) {
      return null;
    }
    context.checkpoint();
    PagedRows rows = partitions.getRows();
    chunk.clear();
    chunk.appendRange(
        rows.getPage(partitions.getChunkStart()),
        rows.getOffset(partitions.getChunkStart()),
        rowCount);
    Batch result =
        chunk
            .toBatch()
            .appendColumns(
                new Batch(
                    rowCount,
                    functions.stream()
                        .map(WindowFunctions::evaluateChunk)
                        .toArray(FlatVector[]::new)));
    chunkRowCount =
        Math.clamp(
            BatchSizes.TARGET_BYTES / (1 + BatchSizes.measureRows(result, 0, rowCount) / rowCount),
            1,
            Math.min(Batch.MAX_ROW_COUNT, 2 * chunkRowCount));
    return result;
  }

  @Override
  public void close() {
    partitions.getRows().close();
  }
}
