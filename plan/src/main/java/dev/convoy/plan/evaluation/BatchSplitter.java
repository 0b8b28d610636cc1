package dev.convoy.plan.evaluation;

import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowSelector;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Applies a function to consecutive parts of a batch, each as large as the function's kernels
 * accept.
 */
public final class BatchSplitter {
  private int maxRowCount = Integer.MAX_VALUE;
  private Batch batch = new Batch(0);
  private int position;

  public void startBatch(Batch newBatch) {
    batch = newBatch;
    position = 0;
  }

  public boolean hasNextPart() {
    return position < batch.getRowCount();
  }

  /** Returns the first row of the next part. */
  int getPosition() {
    return position;
  }

  /**
   * {@code function} is called again with fewer rows if it raises {@link BatchTooLargeException}.
   */
  public <T> T applyToNextPart(Function<Batch, T> function) {
    while (true) {
      int count = Math.min(maxRowCount, batch.getRowCount() - position);
      try {
        T result =
            function.apply(
                count == batch.getRowCount()
                    ? batch
                    : new RowSelector(batch.getTypes())
                        .selectRows(
                            batch, IntStream.range(position, position + count).toArray(), count));
        position += count;
        maxRowCount += count == maxRowCount ? 1 + count / 16 : 0;
        return result;
      } catch (BatchTooLargeException refusal) {
        maxRowCount = refusal.getFittingRowCount();
      }
    }
  }
}
