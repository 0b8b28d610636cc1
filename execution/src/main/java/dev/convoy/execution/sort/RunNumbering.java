package dev.convoy.execution.sort;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;

/** Numbers, from 0, the runs of rows with equal sort keys in a sorted stream. */
public final class RunNumbering {
  private final RowOrder order;
  private final FlatVector[] previousKeys;
  private final LongVector runIds = new LongVector(SqlType.BIGINT);
  private long runId = -1;

  public RunNumbering(List<Column> layout, List<SortKey> order) {
    this.order = new RowOrder(layout, order);
    previousKeys =
        order.stream()
            .map(key -> FlatVector.create(key.column().type()))
            .toArray(FlatVector[]::new);
  }

  /** Returns the run of each row of the stream's next batch, valid until the next call. */
  public LongVector numberRows(Batch batch) {
    FlatVector[] keys = order.getKeyVectors(batch);
    runIds.reset(batch.getRowCount());
    for (int row = 0; row < batch.getRowCount(); row++) {
      boolean continuesRun =
          row > 0
              ? order.compareRows(keys, row, keys, row - 1) == 0
              : runId >= 0 && order.compareRows(keys, 0, previousKeys, 0) == 0;
      runId += continuesRun ? 0 : 1;
      runIds.getValues()[row] = runId;
    }
    for (int index = 0; batch.getRowCount() > 0 && index < keys.length; index++) {
      previousKeys[index].clear();
      previousKeys[index].appendRow(keys[index], batch.getRowCount() - 1);
    }
    return runIds;
  }
}
