package dev.convoy.execution.hash;

import java.util.Arrays;

/**
 * A linear-probing hash table of packed keys, at most half full. A slot is one long: a 35-bit tag
 * above the group id + 1, or 0 if empty. The tag is a bijection of a short key; a longer key is
 * also compared with a copy. A first pass reads each row's home slot without branching, so that the
 * cache misses of a batch overlap.
 */
final class SparseKeyIndex implements PackedKeyIndex {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ID_BITS = 29;
  private static final int TAG_BITS = Long.SIZE - ID_BITS;
  // The low bits of the absent key are all set, so a short key has one bit less than a tag.
  static final int MAX_SHORT_KEY_BITS = TAG_BITS - 1;
  private static final long ID_MASK = (1L << ID_BITS) - 1;
  private static final int MIN_ENTRY_COUNT = 128;

  // The home slots of this many rows stay in the cache until the second pass needs them.
  private static final int CHUNK_SIZE = 512;

  // A table for up to this many entries stays emptier, because a collision costs a mispredicted
  // branch.
  private static final int MAX_PADDED_ENTRY_COUNT = 1 << 14;
  private static final int PADDING_FACTOR = 4;

  private static final int UNRESOLVED = -2;

  private final boolean hasLongKeys;
  private long[] longKeys = new long[0];
  private long[] slots = new long[0];
  private int shift;

  SparseKeyIndex(int bitCount, int groupCount) {
    hasLongKeys = bitCount > MAX_SHORT_KEY_BITS;
    ensureCapacity(groupCount);
  }

  private static long computeTag(long key, boolean isLong) {
    long tag = (isLong ? key ^ ((key >>> TAG_BITS) * MULTIPLIER) : key) * (MULTIPLIER << ID_BITS);
    return (tag ^ ((tag >>> (TAG_BITS / 2)) & ~ID_MASK)) * MULTIPLIER;
  }

  private void ensureCapacity(int groupCount) {
    int entryCount =
        Math.max(
            groupCount,
            Math.clamp(
                (long) PADDING_FACTOR * groupCount, MIN_ENTRY_COUNT, MAX_PADDED_ENTRY_COUNT));
    if (2L * entryCount <= slots.length) {
      return;
    }
    long[] previous = slots;
    slots = new long[HashTables.getSlotCount(entryCount)];
    shift = Long.numberOfLeadingZeros(slots.length - 1);
    longKeys = hasLongKeys ? Arrays.copyOf(longKeys, slots.length / 2) : longKeys;
    HashTables.moveSlots(previous, slots);
  }

  /**
   * Returns the index of the slot that holds {@code key}, or of the empty slot where it belongs.
   */
  private int findIndex(long key, long tag) {
    long[] slots = this.slots;
    int index = (int) (tag >>> shift);
    for (long slot = slots[index]; slot != 0; slot = slots[index]) {
      if ((slot & ~ID_MASK) == tag && (!hasLongKeys || longKeys[getGroupId(slot)] == key)) {
        break;
      }
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private static int getGroupId(long slot) {
    return (int) (slot & ID_MASK) - 1;
  }

  /**
   * Resolves the rows whose home slot is empty or holds their key, and sets the others to
   * UNRESOLVED.
   */
  private void readHomeSlots(long[] keys, int start, int end, int[] groupIds) {
    long[] slots = this.slots;
    int shift = this.shift;
    boolean isLong = hasLongKeys;
    for (int row = start; row < end; row++) {
      long tag = computeTag(keys[row], isLong);
      long slot = slots[(int) (tag >>> shift)];
      int entry = (int) (slot & ID_MASK);
      int collisionMask = (int) (-((slot ^ tag) >>> ID_BITS) >> 63) & (-entry >> 31);
      groupIds[row] = (entry | collisionMask) - 1;
    }
    for (int row = start; isLong && row < end; row++) {
      if (groupIds[row] >= 0 && longKeys[groupIds[row]] != keys[row]) {
        groupIds[row] = UNRESOLVED;
      }
    }
  }

  @Override
  public int insertKeys(long[] keys, int rowCount, int groupCount, int[] groupIds, int[] newRows) {
    int newCount = 0;
    for (int start = 0; start < rowCount; start += CHUNK_SIZE) {
      int end = Math.min(rowCount, start + CHUNK_SIZE);
      readHomeSlots(keys, start, end, groupIds);
      int pendingEnd = newCount;
      for (int row = start; row < end; row++) {
        newRows[pendingEnd] = row;
        pendingEnd += groupIds[row] >>> 31;
      }
      ensureCapacity(groupCount + pendingEnd);
      for (int i = newCount; i < pendingEnd; i++) {
        int row = newRows[i];
        int groupId = putKey(keys[row], groupCount + newCount);
        groupIds[row] = groupId;
        if (groupId == groupCount + newCount) {
          newRows[newCount++] = row;
        }
      }
    }
    return newCount;
  }

  /** Returns the group of {@code key}, which becomes {@code newGroupId} if it has none. */
  private int putKey(long key, int newGroupId) {
    long tag = computeTag(key, hasLongKeys);
    int index = findIndex(key, tag);
    if (slots[index] == 0) {
      slots[index] = tag | (newGroupId + 1);
      if (hasLongKeys) {
        longKeys[newGroupId] = key;
      }
    }
    return getGroupId(slots[index]);
  }

  @Override
  public void addDistinctKeys(long[] keys, int groupCount) {
    // Only the loads matter here: they overlap, whereas those of putKey wait for each other.
    int[] homeIds = new int[groupCount];
    for (int groupId = 0; groupId < groupCount; groupId++) {
      if (groupId % CHUNK_SIZE == 0) {
        readHomeSlots(keys, groupId, Math.min(groupCount, groupId + CHUNK_SIZE), homeIds);
      }
      putKey(keys[groupId], groupId);
    }
  }

  @Override
  public void findKeys(long[] keys, int rowCount, int[] groupIds) {
    for (int start = 0; start < rowCount; start += CHUNK_SIZE) {
      int end = Math.min(rowCount, start + CHUNK_SIZE);
      readHomeSlots(keys, start, end, groupIds);
      for (int row = start; row < end; row++) {
        if (groupIds[row] == UNRESOLVED) {
          groupIds[row] =
              getGroupId(slots[findIndex(keys[row], computeTag(keys[row], hasLongKeys))]);
        }
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return 8L * (slots.length + longKeys.length);
  }
}
