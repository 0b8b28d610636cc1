package dev.convoy.execution.hash;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** Size limits of the hash tables. */
public final class HashTables {
  /**
   * Operators spill before a table exceeds this size, which keeps every array within int indexes.
   */
  public static final long MAX_TABLE_BYTES = 1L << 30;

  private static final int MAX_ENTRY_COUNT = 1 << 28;

  private HashTables() {}

  /** Returns the smallest power of two that is at least twice the positive {@code entryCount}. */
  static int getSlotCount(int entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a hash table needs " + entryCount + " entries; the limit is " + MAX_ENTRY_COUNT);
    }
    return Integer.highestOneBit(2 * entryCount - 1) << 1;
  }

  /**
   * Inserts the non-zero slots of {@code source} into the empty, larger {@code target}, and
   * destroys {@code source}. A slot's home index is its leading bits, so both arrays are visited in
   * order.
   */
  static void moveSlots(long[] source, long[] target) {
    int count = 0;
    for (int index = 0; index < source.length; index++) {
      long slot = source[index];
      source[count] = slot;
      count += (int) ((slot | -slot) >>> 63);
    }
    for (int i = 0; i < count; i++) {
      putSlot(source[i], target);
    }
  }

  /**
   * Loads the slot at the leading bits of each tag. Any further work in this loop would wait for
   * the load, and leave the processor room for fewer cache misses at once.
   */
  static void loadHomeSlots(long[] slots, long[] tags, int count, long[] homeSlots) {
    int shift = Long.numberOfLeadingZeros(slots.length - 1);
    for (int i = 0; i < count; i++) {
      homeSlots[i] = slots[(int) (tags[i] >>> shift)];
    }
  }

  /** Stores {@code slot} at the first free index from its home index. */
  static void putSlot(long slot, long[] slots) {
    int index = (int) (slot >>> Long.numberOfLeadingZeros(slots.length - 1));
    while (slots[index] != 0) {
      index = (index + 1) & (slots.length - 1);
    }
    slots[index] = slot;
  }
}
