package dev.convoy.types;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The boxed value of a bytea. Nobody modifies its array. */
public final class ByteString implements Comparable<ByteString> {
  private final byte[] bytes;

  public ByteString(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int compareTo(ByteString other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteString value && Arrays.equals(bytes, value.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns PostgreSQL's hex output format. */
  @Override
  public String toString() {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }
}
