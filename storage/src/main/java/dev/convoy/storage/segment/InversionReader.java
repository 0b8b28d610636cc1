package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;

/** Reads the {@link Inversions} of one segment, block after block. Not thread-safe. */
public final class InversionReader {
  private final PageReader pages = new PageReader(SqlType.BIGINT);

  private int entryCount;
  private int nextEntry;
  // Bit 0 selects the rows in which the earlier column is greater, and bit 1 those in which it is
  // equal.
  private int includedFlags;

  public void open(
      Segment segment, Inversions inversions, boolean includesGreater, boolean includesEqual) {
    pages.open(segment, inversions.entries(), inversions.rowCount());
    entryCount = inversions.rowCount();
    nextEntry = 0;
    includedFlags = (includesGreater ? 1 : 0) | (includesEqual ? 2 : 0);
  }

  /**
   * Writes the included rows of a block to {@code rows}, and returns their count. Blocks must
   * ascend.
   */
  public int readRows(int blockStart, int blockRowCount, int[] rows) {
    int count = 0;
    for (; nextEntry < entryCount; nextEntry++) {
      long entry = pages.readValue(nextEntry);
      int row = (int) (entry >>> 1) - blockStart;
      if (row >= blockRowCount) {
        break;
      }
      if (row >= 0) {
        rows[count] = row;
        count += (includedFlags >>> (entry & 1)) & 1;
      }
    }
    return count;
  }
}
