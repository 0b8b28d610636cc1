package dev.convoy.execution.hash;

import dev.convoy.types.vector.Batch;

/**
 * A linear-probing hash table of packed keys, at most half full. A first pass reads each row's home
 * slot without branching, so that the cache misses of a batch overlap.
 */
final class SparseKeyIndex implements PackedKeyIndex {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MIN_SLOT_COUNT = 256;
  private static final int UNRESOLVED = -2;

  // Slot s holds its key at 2 * s and its group id + 1 at 2 * s + 1, which is 0 if the slot is empty.
  private long[] slots = new long[0];
  private int shift;

  SparseKeyIndex(int groupCount) {
    ensureCapacity(groupCount);
  }

  private static int getHomeIndex(long key, int shift) {
    long mixed = key * MULTIPLIER;
    return (int) (((mixed ^ (mixed >>> 32)) * MULTIPLIER) >>> shift) << 1;
  }

  private void ensureCapacity(int groupCount) {
    if (slots.length > 0 && 4L * groupCount <= slots.length) {
      return;
    }
    int slotCount = HashTables.getSlotCount(Math.max(MIN_SLOT_COUNT / 2, groupCount));
    long[] previous = slots;
    slots = new long[2 * slotCount];
    shift = Long.numberOfLeadingZeros(slotCount - 1);
    for (int index = 0; index < previous.length; index += 2) {
      if (previous[index + 1] != 0) {
        putKey(previous[index], previous[index + 1]);
      }
    }
  }

  private void putKey(long key, long entry) {
    int index = findIndex(key);
    slots[index] = key;
    slots[index + 1] = entry;
  }

  /** Returns the index of the slot that holds {@code key}, or of the empty slot where it belongs. */
  private int findIndex(long key) {
    long[] slots = this.slots;
    int index = getHomeIndex(key, shift);
    while (slots[index + 1] != 0 && slots[index] != key) {
      index = (index + 2) & (slots.length - 1);
    }
    return index;
  }

  /** Resolves the rows whose home slot is empty or holds their key, and sets the others to UNRESOLVED. */
  private void readHomeSlots(long[] keys, int rowCount, int[] groupIds) {
    long[] slots = this.slots;
    int shift = this.shift;
    for (int row = 0; row < rowCount; row++) {
      long key = keys[row];
      int index = getHomeIndex(key, shift);
      long difference = slots[index] ^ key;
      int entry = (int) slots[index + 1];
      int collisionMask = (int) ((difference | -difference) >> 63) & (-entry >> 31);
      groupIds[row] = (entry | collisionMask) - 1;
    }
  }

  @Override
  public int insertKeys(long[] keys, int rowCount, int groupCount, int[] groupIds, int[] newRows) {
    ensureCapacity(groupCount + Math.min(rowCount, Batch.MAX_ROW_COUNT));
    readHomeSlots(keys, rowCount, groupIds);
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      newRows[pendingCount] = row;
      pendingCount += groupIds[row] >>> 31;
    }
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      if (i % Batch.MAX_ROW_COUNT == 0) {
        ensureCapacity(groupCount + newCount + Math.min(pendingCount - i, Batch.MAX_ROW_COUNT));
      }
      int row = newRows[i];
      int index = findIndex(keys[row]);
      if (slots[index + 1] == 0) {
        newRows[newCount++] = row;
        slots[index] = keys[row];
        slots[index + 1] = (long) groupCount + newCount;
      }
      groupIds[row] = (int) slots[index + 1] - 1;
    }
    return newCount;
  }

  @Override
  public void addDistinctKeys(long[] keys, int groupCount) {
    for (int groupId = 0; groupId < groupCount; groupId++) {
      putKey(keys[groupId], groupId + 1L);
    }
  }

  @Override
  public void findKeys(long[] keys, int rowCount, int[] groupIds) {
    readHomeSlots(keys, rowCount, groupIds);
    for (int row = 0; row < rowCount; row++) {
      if (groupIds[row] == UNRESOLVED) {
        groupIds[row] = (int) slots[findIndex(keys[row]) + 1] - 1;
      }
    }
  }

  DenseKeyIndex convertToDense(int bitCount) {
    DenseKeyIndex dense = new DenseKeyIndex(bitCount);
    for (int index = 0; index < slots.length; index += 2) {
      if (slots[index + 1] != 0) {
        dense.putKey(slots[index], (int) slots[index + 1] - 1);
      }
    }
    return dense;
  }

  @Override
  public long getRetainedBytes() {
    return 8L * slots.length;
  }
}
