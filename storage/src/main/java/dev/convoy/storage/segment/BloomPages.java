package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.VectorHasher;

/** A stored Bloom filter. All bits of a key are in one page, which is one chunk. */
final class BloomPages {
  static final int PAGE_BYTES = 512;
  // 10 bits per key, and 5 of them set: about 1% false positives.
  private static final int KEYS_PER_PAGE = PAGE_BYTES * 8 / 10;
  private static final int PROBE_COUNT = 5;
  private static final int PROBE_BITS = 12;

  private BloomPages() {}

  /** Writes the pages for {@code hashes}, and returns their count. */
  static int write(long[] hashes, int count, ByteWriter output) {
    int pageCount = Math.ceilDiv(count, KEYS_PER_PAGE);
    byte[] pages = new byte[pageCount * PAGE_BYTES];
    for (int i = 0; i < count; i++) {
      int pageOffset = getPage(hashes[i], pageCount) * PAGE_BYTES;
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bit = getBit(hashes[i], probe);
        pages[pageOffset + (bit >>> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    for (int page = 0; page < pageCount; page++) {
      int offset = output.getSize();
      output.writeBytes(pages, page * PAGE_BYTES, PAGE_BYTES);
      Chunk.finish(output, offset);
    }
    return pageCount;
  }

  static Chunk locatePage(ColumnHeader column, long hash) {
    return new Chunk(
        column.bloomOffset()
            + getPage(hash, column.bloomPageCount()) * (PAGE_BYTES + Integer.BYTES),
        PAGE_BYTES);
  }

  static boolean mayContain(byte[] page, long hash) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bit = getBit(hash, probe);
      if ((page[bit >>> 3] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  // Hashes again, because the high bits of a shard key's hash are equal within a shard.
  private static int getPage(long hash, int pageCount) {
    return (int) (((VectorHasher.hashLong(hash) >>> 32) * pageCount) >>> 32);
  }

  private static int getBit(long hash, int probe) {
    return (int) (hash >>> (probe * PROBE_BITS)) & ((1 << PROBE_BITS) - 1);
  }
}
