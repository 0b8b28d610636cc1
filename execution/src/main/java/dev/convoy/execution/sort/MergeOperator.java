package dev.convoy.execution.sort;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted inputs. */
public final class MergeOperator implements BatchSource {
  private final List<BatchSource> inputs;
  private final RowOrder order;
  private final BatchBuilder output;
  private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(this::compareCursors);
  private boolean isStarted;

  public MergeOperator(List<BatchSource> inputs, List<SqlType> types, RowOrder order) {
    this.inputs = inputs;
    this.order = order;
    this.output = new BatchBuilder(types);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!isStarted) {
      isStarted = true;
      inputs.forEach(input -> enqueue(new Cursor(input)));
    }
    output.clear();
    while (!cursors.isEmpty() && output.getRowCount() < Batch.MAX_ROW_COUNT) {
      Cursor first = cursors.remove();
      Cursor second = cursors.peek();
      int start = first.row;
      int limit =
          Math.min(first.batch.getRowCount(), start + Batch.MAX_ROW_COUNT - output.getRowCount());
      do {
        first.row++;
      } while (first.row < limit && (second == null || compareCursors(first, second) <= 0));
      output.appendRange(first.batch, start, first.row - start);
      enqueue(first);
    }
    return output.getRowCount() == 0 ? null : output.toBatch();
  }

  @Override
  public void close() {
    inputs.forEach(BatchSource::close);
  }

  private int compareCursors(Cursor left, Cursor right) {
    return order.compareRows(left.keys, left.row, right.keys, right.row);
  }

  private void enqueue(Cursor cursor) {
    if (cursor.row == cursor.batch.getRowCount()) {
      Batch next = cursor.input.readBatch();
      if (next == null) {
        return;
      }
      cursor.batch = next;
      cursor.keys = order.getKeyVectors(next);
      cursor.row = 0;
    }
    cursors.add(cursor);
  }

  private static final class Cursor {
    final BatchSource input;
    Batch batch = new Batch(0);
    FlatVector[] keys = new FlatVector[0];
    int row;

    Cursor(BatchSource input) {
      this.input = input;
    }
  }
}
