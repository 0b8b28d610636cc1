package dev.convoy.execution.hash;

/**
 * Looks up one key for each run of equal packed keys, as the rows of an index have them. Not
 * thread-safe.
 */
final class KeyRuns {
  private static final int SAMPLE_SIZE = 32;

  /** With fewer sampled keys that repeat their predecessor, hashing every key is as fast. */
  private static final int MIN_REPEAT_COUNT = 16;

  private final KeyScratch runScratch = new KeyScratch();
  private int[] runGroupIds = new int[0];
  private int[] rowRuns = new int[0];

  /**
   * Returns whether {@code index} is slow, and {@code keys[0, rowCount)} seem to have long runs.
   */
  static boolean isWorthwhile(PackedKeyIndex index, long[] keys, int rowCount) {
    int stride = rowCount / SAMPLE_SIZE;
    if (index instanceof DenseKeyIndex || stride < 2) {
      return false;
    }
    int repeatCount = 0;
    for (int sample = 0; sample < SAMPLE_SIZE; sample++) {
      repeatCount += keys[sample * stride] == keys[sample * stride + 1] ? 1 : 0;
    }
    return repeatCount >= MIN_REPEAT_COUNT;
  }

  /** As {@link PackedKeyIndex#findKeys}. */
  void findKeys(PackedKeyIndex index, long[] keys, int rowCount, int[] groupIds) {
    int runCount = findRuns(keys, rowCount);
    index.findKeys(runScratch, runCount, runGroupIds);
    copyGroupIds(rowCount, groupIds);
  }

  /** As {@link PackedKeyIndex#insertKeys}. */
  int insertKeys(
      PackedKeyIndex index,
      long[] keys,
      int rowCount,
      int groupCount,
      int[] groupIds,
      int[] newRows) {
    int runCount = findRuns(keys, rowCount);
    int newCount = index.insertKeys(runScratch, runCount, groupCount, runGroupIds, newRows);
    if (newCount > 0) {
      int[] runStarts = groupIds;
      for (int row = rowCount - 1; row >= 0; row--) {
        runStarts[rowRuns[row]] = row;
      }
      for (int i = 0; i < newCount; i++) {
        newRows[i] = runStarts[newRows[i]];
      }
    }
    copyGroupIds(rowCount, groupIds);
    return newCount;
  }

  private int findRuns(long[] keys, int rowCount) {
    if (rowRuns.length < rowCount) {
      runGroupIds = new int[rowCount];
      rowRuns = new int[rowCount];
    }
    long[] runKeys = runScratch.getWords(rowCount);
    int[] rowRuns = this.rowRuns;
    int run = 0;
    long previous = keys[0];
    for (int row = 0; row < rowCount; row++) {
      long difference = keys[row] ^ previous;
      previous = keys[row];
      run += (int) ((difference | -difference) >>> 63);
      runKeys[run] = previous;
      rowRuns[row] = run;
    }
    return run + 1;
  }

  private void copyGroupIds(int rowCount, int[] groupIds) {
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = runGroupIds[rowRuns[row]];
    }
  }
}
