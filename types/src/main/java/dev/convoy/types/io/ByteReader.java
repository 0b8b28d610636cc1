package dev.convoy.types.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. Reading past the end raises XX001. */
public final class ByteReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public byte[] getBuffer() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Consumes {@code byteCount} bytes and returns their offset in the buffer. */
  public int skip(int byteCount) {
    requireRemaining(byteCount);
    position += byteCount;
    return position - byteCount;
  }

  public byte readByte() {
    return bytes[skip(1)];
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) ByteWriter.INTS.get(bytes, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONGS.get(bytes, skip(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  /** Reads the count of elements that take at least one byte each. */
  public int readLength() {
    int length = readVarInt();
    requireRemaining(length);
    return length;
  }

  public byte[] readByteArray() {
    int length = readVarInt();
    int offset = skip(length);
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public String readString() {
    int length = readVarInt();
    return new String(bytes, skip(length), length, UTF_8);
  }

  private void requireRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > getRemaining()) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "cannot read " + byteCount + " bytes: " + getRemaining() + " remain");
    }
  }
}
