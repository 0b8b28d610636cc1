package dev.convoy.types.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlType;
import java.util.Arrays;

/** UTF-8 strings. */
public final class TextVector extends BytesVector {
  public TextVector(SqlType type) {
    super(type);
  }

  public String getString(int row) {
    return new String(bytes, offsets[row], offsets[row + 1] - offsets[row], UTF_8);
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
}
