package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The NULL rows at the start of a block's chunk: 16-bit row indexes if they are few, else a bitmap.
 * Indexes decode faster, because their loop has no branch to mispredict.
 */
final class NullRows {
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  private NullRows() {}

  private static boolean isList(int nullCount, int rowCount) {
    return nullCount * Short.SIZE <= rowCount;
  }

  static int getByteCount(int nullCount, int rowCount) {
    return isList(nullCount, rowCount)
        ? nullCount * Short.BYTES
        : Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES;
  }

  /** Writes the ascending {@code nullRows[0, nullCount)} of a block with {@code rowCount} rows. */
  static void write(int[] nullRows, int nullCount, int rowCount, ByteWriter output) {
    int offset = output.extend(getByteCount(nullCount, rowCount));
    byte[] bytes = output.getBuffer();
    Arrays.fill(bytes, offset, output.getSize(), (byte) 0);
    for (int i = 0; i < nullCount; i++) {
      if (isList(nullCount, rowCount)) {
        SHORTS.set(bytes, offset + i * Short.BYTES, (short) nullRows[i]);
      } else {
        bytes[offset + (nullRows[i] >>> 3)] |= (byte) (1 << (nullRows[i] & 7));
      }
    }
  }

  /** Sets the flags of the NULL rows in {@code nulls}, and leaves the others. */
  static void read(byte[] chunk, int nullCount, int rowCount, boolean[] nulls) {
    if (isList(nullCount, rowCount)) {
      for (int i = 0; i < nullCount; i++) {
        nulls[(short) SHORTS.get(chunk, i * Short.BYTES)] = true;
      }
      return;
    }
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      for (long word = (long) PackedLongs.LONGS.get(chunk, start >>> 3);
          word != 0;
          word &= word - 1) {
        nulls[start + Long.numberOfTrailingZeros(word)] = true;
      }
    }
  }

  /** Writes the ascending NULL rows to {@code rows[0, nullCount)}. */
  static void readIndexes(byte[] chunk, int nullCount, int rowCount, int[] rows) {
    if (isList(nullCount, rowCount)) {
      for (int i = 0; i < nullCount; i++) {
        rows[i] = (short) SHORTS.get(chunk, i * Short.BYTES);
      }
      return;
    }
    for (int row = 0, count = 0; count < nullCount; row++) {
      rows[count] = row;
      count += (chunk[row >>> 3] >>> (row & 7)) & 1;
    }
  }

  /**
   * Sets {@code nulls[i]} to whether {@code rows[i]} is NULL, for {@code count} indexes from {@code
   * offset}. {@code scratch} has a flag per row, which is false before and after.
   */
  static void readSelected(
      byte[] chunk,
      int nullCount,
      int rowCount,
      int[] rows,
      int offset,
      int count,
      boolean[] nulls,
      boolean[] scratch) {
    if (!isList(nullCount, rowCount)) {
      for (int i = offset; i < offset + count; i++) {
        nulls[i] = ((chunk[rows[i] >>> 3] >>> (rows[i] & 7)) & 1) != 0;
      }
      return;
    }
    for (int i = 0; i < nullCount; i++) {
      scratch[(short) SHORTS.get(chunk, i * Short.BYTES)] = true;
    }
    for (int i = offset; i < offset + count; i++) {
      nulls[i] = scratch[rows[i]];
    }
    Arrays.fill(scratch, 0, rowCount, false);
  }
}
