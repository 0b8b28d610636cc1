package dev.convoy.execution.join;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;

/** A Bloom filter that sets 4 bits in one word per key, with at least 16 bits per key. */
final class BloomFilter {
  private final long[] words;

  BloomFilter(FlatVector keys) {
    words = new long[Integer.highestOneBit(Math.max(2, keys.getRowCount() / 2))];
    for (int row = 0; row < keys.getRowCount(); row++) {
      if (!keys.isNull(row)) {
        long hash = VectorHasher.hashRow(keys, row);
        words[(int) hash & (words.length - 1)] |= getMask(hash);
      }
    }
  }

  // The highest bits of the hash select the shard, so they are nearly equal on one worker.
  private static long getMask(long hash) {
    return (1L << (hash >>> 24))
        | (1L << (hash >>> 30))
        | (1L << (hash >>> 36))
        | (1L << (hash >>> 42));
  }

  /** Returns 1 if a key with {@code hash} may be present, else 0. */
  private int testHash(long hash) {
    long missingBits = getMask(hash) & ~words[(int) hash & (words.length - 1)];
    return (int) (~(missingBits | -missingBits) >>> 63);
  }

  /** Keeps those of {@code rows[0, count)} whose key may be present, and returns their count. */
  int retainRows(Vector keys, int[] rows, int count) {
    int newCount = 0;
    if (keys instanceof LongVector longs) {
      long[] values = longs.getValues();
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        rows[newCount] = row;
        newCount += testHash(VectorHasher.hashLong(values[row]));
      }
      return newCount;
    }
    long[] hashes = new long[keys.getRowCount()];
    VectorHasher.hashVector(keys, hashes);
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[newCount] = row;
      newCount += testHash(hashes[row]);
    }
    return newCount;
  }
}
