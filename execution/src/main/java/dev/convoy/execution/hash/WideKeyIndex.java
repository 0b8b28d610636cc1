package dev.convoy.execution.hash;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.stream.IntStream;

/**
 * A linear-probing hash table of keys of any types, at most half full. A slot holds 32 bits of the
 * hash and the group id, so growing reads no key, and a miss rarely compares one.
 */
final class WideKeyIndex {
  private static final int MIN_ENTRY_COUNT = 8;
  private static final int CHUNK_SIZE = 256;

  private final BatchBuilder groupKeys;
  private final int[] keyIndexes;
  // The hash in the high half and the group id + 1 in the low half; 0 if empty.
  private long[] slots = new long[0];
  private int shift;

  /** Indexes the distinct rows of {@code groupKeys}, to which it appends the inserted keys. */
  WideKeyIndex(BatchBuilder groupKeys) {
    this.groupKeys = groupKeys;
    Batch keys = groupKeys.toBatch();
    this.keyIndexes = IntStream.range(0, keys.getColumnCount()).toArray();
    ensureCapacity(keys.getRowCount());
    long[] hashes = new long[keys.getRowCount()];
    new VectorHasher().hashRows(keys, keyIndexes, hashes);
    for (int groupId = 0; groupId < hashes.length; groupId++) {
      HashTables.putSlot(createSlot((int) hashes[groupId], groupId), slots);
    }
  }

  private static long createSlot(int hash, int groupId) {
    return ((long) hash << 32) | (groupId + 1);
  }

  private void ensureCapacity(int groupCount) {
    if (slots.length > 0 && 2L * groupCount <= slots.length) {
      return;
    }
    long[] previous = slots;
    slots = new long[HashTables.getSlotCount(Math.max(MIN_ENTRY_COUNT, groupCount))];
    shift = Integer.numberOfLeadingZeros(slots.length - 1);
    HashTables.moveSlots(previous, slots);
  }

  private long[] hashRows(Batch keys, KeyScratch scratch) {
    long[] hashes = scratch.getWords(keys.getRowCount());
    scratch.getHasher().hashRows(keys, keyIndexes, hashes);
    return hashes;
  }

  /** The cache misses of this loop overlap. */
  private void loadHomeSlots(long[] hashes, int start, int end, long[] homeSlots) {
    long[] slots = this.slots;
    int shift = this.shift;
    for (int row = start; row < end; row++) {
      homeSlots[row] = slots[(int) hashes[row] >>> shift];
    }
  }

  /** Writes the group ids, and to {@code newRows} the rows that added a group. */
  void insertKeys(Batch keys, KeyScratch scratch, int[] groupIds, int[] newRows) {
    int rowCount = keys.getRowCount();
    int groupCount = groupKeys.getRowCount();
    long[] hashes = hashRows(keys, scratch);
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (row % CHUNK_SIZE == 0) {
        int end = Math.min(rowCount, row + CHUNK_SIZE);
        ensureCapacity(groupCount + newCount + end - row);
        loadHomeSlots(hashes, row, end, scratch.getSlots(rowCount));
      }
      long[] slots = this.slots;
      int hash = (int) hashes[row];
      for (int index = hash >>> shift; ; index = (index + 1) & (slots.length - 1)) {
        long slot = slots[index];
        if (slot == 0) {
          groupIds[row] = groupCount + newCount;
          slots[index] = createSlot(hash, groupCount + newCount);
          newRows[newCount++] = row;
          break;
        }
        int groupId = (int) slot - 1;
        // The keys of this batch's new groups are stored after the loop, in one copy.
        if ((int) (slot >>> 32) == hash
            && (groupId < groupCount
                ? matchesGroup(keys, row, groupId)
                : matchesRow(keys, row, newRows[groupId - groupCount]))) {
          groupIds[row] = groupId;
          break;
        }
      }
    }
    if (newCount == rowCount) {
      groupKeys.appendAll(keys);
    } else {
      groupKeys.appendSelected(keys, newRows, 0, newCount);
    }
  }

  void findKeys(Batch keys, KeyScratch scratch, int[] groupIds) {
    int rowCount = keys.getRowCount();
    long[] hashes = hashRows(keys, scratch);
    long[] homeSlots = scratch.getSlots(rowCount);
    loadHomeSlots(hashes, 0, rowCount, homeSlots);
    long[] slots = this.slots;
    for (int row = 0; row < rowCount; row++) {
      int hash = (int) hashes[row];
      int index = hash >>> shift;
      long slot = homeSlots[row];
      while (slot != 0
          && ((int) (slot >>> 32) != hash || !matchesGroup(keys, row, (int) slot - 1))) {
        index = (index + 1) & (slots.length - 1);
        slot = slots[index];
      }
      groupIds[row] = (int) slot - 1;
    }
  }

  private boolean matchesGroup(Batch keys, int row, int groupId) {
    for (int key = 0; key < keyIndexes.length; key++) {
      if (!areEqual(keys.getVector(key), row, groupKeys.getVector(key), groupId)) {
        return false;
      }
    }
    return true;
  }

  private boolean matchesRow(Batch keys, int row, int otherRow) {
    for (int key = 0; key < keyIndexes.length; key++) {
      Vector vector = keys.getVector(key);
      if (!areEqual(vector, row, getStorage(vector), getStorageRow(vector, otherRow))) {
        return false;
      }
    }
    return true;
  }

  private static boolean areEqual(Vector vector, int row, FlatVector other, int otherRow) {
    FlatVector storage = getStorage(vector);
    int storageRow = getStorageRow(vector, row);
    if (storage.isNull(storageRow) || other.isNull(otherRow)) {
      return storage.isNull(storageRow) && other.isNull(otherRow);
    }
    if (storage instanceof LongVector longs) {
      return longs.getValues()[storageRow] == ((LongVector) other).getValues()[otherRow];
    }
    if (storage instanceof TextVector text) {
      return text.equalsRow(storageRow, (TextVector) other, otherRow);
    }
    return storage.compareRows(storageRow, other, otherRow) == 0;
  }

  private static FlatVector getStorage(Vector vector) {
    return switch (vector) {
      case FlatVector flat -> flat;
      case DictionaryVector encoded -> encoded.getDictionary();
      case ConstantVector constant -> constant.getSingleRow();
    };
  }

  private static int getStorageRow(Vector vector, int row) {
    return switch (vector) {
      case FlatVector _ -> row;
      case DictionaryVector encoded -> encoded.getIndexes()[row];
      case ConstantVector _ -> 0;
    };
  }

  long getRetainedBytes() {
    return 8L * slots.length;
  }
}
