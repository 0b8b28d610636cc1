package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import java.util.stream.Stream;

/** Returns the first {@code count} rows of each key. */
public final class TopRowsOperator {
  private TopRowsOperator() {}

  public static BatchSource create(
      BatchSource input,
      List<Column> layout,
      List<Column> keys,
      List<SortKey> order,
      long count,
      OperatorContext context) {
    MemoryReservation reservation = context.createReservation();
    return Concatenation.defer(
        () -> {
          TopRows operator =
              count > 0 && count <= InsertionTopRows.MAX_COUNT
                  ? new InsertionTopRows(layout, keys, order, (int) count)
                  : new SortingTopRows(layout, keys, order, count, context);
          for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
            operator.addBatch(batch);
            if (!reservation.tryResize(operator.getRetainedBytes())) {
              reservation.resize(0);
              return selectBySorting(
                  Concatenation.of(List.of(operator.finish(), input)),
                  layout,
                  keys,
                  order,
                  count,
                  context);
            }
          }
          return operator.finish();
        },
        () -> {
          input.close();
          reservation.close();
        });
  }

  /** The path that spills: sorts by the keys and the order, and counts the rows of each key. */
  private static BatchSource selectBySorting(
      BatchSource input,
      List<Column> layout,
      List<Column> keys,
      List<SortKey> order,
      long count,
      OperatorContext context) {
    List<SortKey> keyOrder = keys.stream().map(key -> new SortKey(key, false, false)).toList();
    RowOrder keyComparison = new RowOrder(layout, keyOrder);
    BatchBuilder previous = new BatchBuilder(ColumnLayout.getTypes(layout));
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(layout));
    int[] rows = new int[Batch.MAX_ROW_COUNT];
    long[] rank = {0};
    return new MapOperator(
        SortOperator.create(
            input, layout, Stream.concat(keyOrder.stream(), order.stream()).toList(), context),
        batch -> {
          FlatVector[] current = keyComparison.getKeyVectors(batch);
          int selectedCount = 0;
          for (int row = 0; row < batch.getRowCount(); row++) {
            boolean isSameKey =
                row > 0
                    ? keyComparison.compareRows(current, row, current, row - 1) == 0
                    : previous.getRowCount() > 0
                        && keyComparison.compareRows(
                                current, 0, keyComparison.getKeyVectors(previous.toBatch()), 0)
                            == 0;
            rank[0] = isSameKey ? rank[0] + 1 : 0;
            if (rank[0] < count) {
              rows[selectedCount++] = row;
            }
          }
          previous.clear();
          previous.appendRow(batch, batch.getRowCount() - 1);
          return selector.selectRows(batch, rows, selectedCount);
        });
  }
}
