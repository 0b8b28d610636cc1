package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Cancellation;
import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Applies a function to consecutive parts of a batch, each as large as the function's kernels
 * accept.
 */
public final class BatchSplitter {
  private static final long MAX_VALUE_COUNT = 1 << 20;

  private int maxRowCount = Integer.MAX_VALUE;
  private Batch batch = new Batch(0);
  private int position;

  /**
   * Returns the most rows on which to evaluate {@code expressions} at once. Each of their operators
   * retains a vector, and none is a checkpoint.
   */
  public static int getMaxRowCount(List<Expression> expressions) {
    return Math.clamp(MAX_VALUE_COUNT / (1 + countOperators(expressions)), 1, Integer.MAX_VALUE);
  }

  private static long countOperators(List<Expression> expressions) {
    long count = 0;
    for (Expression expression : expressions) {
      List<Expression> operands = expression.getOperands();
      count += operands.isEmpty() ? 0 : 1 + countOperators(operands);
    }
    return count;
  }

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
    if (position > 0) {
      Cancellation.checkCancellation();
    }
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
