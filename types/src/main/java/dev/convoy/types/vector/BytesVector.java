package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Byte strings. Row {@code i} is {@code bytes[offsets[i], offsets[i + 1])}; offsets are valid for
 * NULL rows too.
 */
public abstract sealed class BytesVector extends FlatVector permits TextVector, BinaryVector {
  static final int SHORT_LENGTH = 2 * Long.BYTES;
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  byte[] bytes = new byte[0];
  int[] offsets = new int[1];

  BytesVector(SqlType type) {
    super(type);
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int[] getOffsets() {
    return offsets;
  }

  /** Returns the byte array for the owner to write, grown to at least {@code byteCount}. */
  public byte[] reserveBytes(int byteCount) {
    if (byteCount > bytes.length) {
      ValueMemory.checkAllocation(Math.max(byteCount - bytes.length, bytes.length >> 1));
      bytes =
          Arrays.copyOf(
              bytes, Math.max(byteCount, SHORT_LENGTH + bytes.length + (bytes.length >> 1)));
    }
    return bytes;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    storeBytes(extend(1), source, offset, length);
  }

  /** Appends the bytes of {@code row} of {@code source} to the last row. */
  public void extendLastRow(BytesVector source, int row) {
    int start = offsets[rowCount];
    int length = source.offsets[row + 1] - source.offsets[row];
    System.arraycopy(
        source.bytes,
        source.offsets[row],
        reserveBytes(Math.addExact(start, length)),
        start,
        length);
    offsets[rowCount] = start + length;
  }

  void storeBytes(int row, byte[] source, int offset, int length) {
    int end = Math.addExact(offsets[row], length);
    System.arraycopy(source, offset, reserveBytes(end), offsets[row], length);
    offsets[row + 1] = end;
  }

  @Override
  void storeNull(int row) {
    offsets[row + 1] = offsets[row];
  }

  @Override
  void growValues(int newCapacity) {
    offsets = Arrays.copyOf(offsets, newCapacity + 1);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    BytesVector values = (BytesVector) source;
    int first = values.offsets[offset];
    int length = values.offsets[offset + count] - first;
    int base = offsets[start];
    System.arraycopy(values.bytes, first, reserveBytes(Math.addExact(base, length)), base, length);
    for (int i = 1; i <= count; i++) {
      offsets[start + i] = values.offsets[offset + i] - first + base;
    }
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    BytesVector values = (BytesVector) source;
    int[] sourceOffsets = values.offsets;
    int[] targetOffsets = offsets;
    int end = targetOffsets[start];
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      end = Math.addExact(end, sourceOffsets[row + 1] - sourceOffsets[row]);
      targetOffsets[start + i + 1] = end;
    }
    byte[] output = reserveBytes(end);
    byte[] input = values.bytes;
    for (int i = 0; i < count; i++) {
      int from = sourceOffsets[rows[offset + i]];
      int to = targetOffsets[start + i];
      int length = targetOffsets[start + i + 1] - to;
      // Two word copies beat a call. The next rows overwrite the excess.
      if (length <= SHORT_LENGTH
          && from <= input.length - SHORT_LENGTH
          && to <= output.length - SHORT_LENGTH) {
        LONGS.set(output, to, (long) LONGS.get(input, from));
        LONGS.set(output, to + Long.BYTES, (long) LONGS.get(input, from + Long.BYTES));
      } else {
        System.arraycopy(input, from, output, to, length);
      }
    }
  }

  @Override
  long getValueBytes() {
    return bytes.length + 4L * offsets.length;
  }
}
