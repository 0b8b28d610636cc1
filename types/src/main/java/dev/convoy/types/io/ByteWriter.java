package dev.convoy.types.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable output buffer. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, whose first {@link #getSize} bytes are valid. */
  public byte[] getBuffer() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /**
   * Adds {@code byteCount} unspecified bytes and returns their offset. Eight more bytes stay
   * writable behind them.
   */
  public int extend(int byteCount) {
    int offset = size;
    size = Math.addExact(size, byteCount);
    if (size + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + Long.BYTES, bytes.length * 2));
    }
    return offset;
  }

  public void writeByte(int value) {
    int offset = extend(1);
    bytes[offset] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    setInt(extend(Integer.BYTES), value);
  }

  /** Overwrites four bytes that were written before. */
  public void setInt(int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  public void writeLong(long value) {
    int offset = extend(Long.BYTES);
    LONGS.set(bytes, offset, value);
  }

  /** Writes a signed value in 1 to 10 bytes; small magnitudes are short. */
  public void writeVarLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    while ((remaining & ~0x7FL) != 0) {
      writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte((int) remaining);
  }

  public void writeBytes(byte[] source, int offset, int length) {
    int target = extend(length);
    System.arraycopy(source, offset, bytes, target, length);
  }

  /** Writes the length and the bytes. */
  public void writeByteArray(byte[] value) {
    writeVarLong(value.length);
    writeBytes(value, 0, value.length);
  }

  public void writeString(String value) {
    writeByteArray(value.getBytes(UTF_8));
  }
}
