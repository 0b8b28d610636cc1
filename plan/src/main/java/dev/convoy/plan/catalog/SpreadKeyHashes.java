package dev.convoy.plan.catalog;

import dev.convoy.plan.expression.Constant;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Recognizes spread keys by their {@link VectorHasher} hashes, so that columns of different integer
 * types agree. A key with a colliding hash is treated as spread by all operators. Not thread-safe.
 */
public final class SpreadKeyHashes {
  private static final int FILTER_BIT_COUNT = 1 << 13;

  private final long[] sortedHashes;

  // A bit for the low bits of each hash, which rejects most other keys without a search.
  private final BitSet filter = new BitSet(FILTER_BIT_COUNT);
  private long lastHash;
  private boolean isLastSpread;

  public SpreadKeyHashes(List<Constant> keys) {
    sortedHashes = new long[keys.size()];
    for (int i = 0; i < sortedHashes.length; i++) {
      sortedHashes[i] = VectorHasher.hashValue(keys.get(i).type(), keys.get(i).value());
    }
    Arrays.sort(sortedHashes);
    for (long hash : sortedHashes) {
      filter.set(getFilterBit(hash));
    }
    isLastSpread = Arrays.binarySearch(sortedHashes, lastHash) >= 0;
  }

  private static int getFilterBit(long hash) {
    return (int) hash & (FILTER_BIT_COUNT - 1);
  }

  /** Searches only once for a run of equal hashes. */
  public boolean containsHash(long hash) {
    if (!filter.get(getFilterBit(hash))) {
      return false;
    }
    if (hash != lastHash) {
      lastHash = hash;
      isLastSpread = Arrays.binarySearch(sortedHashes, hash) >= 0;
    }
    return isLastSpread;
  }
}
