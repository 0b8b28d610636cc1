package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import java.util.Arrays;

/**
 * The rows of one batch as <em>runs</em> of consecutive rows that belong to one group. Reusable.
 */
public final class GroupRuns {
  private final int[] starts = new int[Batch.MAX_ROW_COUNT + 1];
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final int[] rowGroupIds = new int[Batch.MAX_ROW_COUNT];
  private int runCount;
  private boolean hasRowGroupIds;

  public void setSingleRun(int rowCount) {
    setRunCount(1, rowCount);
  }

  /** Starts a run at each change of {@code keys[0, rowCount)}. */
  public void findRuns(long[] keys, int rowCount) {
    int[] starts = this.starts;
    int count = 1;
    for (int row = 1; row < rowCount; row++) {
      long difference = keys[row] ^ keys[row - 1];
      starts[count] = row;
      count += (int) ((difference | -difference) >>> 63);
    }
    setRunCount(count, rowCount);
  }

  private void setRunCount(int count, int rowCount) {
    runCount = count;
    starts[count] = rowCount;
    hasRowGroupIds = false;
  }

  public int getRunCount() {
    return runCount;
  }

  /** Returns the first row of each run, followed by the row count. */
  public int[] getStarts() {
    return starts;
  }

  /** Returns the group id of each run, which the owner writes after setting the runs. */
  public int[] getGroupIds() {
    return groupIds;
  }

  /** Returns the group id of each row. */
  public int[] getRowGroupIds() {
    for (int run = 0; !hasRowGroupIds && run < runCount; run++) {
      Arrays.fill(rowGroupIds, starts[run], starts[run + 1], groupIds[run]);
    }
    hasRowGroupIds = true;
    return rowGroupIds;
  }
}
