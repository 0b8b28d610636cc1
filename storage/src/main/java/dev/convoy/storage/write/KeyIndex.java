package dev.convoy.storage.write;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A hash index over the rows of a batch of key columns, which have no NULL. Not thread-safe. */
final class KeyIndex {
  static final int NOT_FOUND = -1;

  private final FlatVector[] keys;
  private final int[] keyIndexes;
  private final VectorHasher hasher = new VectorHasher();
  private final long[] hashes;
  // A row plus one, or 0 for an empty slot.
  private final int[] slots;
  private int duplicateRow = NOT_FOUND;

  KeyIndex(Batch batch) {
    keyIndexes = IntStream.range(0, batch.getColumnCount()).toArray();
    keys = flattenKeys(batch);
    hashes = new long[batch.getRowCount()];
    hasher.hashRows(batch, keyIndexes, hashes);
    slots = new int[4 * Integer.highestOneBit(batch.getRowCount())];
    for (int row = 0; row < hashes.length; row++) {
      int slot = findSlot(keys, row, hashes[row]);
      if (slots[slot] == 0) {
        slots[slot] = row + 1;
      } else if (duplicateRow == NOT_FOUND) {
        duplicateRow = row;
      }
    }
  }

  /** Returns the first indexed row that repeats an earlier key, or {@link #NOT_FOUND}. */
  int getDuplicateRow() {
    return duplicateRow;
  }

  /**
   * Returns the first row of {@code batch}, which starts with the key columns, whose key is
   * indexed, or {@link #NOT_FOUND}.
   */
  int findFirstMatch(Batch batch) {
    long[] probeHashes = new long[batch.getRowCount()];
    hasher.hashRows(batch, keyIndexes, probeHashes);
    FlatVector[] probeKeys = flattenKeys(batch);
    for (int row = 0; row < probeHashes.length; row++) {
      if (slots[findSlot(probeKeys, row, probeHashes[row])] != 0) {
        return row;
      }
    }
    return NOT_FOUND;
  }

  private FlatVector[] flattenKeys(Batch batch) {
    return Arrays.stream(keyIndexes)
        .mapToObj(i -> batch.getVector(i).flatten())
        .toArray(FlatVector[]::new);
  }

  private int findSlot(FlatVector[] probeKeys, int row, long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0
        && !(hashes[slots[slot] - 1] == hash && areKeysEqual(slots[slot] - 1, probeKeys, row))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean areKeysEqual(int row, FlatVector[] probeKeys, int probeRow) {
    for (int i = 0; i < keys.length; i++) {
      if (keys[i].compareRows(row, probeKeys[i], probeRow) != 0) {
        return false;
      }
    }
    return true;
  }
}
