package dev.convoy.execution.range;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;

/**
 * Finds the runs of consecutive rows that are equal in all columns of one batch. NULLs are equal.
 */
final class RunFinder {
  /** A vectorized search pays only for runs of more rows. */
  private static final int MAX_SHORT_RUN_LENGTH = 8;

  private final Batch batch;

  // By column: where the run that was found last ends.
  private final int[] ends;

  RunFinder(Batch batch) {
    this.batch = batch;
    ends = new int[batch.getColumnCount()];
  }

  /**
   * Returns the end of a run from {@code start}, which must not be less than in the previous call.
   */
  int findEnd(int start) {
    int end = batch.getRowCount();
    for (int column = 0; column < ends.length; column++) {
      if (ends[column] <= start) {
        ends[column] = findEnd(batch.getVector(column), start, batch.getRowCount());
      }
      end = Math.min(end, ends[column]);
    }
    return end;
  }

  private static int findEnd(Vector vector, int start, int rowCount) {
    return switch (vector) {
      case ConstantVector _ -> rowCount;
      case LongVector longs when !longs.mayHaveNulls() ->
          findEnd(longs.getValues(), start, rowCount);
      case DictionaryVector encoded -> {
        int[] indexes = encoded.getIndexes();
        int offset = Arrays.mismatch(indexes, start, rowCount - 1, indexes, start + 1, rowCount);
        yield offset < 0 ? rowCount : start + offset + 1;
      }
      case FlatVector flat -> {
        int end = start + 1;
        while (end < rowCount
            && flat.isNull(end) == flat.isNull(start)
            && (flat.isNull(end) || flat.compareRows(start, flat, end) == 0)) {
          end++;
        }
        yield end;
      }
    };
  }

  private static int findEnd(long[] values, int start, int rowCount) {
    int shortEnd = Math.min(rowCount, start + MAX_SHORT_RUN_LENGTH);
    for (int row = start + 1; row < shortEnd; row++) {
      if (values[row] != values[start]) {
        return row;
      }
    }
    int offset = Arrays.mismatch(values, shortEnd - 1, rowCount - 1, values, shortEnd, rowCount);
    return offset < 0 ? rowCount : shortEnd + offset;
  }
}
