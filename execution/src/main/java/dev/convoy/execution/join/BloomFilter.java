package dev.convoy.execution.join;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;

/** A Bloom filter that sets 4 bits in one word per key. */
public final class BloomFilter {
  private final long[] words;

  /** Creates an empty filter of at most {@code maxWordCount} longs, but at least two. */
  public BloomFilter(int maxWordCount) {
    words = new long[Integer.highestOneBit(Math.max(2, maxWordCount))];
  }

  /** Uses at least 16 bits per key. */
  BloomFilter(FlatVector keys) {
    this(keys.getRowCount() / 2);
    for (int row = 0; row < keys.getRowCount(); row++) {
      if (!keys.isNull(row)) {
        addHash(VectorHasher.hashRow(keys, row));
      }
    }
  }

  public void addHash(long hash) {
    words[(int) hash & (words.length - 1)] |= getMask(hash);
  }

  public boolean mayContain(long hash) {
    return testHash(hash, getWord(hash)) != 0;
  }

  public long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }

  // The highest bits of the hash select the shard, so they are nearly equal on one worker.
  private static long getMask(long hash) {
    return (1L << (hash >>> 24))
        | (1L << (hash >>> 30))
        | (1L << (hash >>> 36))
        | (1L << (hash >>> 42));
  }

  private long getWord(long hash) {
    return words[(int) hash & (words.length - 1)];
  }

  /** Returns 1 if a key with {@code hash} may be present, else 0. */
  private static int testHash(long hash, long word) {
    long missingBits = getMask(hash) & ~word;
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
        long hash = VectorHasher.hashLong(values[row]);
        newCount += testHash(hash, getWord(hash));
      }
      return newCount;
    }
    long[] hashes = new long[keys.getRowCount()];
    VectorHasher.hashVector(keys, hashes);
    // The cache misses overlap in a loop that does nothing else.
    long[] loadedWords = new long[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      loadedWords[row] = getWord(hashes[row]);
    }
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[newCount] = row;
      newCount += testHash(hashes[row], loadedWords[row]);
    }
    return newCount;
  }
}
