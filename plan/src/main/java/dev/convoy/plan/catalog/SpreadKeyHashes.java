package dev.convoy.plan.catalog;

import dev.convoy.plan.expression.Constant;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/**
 * Recognizes spread keys by their {@link VectorHasher} hashes, so that columns of different integer
 * types agree. A key with a colliding hash is treated as spread by all operators. Not thread-safe.
 */
public final class SpreadKeyHashes {
  private final long[] sortedHashes;
  private long lastHash;
  private boolean isLastSpread;

  public SpreadKeyHashes(List<Constant> keys) {
    sortedHashes =
        keys.stream()
            .mapToLong(key -> VectorHasher.hashValue(key.type(), key.value()))
            .sorted()
            .toArray();
    isLastSpread = Arrays.binarySearch(sortedHashes, lastHash) >= 0;
  }

  /** Searches only once for a run of equal hashes. */
  public boolean containsHash(long hash) {
    if (hash != lastHash) {
      lastHash = hash;
      isLastSpread = Arrays.binarySearch(sortedHashes, hash) >= 0;
    }
    return isLastSpread;
  }
}
