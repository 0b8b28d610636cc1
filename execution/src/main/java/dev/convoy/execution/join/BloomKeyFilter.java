package dev.convoy.execution.join;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;

/** A Bloom filter that sets 4 bits in one word per key, with at least 16 bits per key. */
final class BloomKeyFilter implements KeyFilter {
  private final long[] words;

  BloomKeyFilter(FlatVector keys) {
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
    return (1L << (hash >>> 24)) | (1L << (hash >>> 30)) | (1L << (hash >>> 36)) | (1L << (hash >>> 42));
  }

  /** Returns 1 if a key with {@code hash} may be present, else 0. */
  int testHash(long hash) {
    long missingBits = getMask(hash) & ~words[(int) hash & (words.length - 1)];
    return (int) (~(missingBits | -missingBits) >>> 63);
  }

  @Override
  public boolean mayOverlap(long minimum, long maximum) {
    return true;
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    int rowCount = keys.getRowCount();
    long[] hashes = new long[rowCount];
    VectorHasher.hashVector(keys, hashes);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += testHash(hashes[row]);
    }
    return removeNullRows(keys, rows, count);
  }

  /** Removes the NULL rows of {@code keys} from {@code rows[0, count)}, and returns the new count. */
  static int removeNullRows(Vector keys, int[] rows, int count) {
    if (!keys.mayHaveNulls()) {
      return count;
    }
    int newCount = 0;
    for (int i = 0; i < count; i++) {
      rows[newCount] = rows[i];
      newCount += keys.isNull(rows[i]) ? 0 : 1;
    }
    return newCount;
  }
}
