package dev.convoy.types.aggregate;

import dev.convoy.types.vector.ScratchArrays;
import java.util.Arrays;

/**
 * The rows of one batch as <em>runs</em> of consecutive rows that belong to one group. Reusable.
 */
public final class GroupRuns {
  private static final int LONG_RUN_LENGTH = 32;

  private int[] starts = new int[1];
  private int[] groupIds = new int[0];
  private int[] rowGroupIds = new int[0];
  private int runCount;
  private boolean hasRowGroupIds;

  public void setSingleRun(int rowCount) {
    reserveRuns(1);
    setRunCount(1, rowCount);
  }

  /** Starts a run at each change of {@code keys[0, rowCount)}. */
  public void findRuns(long[] keys, int rowCount) {
    reserveRuns(Math.max(1, rowCount));
    if (runCount * LONG_RUN_LENGTH < rowCount && tryFindLongRuns(keys, rowCount)) {
      return;
    }
    int[] starts = this.starts;
    int count = 1;
    for (int row = 1; row < rowCount; row++) {
      long difference = keys[row] ^ keys[row - 1];
      starts[count] = row;
      count += (int) ((difference | -difference) >>> 63);
    }
    setRunCount(count, rowCount);
  }

  /**
   * Finds each boundary with one vectorized search. Returns false if the runs are too short for
   * that.
   */
  private boolean tryFindLongRuns(long[] keys, int rowCount) {
    int count = 1;
    for (int start = 0; count * LONG_RUN_LENGTH <= rowCount; ) {
      int offset = Arrays.mismatch(keys, start, rowCount - 1, keys, start + 1, rowCount);
      if (offset < 0) {
        setRunCount(count, rowCount);
        return true;
      }
      start += offset + 1;
      starts[count++] = start;
    }
    return false;
  }

  public void clear() {
    setRunCount(0, 0);
  }

  /** Adds a run of the next {@code length} rows, unless that is 0. */
  public void appendRun(int groupId, int length) {
    if (length > 0) {
      reserveRuns(runCount + 1);
      groupIds[runCount] = groupId;
      setRunCount(runCount + 1, starts[runCount] + length);
    }
  }

  private void reserveRuns(int count) {
    if (groupIds.length < count) {
      groupIds = Arrays.copyOf(groupIds, ScratchArrays.getCapacity(count));
      starts = Arrays.copyOf(starts, groupIds.length + 1);
    }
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
    if (hasRowGroupIds) {
      return rowGroupIds;
    }
    rowGroupIds = ScratchArrays.reserveRows(rowGroupIds, starts[runCount]);
    if (runCount * LONG_RUN_LENGTH < starts[runCount]) {
      for (int run = 0; run < runCount; run++) {
        Arrays.fill(rowGroupIds, starts[run], starts[run + 1], groupIds[run]);
      }
    } else {
      expandShortRuns();
    }
    hasRowGroupIds = true;
    return rowGroupIds;
  }

  /** Sums the changes of the group id, so that no branch depends on the length of a run. */
  private void expandShortRuns() {
    int rowCount = starts[runCount];
    Arrays.fill(rowGroupIds, 0, rowCount, 0);
    for (int run = 0, previousId = 0; run < runCount; previousId = groupIds[run++]) {
      rowGroupIds[starts[run]] = groupIds[run] - previousId;
    }
    for (int row = 0, groupId = 0; row < rowCount; row++) {
      groupId += rowGroupIds[row];
      rowGroupIds[row] = groupId;
    }
  }
}
