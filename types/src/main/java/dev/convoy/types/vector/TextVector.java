package dev.convoy.types.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * UTF-8 strings. Row {@code i} is {@code bytes[offsets[i], offsets[i + 1])}; offsets are valid for
 * NULL rows too.
 */
public final class TextVector extends FlatVector {
  private static final int SHORT_LENGTH = 2 * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[0];
  private int[] offsets = new int[1];

  public TextVector(SqlType type) {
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
  public void extendLastRow(TextVector source, int row) {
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

  public String getString(int row) {
    return new String(bytes, offsets[row], offsets[row + 1] - offsets[row], UTF_8);
  }

  private void storeBytes(int row, byte[] source, int offset, int length) {
    int end = Math.addExact(offsets[row], length);
    System.arraycopy(source, offset, reserveBytes(end), offsets[row], length);
    offsets[row + 1] = end;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    TextVector text = (TextVector) other;
    return Arrays.compareUnsigned(
        bytes,
        offsets[row],
        offsets[row + 1],
        text.bytes,
        text.offsets[otherRow],
        text.offsets[otherRow + 1]);
  }

  /** Returns whether two non-NULL rows are equal. */
  public boolean equalsRow(int row, TextVector other, int otherRow) {
    int start = offsets[row];
    int otherStart = other.offsets[otherRow];
    int length = offsets[row + 1] - start;
    if (length != other.offsets[otherRow + 1] - otherStart) {
      return false;
    }
    if (length < Long.BYTES
        && start <= bytes.length - Long.BYTES
        && otherStart <= other.bytes.length - Long.BYTES) {
      long difference = (long) LONGS.get(bytes, start) ^ (long) LONGS.get(other.bytes, otherStart);
      return (difference & ((1L << (Byte.SIZE * length)) - 1)) == 0;
    }
    if (length < Long.BYTES || length > SHORT_LENGTH) {
      return Arrays.equals(
          bytes, start, start + length, other.bytes, otherStart, otherStart + length);
    }
    int last = length - Long.BYTES;
    return (long) LONGS.get(bytes, start) == (long) LONGS.get(other.bytes, otherStart)
        && (long) LONGS.get(bytes, start + last)
            == (long) LONGS.get(other.bytes, otherStart + last);
  }

  @Override
  Object box(int row) {
    return getString(row);
  }

  @Override
  void unbox(int row, Object value) {
    byte[] encoded = ((String) value).getBytes(UTF_8);
    storeBytes(row, encoded, 0, encoded.length);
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
    TextVector text = (TextVector) source;
    int first = text.offsets[offset];
    int length = text.offsets[offset + count] - first;
    int base = offsets[start];
    System.arraycopy(text.bytes, first, reserveBytes(Math.addExact(base, length)), base, length);
    for (int i = 1; i <= count; i++) {
      offsets[start + i] = text.offsets[offset + i] - first + base;
    }
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    TextVector text = (TextVector) source;
    int[] sourceOffsets = text.offsets;
    int[] targetOffsets = offsets;
    int end = targetOffsets[start];
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      end = Math.addExact(end, sourceOffsets[row + 1] - sourceOffsets[row]);
      targetOffsets[start + i + 1] = end;
    }
    byte[] output = reserveBytes(end);
    byte[] input = text.bytes;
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
