package dev.convoy.execution.window;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.range.KeyedPartitions;
import dev.convoy.plan.node.Window;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;

/** Sorts the rows of each partition and evaluates the window functions over them. */
public final class WindowOperator {
  private WindowOperator() {}

  public static BatchSource create(Window node, BatchSource input, OperatorContext context) {
    KeyedPartitions.Side side =
        new KeyedPartitions.Side(node.input().getOutputColumns(), node.partitionKeys());
    return new KeyedPartitions(
            side,
            side,
            (rows, _) -> {
              SortedPartitions partitions = new SortedPartitions(node, rows, context);
              FlatVector[] results =
                  node.calls().stream()
                      .map(call -> WindowFunctions.evaluate(call, partitions, context))
                      .toArray(FlatVector[]::new);
              return new BatchSlicer(
                  partitions.getRows().appendColumns(new Batch(rows.getRowCount(), results)));
            },
            context)
        .process(input, BatchSource.of(List.of()));
  }
}
