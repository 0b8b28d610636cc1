package dev.convoy.execution.hash;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** Size limits of the hash tables. */
public final class HashTables {
  /** Operators spill before a table exceeds this size, which keeps every array within int indexes. */
  public static final long MAX_TABLE_BYTES = 1L << 30;

  private static final int MAX_ENTRY_COUNT = 1 << 28;

  private HashTables() {}

  /** Returns the smallest power of two that is at least twice the positive {@code entryCount}. */
  static int getSlotCount(int entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a hash table needs " + entryCount + " entries; the limit is " + MAX_ENTRY_COUNT);
    }
    return Integer.highestOneBit(2 * entryCount - 1) << 1;
  }
}
