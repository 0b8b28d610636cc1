package dev.convoy.execution.range;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import org.jspecify.annotations.Nullable;

/**
 * Pairs left row i with the first {@code count} of the entries {@code [starts[i], ends[i])}, or
 * with {@link #NONE}. It overwrites both arrays.
 */
final class FirstMatches implements BatchSource {
  static final int NONE = -1;

  /**
   * Returns the right rows for the first {@code count} of {@code entries}, which it may overwrite.
   */
  interface RightReader {
    Batch readRows(int[] entries, int count);
  }

  private final Batch left;
  private final int[] starts;
  private final int[] ends;
  private final RowSelector leftSelector;
  private final RightReader reader;
  private final int[] leftIndexes = new int[Batch.MAX_ROW_COUNT];
  private final int[] entries = new int[Batch.MAX_ROW_COUNT];
  private int row;

  FirstMatches(
      Batch left,
      int[] starts,
      int[] ends,
      long count,
      RowSelector leftSelector,
      RightReader reader) {
    this.left = left;
    this.starts = starts;
    this.ends = ends;
    this.leftSelector = leftSelector;
    this.reader = reader;
    for (int index = 0; index < left.getRowCount(); index++) {
      ends[index] = starts[index] + (int) Math.min(count, ends[index] - starts[index]);
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    int count = 0;
    while (row < left.getRowCount() && count < Batch.MAX_ROW_COUNT) {
      int entry = starts[row]++;
      leftIndexes[count] = row;
      entries[count++] = entry == ends[row] ? NONE : entry;
      if (starts[row] >= ends[row]) {
        row++;
      }
    }
    return count == 0
        ? null
        : leftSelector
            .selectRows(left, leftIndexes, count)
            .appendColumns(reader.readRows(entries, count));
  }

  @Override
  public void close() {}
}
