package dev.convoy.server.copy;

import java.util.Arrays;

/** A reusable buffer of whole rows. */
final class Chunk {
  static final int INITIAL_CAPACITY = 480 << 10;
  static final int MAX_SMALL_CAPACITY = 4 << 20;

  byte[] bytes = new byte[INITIAL_CAPACITY + Long.BYTES];
  int start;
  int end;
  boolean isFirst;

  /** Returns the usable size: {@link ByteSearch} reads past the end. */
  int getCapacity() {
    return bytes.length - Long.BYTES;
  }

  boolean isLarge() {
    return getCapacity() > MAX_SMALL_CAPACITY;
  }

  void ensureCapacity(int capacity) {
    if (capacity > getCapacity()) {
      bytes = Arrays.copyOf(bytes, capacity + Long.BYTES);
    }
  }
}
