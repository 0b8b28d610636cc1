package dev.convoy.execution.hash;

import dev.convoy.types.vector.Batch;

/**
 * The fixed key layout of a densely filled {@link GroupIdTable}. A packed key is its own slot
 * number, so no key is stored or looked up, and input that is sorted by its key visits the slots in
 * order.
 */
public final class DirectKeyRange {
  private final KeyPacker packer;
  private final KeyScratch scratch = new KeyScratch();
  private final boolean[] isUsed;

  DirectKeyRange(KeyPacker packer) {
    this.packer = packer;
    this.isUsed = new boolean[1 << packer.getBitCount()];
  }

  public int getSlotCount() {
    return isUsed.length;
  }

  /**
   * Writes the slot of each row, or {@link GroupIdTable#NOT_FOUND} outside the range. Returns
   * whether all rows have a slot.
   */
  public boolean assignSlots(Batch keys, int[] slots) {
    int rowCount = keys.getRowCount();
    boolean isComplete = packer.packKeys(keys, scratch, false);
    long[] packed = scratch.getWords(rowCount);
    boolean[] isUsed = this.isUsed;
    for (int row = 0; row < rowCount; row++) {
      int slot = (int) packed[row];
      slots[row] = slot;
      if (slot >= 0) {
        isUsed[slot] = true;
      }
    }
    return isComplete;
  }

  /**
   * Writes the offsets from {@code firstSlot} of those of {@code slotCount} slots that were
   * assigned, and returns their count.
   */
  public int selectUsedSlots(int firstSlot, int slotCount, int[] offsets) {
    int count = 0;
    for (int offset = 0; offset < slotCount; offset++) {
      offsets[count] = offset;
      count += isUsed[firstSlot + offset] ? 1 : 0;
    }
    return count;
  }

  /** Returns the keys of {@code slots[0, count)}, valid until the next call. */
  public Batch getKeys(int[] slots, int count) {
    long[] packed = scratch.getWords(count);
    for (int i = 0; i < count; i++) {
      packed[i] = slots[i];
    }
    return packer.unpackKeys(packed, count);
  }
}
