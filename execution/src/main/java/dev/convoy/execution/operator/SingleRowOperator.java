package dev.convoy.execution.operator;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import org.jspecify.annotations.Nullable;

/** Returns each row of its input as a batch of its own. */
public final class SingleRowOperator extends UnaryOperatorBase {
  private Batch batch = new Batch(0);
  private int position;

  public SingleRowOperator(BatchSource input) {
    super(input);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (position == batch.getRowCount()) {
      Batch next = input.readBatch();
      if (next == null) {
        return null;
      }
      batch = next;
      position = 0;
    }
    return new RowSelector(batch.getTypes()).selectRows(batch, new int[] {position++}, 1);
  }
}
