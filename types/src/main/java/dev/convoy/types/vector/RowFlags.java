package dev.convoy.types.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns one byte per row, 0 or 1, into row indexes. The JIT vectorizes a loop that computes such
 * flags by arithmetic, but not one that writes indexes; the two passes together are up to five
 * times faster.
 */
public final class RowFlags {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  // Moves the lowest bit of each byte into the highest byte.
  private static final long GATHER_BITS = 0x0102040810204080L;

  private RowFlags() {}

  /**
   * Writes the ascending indexes of the set flags among the first {@code rowCount} to {@code rows},
   * and returns their count.
   */
  public static int collectRows(byte[] flags, int rowCount, int[] rows) {
    int count = 0;
    int start = 0;
    for (; start + Long.SIZE <= rowCount; start += Long.SIZE) {
      long bits = 0;
      for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
        bits |= (((long) LONGS.get(flags, start + offset) * GATHER_BITS) >>> 56) << offset;
      }
      for (; bits != 0; bits &= bits - 1) {
        rows[count++] = start + Long.numberOfTrailingZeros(bits);
      }
    }
    for (int row = start; row < rowCount; row++) {
      rows[count] = row;
      count += flags[row];
    }
    return count;
  }
}
