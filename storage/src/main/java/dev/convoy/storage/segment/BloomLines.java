package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteWriter;

/**
 * The Bloom filter of a {@link PositionIndex}. A key's bits and their checksum share a cache line.
 */
final class BloomLines {
  static final int LINE_BYTES = 64;
  static final int DATA_BYTES = LINE_BYTES - Integer.BYTES;
  // 12 bits per key, and 6 of them set: under 1% false positives.
  private static final int KEYS_PER_LINE = 40;
  private static final int PROBE_COUNT = 6;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private BloomLines() {}

  /** Writes the aligned lines for {@code hashes}, and returns their count. */
  static int write(long[] hashes, ByteWriter output) {
    int lineCount = Math.ceilDiv(hashes.length, KEYS_PER_LINE);
    byte[] lines = new byte[lineCount * DATA_BYTES];
    for (long hash : hashes) {
      int offset = getLine(hash, lineCount) * DATA_BYTES;
      long state = hash;
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        state *= MULTIPLIER;
        int bit = getBit(state);
        lines[offset + (bit >>> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    while (output.getSize() % LINE_BYTES != 0) {
      output.writeByte(0);
    }
    for (int line = 0; line < lineCount; line++) {
      output.writeBytes(lines, line * DATA_BYTES, DATA_BYTES);
      Chunk.finish(output, output.getSize() - DATA_BYTES);
    }
    return lineCount;
  }

  static int getLine(long hash, int lineCount) {
    return (int) (((hash >>> 32) * lineCount) >>> 32);
  }

  static boolean mayContain(byte[] lines, int offset, long hash) {
    int isSet = 1;
    long state = hash;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      state *= MULTIPLIER;
      int bit = getBit(state);
      isSet &= lines[offset + (bit >>> 3)] >> (bit & 7);
    }
    return isSet != 0;
  }

  private static int getBit(long state) {
    return getLine(state, DATA_BYTES * Byte.SIZE);
  }
}
