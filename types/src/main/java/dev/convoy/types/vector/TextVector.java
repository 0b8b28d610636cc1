package dev.convoy.types.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlType;
import java.util.Arrays;

/**
 * UTF-8 strings. Row {@code i} is {@code bytes[offsets[i], offsets[i + 1])}; offsets are valid for
 * NULL rows too.
 */
public final class TextVector extends FlatVector {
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
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, bytes.length + (bytes.length >> 1)));
    }
    return bytes;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    storeBytes(extend(1), source, offset, length);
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
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      storeBytes(
          start + i, text.bytes, text.offsets[row], text.offsets[row + 1] - text.offsets[row]);
    }
  }

  @Override
  long getValueBytes() {
    return bytes.length + 4L * offsets.length;
  }
}
