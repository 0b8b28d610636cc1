package dev.convoy.execution.join;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Creates the runtime filter of a build key. */
final class KeyFilters {
  // Past this many keys a Bloom filter misses the cache, and costs as much as the join's own lookup.
  static final int MAX_BLOOM_KEY_COUNT = 1 << 21;

  private KeyFilters() {}

  /** Returns a filter that accepts the non-NULL rows of {@code keys}, or null if none would pay. */
  static @Nullable KeyFilter create(FlatVector keys) {
    if (keys instanceof LongVector longs) {
      return new LongKeyFilter(longs);
    }
    return keys.getRowCount() <= MAX_BLOOM_KEY_COUNT ? new BloomKeyFilter(keys) : null;
  }
}
