package dev.convoy.execution.range;

import java.util.Arrays;

/**
 * Sorts ranges of longs that consist of few ascending runs, in place, and records where each came
 * from. It divides a range at the run boundary that is nearest to its middle, so that a long run is
 * moved few times, however many short runs there are.
 */
final class NaturalMergeSort {
  private final long[] keys;
  private final int[] rows;
  private long[] leftKeys = new long[0];
  private int[] leftRows = new int[0];
  private int[] runStarts = new int[16];

  NaturalMergeSort(long[] keys, int count) {
    this.keys = keys;
    rows = new int[count];
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
  }

  /** Returns the original index of each key. */
  int[] getRows() {
    return rows;
  }

  void sortRange(int start, int end) {
    int runCount = 0;
    for (int index = start; index < end; index = findAscendingEnd(keys, index, end)) {
      if (runCount + 1 == runStarts.length) {
        runStarts = Arrays.copyOf(runStarts, 2 * runStarts.length);
      }
      runStarts[runCount++] = index;
    }
    runStarts[runCount] = end;
    mergeRuns(0, runCount);
  }

  /**
   * Returns the end of the longest ascending prefix of {@code values[start, end)}, which is not
   * empty.
   */
  static int findAscendingEnd(long[] values, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (values[index] < values[index - 1]) {
        return index;
      }
    }
    return end;
  }

  private void mergeRuns(int firstRun, int endRun) {
    if (endRun - firstRun < 2) {
      return;
    }
    int middle = (runStarts[firstRun] + runStarts[endRun]) >>> 1;
    int found = Arrays.binarySearch(runStarts, firstRun + 1, endRun - 1, middle);
    int splitRun = found >= 0 ? found : -found - 1;
    if (splitRun > firstRun + 1
        && middle - runStarts[splitRun - 1] < runStarts[splitRun] - middle) {
      splitRun--;
    }
    mergeRuns(firstRun, splitRun);
    mergeRuns(splitRun, endRun);
    mergeNeighbors(runStarts[firstRun], runStarts[splitRun], runStarts[endRun]);
  }

  private void mergeNeighbors(int start, int middle, int end) {
    int target = SortedSearch.findFirstAbove(keys, start, middle, keys[middle]);
    int leftCount = middle - target;
    if (leftKeys.length < leftCount) {
      leftKeys = new long[Math.max(leftCount, 2 * leftKeys.length)];
      leftRows = new int[leftKeys.length];
    }
    System.arraycopy(keys, target, leftKeys, 0, leftCount);
    System.arraycopy(rows, target, leftRows, 0, leftCount);
    int left = 0;
    for (int right = middle; left < leftCount && right < end; target++) {
      if (keys[right] < leftKeys[left]) {
        keys[target] = keys[right];
        rows[target] = rows[right++];
      } else {
        keys[target] = leftKeys[left];
        rows[target] = leftRows[left++];
      }
    }
    System.arraycopy(leftKeys, left, keys, target, leftCount - left);
    System.arraycopy(leftRows, left, rows, target, leftCount - left);
  }
}
