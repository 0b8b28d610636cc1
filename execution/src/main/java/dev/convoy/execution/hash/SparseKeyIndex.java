package dev.convoy.execution.hash;

import java.util.Arrays;

/**
 * A linear-probing hash table of packed keys, at most half full. A slot is one long: a tag above
 * the group id + 1, or 0 if empty. The tag is a bijection of a <em>short</em> key, which leaves
 * enough bits for the ids; a longer key is also compared with a copy. The home slots of a chunk are
 * loaded by a loop that does nothing else, so that their cache misses overlap
 * (journal/decisions/execution/hash_operators.md).
 */
final class SparseKeyIndex implements PackedKeyIndex {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_ID_BITS = 29;
  private static final int MIN_ID_BITS = 16;
  private static final int MIXING_SHIFT = 17;
  // The low bits of the absent key are all set, so a short key has one bit less than a tag.
  private static final int KEY_AND_ID_BITS = Long.SIZE - 1;

  /** A key of this many bits is short for any number of groups. */
  static final int MAX_SHORT_KEY_BITS = KEY_AND_ID_BITS - MAX_ID_BITS;

  private static final int MIN_ENTRY_COUNT = 128;
  // The home slots of this many rows stay in the cache until the second pass needs them.
  private static final int CHUNK_SIZE = 512;
  // A table for up to this many entries stays emptier, because a collision costs a mispredicted
  // branch.
  private static final int MAX_PADDED_ENTRY_COUNT = 1 << 14;
  private static final int PADDING_FACTOR = 4;
  private static final int UNRESOLVED = -2;

  private final boolean hasLongKeys;
  private final int idBits;
  private final long idMask;
  private long[] longKeys = new long[0];
  private long[] slots = new long[0];
  private int shift;

  /** Leaves ids for {@code groupCount} groups and {@code pendingRowCount} more. */
  SparseKeyIndex(int bitCount, int groupCount, int pendingRowCount) {
    int freeBits = Math.min(MAX_ID_BITS, KEY_AND_ID_BITS - bitCount);
    hasLongKeys = freeBits < MIN_ID_BITS || (long) groupCount + pendingRowCount >= 1L << freeBits;
    idBits = hasLongKeys ? MAX_ID_BITS : freeBits;
    idMask = (1L << idBits) - 1;
    ensureCapacity(groupCount);
  }

  /** Returns whether the index must be replaced before it gets {@code groupCount} groups. */
  boolean lacksIds(long groupCount) {
    return idBits < MAX_ID_BITS && groupCount > idMask;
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
      if ((slot & ~idMask) == tag && (!hasLongKeys || longKeys[getGroupId(slot)] == key)) {
        break;
      }
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private int getGroupId(long slot) {
    return (int) (slot & idMask) - 1;
  }

  /** Returns the tags of {@code keys[start, start + count)}, from index 0. */
  private long[] computeTags(long[] keys, int start, int count, KeyScratch scratch) {
    long[] tags = scratch.getTags(count);
    System.arraycopy(keys, start, tags, 0, count);
    if (hasLongKeys) {
      foldLongKeys(tags, count);
    }
    mixKeys(tags, count, MULTIPLIER << idBits, ~idMask);
    return tags;
  }

  private static void foldLongKeys(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      keys[i] ^= (keys[i] >>> (Long.SIZE - MAX_ID_BITS)) * MULTIPLIER;
    }
  }

  private static void mixKeys(long[] keys, int count, long multiplier, long tagMask) {
    for (int i = 0; i < count; i++) {
      long tag = keys[i] * multiplier;
      keys[i] = (tag ^ ((tag >>> MIXING_SHIFT) & tagMask)) * MULTIPLIER;
    }
  }

  /**
   * Resolves the rows whose home slot is empty or holds their key, and sets the others to
   * UNRESOLVED. Returns their tags.
   */
  private long[] readHomeSlots(
      long[] keys, int start, int count, KeyScratch scratch, int[] groupIds) {
    long[] tags = computeTags(keys, start, count, scratch);
    long[] homeSlots = scratch.getSlots(count);
    HashTables.loadHomeSlots(slots, tags, count, homeSlots);
    compareTags(tags, homeSlots, start, count, groupIds);
    if (hasLongKeys) {
      compareLongKeys(keys, start, count, homeSlots, groupIds);
    }
    return tags;
  }

