package dev.convoy.execution.hash;

import java.util.Arrays;

/**
 * An array with one chain of groups for every 16 consecutive packed keys. Ascending keys visit it
 * in order, where each would miss the cache in a hash table. No chain is longer than 16.
 */
final class ClusteredKeyIndex implements PackedKeyIndex {
  private static final int CHAIN_BITS = 4;
  private static final int OFFSET_MASK = (1 << CHAIN_BITS) - 1;

  // A hash table of fewer groups stays in the cache, and a narrower range soon becomes dense.
  private static final int MIN_GROUP_COUNT = 1 << 14;
  private static final int MIN_BIT_COUNT = 21;

  // A link has 28 bits for a group id + 1.
  private static final int MAX_BIT_COUNT = 27;
  private static final int MAX_CHAINS_PER_GROUP = 32;
  private static final int MIN_ASCENDING_KEY_COUNT = 32;

  // The first group id + 1 of each chain, or 0. Element 0 stands for the absent key.
  private final int[] heads;

  // For each group, the next group id + 1 above the low bits of its own key.
  private int[] links = new int[0];

  ClusteredKeyIndex(int bitCount) {
    heads = new int[(1 << (bitCount - CHAIN_BITS)) + 1];
  }

  static boolean isApplicable(int bitCount, int groupCount) {
    return groupCount >= MIN_GROUP_COUNT
        && bitCount >= MIN_BIT_COUNT
        && bitCount <= MAX_BIT_COUNT
        && 1L << (bitCount - CHAIN_BITS) <= (long) MAX_CHAINS_PER_GROUP * groupCount;
  }

  /** Returns whether {@code keys[0, rowCount)} ascend, and are too many to do so by chance. */
  static boolean isAscending(long[] keys, int rowCount) {
    for (int row = 1; row < rowCount; row++) {
      if (keys[row] < keys[row - 1]) {
        return false;
      }
    }
    return rowCount >= MIN_ASCENDING_KEY_COUNT;
  }

  private int findGroup(int key) {
    int entry = heads[(key >> CHAIN_BITS) + 1];
    while (entry != 0 && ((links[entry - 1] ^ key) & OFFSET_MASK) != 0) {
      entry = links[entry - 1] >>> CHAIN_BITS;
    }
    return entry - 1;
  }

  private void addGroup(int key, int groupId) {
    int chain = (key >> CHAIN_BITS) + 1;
    links[groupId] = (heads[chain] << CHAIN_BITS) | (key & OFFSET_MASK);
    heads[chain] = groupId + 1;
  }

  private void ensureCapacity(int groupCount) {
    if (groupCount > links.length) {
      links = Arrays.copyOf(links, 2 * groupCount);
    }
  }

  @Override
  public int insertKeys(
      KeyScratch scratch, int rowCount, int groupCount, int[] groupIds, int[] newRows) {
    long[] keys = scratch.getWords(rowCount);
    ensureCapacity(groupCount + rowCount);
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int groupId = findGroup((int) keys[row]);
      if (groupId == GroupIdTable.NOT_FOUND) {
        groupId = groupCount + newCount;
        newRows[newCount++] = row;
        addGroup((int) keys[row], groupId);
      }
      groupIds[row] = groupId;
    }
    return newCount;
  }

  @Override
  public void addDistinctKeys(KeyScratch scratch, int groupCount) {
    long[] keys = scratch.getWords(groupCount);
    ensureCapacity(groupCount);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      addGroup((int) keys[groupId], groupId);
    }
  }

  @Override
  public void findKeys(KeyScratch scratch, int rowCount, int[] groupIds) {
    long[] keys = scratch.getWords(rowCount);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = findGroup((int) keys[row]);
    }
  }

  @Override
  public long getRetainedBytes() {
    return 4L * heads.length + 4L * links.length;
  }
}
