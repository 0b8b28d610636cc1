package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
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
              // The sort reads the candidates from disk, so that their memory is free for it.
              BatchSource candidates = spillRows(operator.finish(), layout, context);
              reservation.resize(0);
              return selectBySorting(
                  Concatenation.of(List.of(candidates, input)),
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

  private static BatchSource spillRows(
      BatchSource rows, List<Column> layout, OperatorContext context) {
    SpillFile file = context.createSpillFile(ColumnLayout.getTypes(layout));
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      context.checkpoint();
      file.writeBatch(batch);
    }
    return Concatenation.defer(file::openReader, file::close);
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
    RunNumbering runs = new RunNumbering(layout, keyOrder);
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(layout));
    int[] rows = new int[Batch.MAX_ROW_COUNT];
    long[] rank = {0};
    long[] previousRunId = {-1};
    return new MapOperator(
        SortOperator.create(
            input, layout, Stream.concat(keyOrder.stream(), order.stream()).toList(), context),
        batch -> {
          long[] runIds = runs.numberRows(batch).getValues();
          int selectedCount = 0;
          for (int row = 0; row < batch.getRowCount(); row++) {
            rank[0] = runIds[row] == previousRunId[0] ? rank[0] + 1 : 0;
            previousRunId[0] = runIds[row];
            if (rank[0] < count) {
              rows[selectedCount++] = row;
            }
          }
          return selector.selectRows(batch, rows, selectedCount);
        });
  }
}
