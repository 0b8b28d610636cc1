package dev.convoy.execution.hash;

/** An array with one element per possible packed key. */
final class DenseKeyIndex implements PackedKeyIndex {
  private static final int MAX_CACHED_ENTRY_COUNT = 1 << 18;

  // Element key + 1 holds the group id + 1, so element 0 stands for the absent key and 0 for no
  // group.
  private final int[] entries;

  DenseKeyIndex(int bitCount) {
    entries = new int[(1 << bitCount) + 1];
  }

  @Override
  public int insertKeys(
      KeyScratch scratch, int rowCount, int groupCount, int[] groupIds, int[] newRows) {
    long[] keys = scratch.getWords(rowCount);
    int[] entries = this.entries;
    if (entries.length > MAX_CACHED_ENTRY_COUNT) {
      // Only the loads matter: their cache misses overlap, because no branch depends on them.
      findKeys(scratch, rowCount, groupIds);
    }
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int index = (int) keys[row] + 1;
      int entry = entries[index];
      if (entry == 0) {
        newRows[newCount++] = row;
        entry = groupCount + newCount;
        entries[index] = entry;
      }
      groupIds[row] = entry - 1;
    }
    return newCount;
  }

  @Override
  public void addDistinctKeys(KeyScratch scratch, int groupCount) {
    long[] keys = scratch.getWords(groupCount);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      entries[(int) keys[groupId] + 1] = groupId + 1;
    }
  }

  @Override
  public void findKeys(KeyScratch scratch, int rowCount, int[] groupIds) {
    long[] keys = scratch.getWords(rowCount);
    int[] entries = this.entries;
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = entries[(int) keys[row] + 1] - 1;
    }
  }

  @Override
  public long getRetainedBytes() {
    return 4L * entries.length;
  }
}
