package dev.convoy.types.vector;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A hash index over the rows of a batch of key columns, which have no NULL. Not thread-safe. */
public final class KeyIndex {
  public static final int NOT_FOUND = -1;

  private final FlatVector[] keys;
  private final int[] keyIndexes;
  private final VectorHasher hasher = new VectorHasher();
  private final long[] hashes;
  // A row plus one, or 0 for an empty slot.
  private final int[] slots;
  private int duplicateRow = NOT_FOUND;

  public KeyIndex(Batch batch) {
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
  public int getDuplicateRow() {
    return duplicateRow;
  }

  /**
   * Returns the first row of {@code batch}, which starts with the key columns, whose key is
   * indexed, or {@link #NOT_FOUND}.
   */
  public int findFirstMatch(Batch batch) {
    int[] matches = findMatches(batch);
    return IntStream.range(0, matches.length)
        .filter(row -> matches[row] != NOT_FOUND)
        .findFirst()
        .orElse(NOT_FOUND);
  }

  /**
   * Returns, for each row of {@code batch}, the first indexed row with its key, or {@link
   * #NOT_FOUND}.
   */
  public int[] findMatches(Batch batch) {
    long[] probeHashes = new long[batch.getRowCount()];
    hasher.hashRows(batch, keyIndexes, probeHashes);
    FlatVector[] probeKeys = flattenKeys(batch);
    int[] matches = new int[probeHashes.length];
    for (int row = 0; row < matches.length; row++) {
      matches[row] = slots[findSlot(probeKeys, row, probeHashes[row])] - 1;
    }
    return matches;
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
