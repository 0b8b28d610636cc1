package dev.convoy.server.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches byte arrays eight bytes at a time. A search that finds nothing returns {@code end}. */
final class ByteSearch {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private final long first;
  private final long second;
  private final long third;
  private final long fourth;

  /** Creates a search for any of four ASCII bytes. */
  ByteSearch(int first, int second, int third, int fourth) {
    this.first = first * LOW_BITS;
    this.second = second * LOW_BITS;
    this.third = third * LOW_BITS;
    this.fourth = fourth * LOW_BITS;
  }

  /**
   * Returns the first match in {@code [start, end)}. Eight bytes behind {@code end} must be
   * readable.
   */
  int findNext(byte[] bytes, int start, int end) {
    for (int position = start; position < end; position += Long.BYTES) {
      long word = (long) LONGS.get(bytes, position);
      long matches =
          (markZeros(word ^ first)
                  | markZeros(word ^ second)
                  | markZeros(word ^ third)
                  | markZeros(word ^ fourth))
              & HIGH_BITS;
      if (matches != 0) {
        return Math.min(end, position + (Long.numberOfTrailingZeros(matches) >>> 3));
      }
    }
    return end;
  }

  // Exact for the lowest zero byte, which is the only one that is used.
  private static long markZeros(long word) {
    return (word - LOW_BITS) & ~word;
  }
}