  private void compareTags(long[] tags, long[] homeSlots, int start, int count, int[] groupIds) {
    int idBits = this.idBits;
    long idMask = this.idMask;
    for (int i = 0; i < count; i++) {
      long entry = homeSlots[i] & idMask;
      long collisionMask = (-((homeSlots[i] ^ tags[i]) >>> idBits) & -entry) >> 63;
      groupIds[start + i] = (int) ((entry | collisionMask) - 1);
    }
  }

  private void compareLongKeys(
      long[] keys, int start, int count, long[] storedKeys, int[] groupIds) {
    long[] longKeys = this.longKeys;
    // A negative id loads one of the last elements, which is then ignored.
    for (int i = 0; i < count; i++) {
      storedKeys[i] = longKeys[groupIds[start + i] & (longKeys.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      long difference = storedKeys[i] ^ keys[start + i];
      if (((difference | -difference) & ~(long) groupIds[start + i]) < 0) {
        groupIds[start + i] = UNRESOLVED;
      }
    }
  }

  /**
   * Writes the offsets from {@code start} of the ids below {@code limit}, and returns their count.
   */
  private static int selectPendingRows(
      int[] groupIds, int start, int count, int limit, int[] offsets) {
    int pendingCount = 0;
    for (int i = 0; i < count; i++) {
      offsets[pendingCount] = i;
      pendingCount += (groupIds[start + i] - limit) >>> 31;
    }
    return pendingCount;
  }

  @Override
  public int insertKeys(
      KeyScratch scratch, int rowCount, int groupCount, int[] groupIds, int[] newRows) {
    long[] keys = scratch.getWords(rowCount);
    int newCount = 0;
    for (int start = 0; start < rowCount; start += CHUNK_SIZE) {
      int count = Math.min(rowCount - start, CHUNK_SIZE);
      long[] tags = readHomeSlots(keys, start, count, scratch, groupIds);
      int[] offsets = scratch.getOffsets(count);
      int pendingCount = selectPendingRows(groupIds, start, count, 0, offsets);
      ensureCapacity(groupCount + newCount + pendingCount);
      for (int i = 0; i < pendingCount; i++) {
        int row = start + offsets[i];
        int groupId = putKey(keys[row], tags[offsets[i]], groupCount + newCount);
        groupIds[row] = groupId;
        if (groupId == groupCount + newCount) {
          newRows[newCount++] = row;
        }
      }
    }
    return newCount;
  }

  /** Returns the group of {@code key}, which becomes {@code newGroupId} if it has none. */
  private int putKey(long key, long tag, int newGroupId) {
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
  public void addDistinctKeys(KeyScratch scratch, int groupCount) {
    long[] keys = scratch.getWords(groupCount);
    for (int start = 0; start < groupCount; start += CHUNK_SIZE) {
      int count = Math.min(groupCount - start, CHUNK_SIZE);
      long[] tags = computeTags(keys, start, count, scratch);
      // Only the loads matter here: they overlap, whereas those of putKey wait for each other.
      HashTables.loadHomeSlots(slots, tags, count, scratch.getSlots(count));
      for (int i = 0; i < count; i++) {
        putKey(keys[start + i], tags[i], start + i);
      }
    }
  }

  @Override
  public void findKeys(KeyScratch scratch, int rowCount, int[] groupIds) {
    long[] keys = scratch.getWords(rowCount);
    for (int start = 0; start < rowCount; start += CHUNK_SIZE) {
      int count = Math.min(rowCount - start, CHUNK_SIZE);
      long[] tags = readHomeSlots(keys, start, count, scratch, groupIds);
      int[] offsets = scratch.getOffsets(count);
      int pendingCount = selectPendingRows(groupIds, start, count, GroupIdTable.NOT_FOUND, offsets);
      for (int i = 0; i < pendingCount; i++) {
        int row = start + offsets[i];
        groupIds[row] = getGroupId(slots[findIndex(keys[row], tags[offsets[i]])]);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return 8L * (slots.length + longKeys.length);
  }
}
