package dev.convoy.types.aggregate;

/**
 * Loads the states of a batch into the cache. A loop that only loads has several times as many
 * cache misses in flight as one that updates (journal/decisions/execution/hash_operators.md).
 */
final class StatePrefetcher {
  private static final int MAX_CACHED_LENGTH = 1 << 16;
  private static final int SAMPLE_COUNT = 8;
  private static final int MAX_SEQUENTIAL_DISTANCE = 64;

  // The compiler would remove loads whose values are not stored.
  @SuppressWarnings("UnusedVariable")
  private long loadedBits;

  /** The state of group {@code g} starts at {@code states[stateLength * g]}. */
  void prefetchStates(long[] states, int stateLength, int[] groupIds, int rowCount) {
    if (states.length > MAX_CACHED_LENGTH && isScattered(groupIds, rowCount)) {
      loadedBits = loadStates(states, stateLength, groupIds, rowCount);
    }
  }

  /** The processor itself prefetches the states of ascending ids. */
  private static boolean isScattered(int[] groupIds, int rowCount) {
    int jumpCount = 0;
    for (int row = 1; row < rowCount; row += 1 + rowCount / SAMPLE_COUNT) {
      jumpCount += Math.abs(groupIds[row] - groupIds[row - 1]) > MAX_SEQUENTIAL_DISTANCE ? 1 : 0;
    }
    return jumpCount > 1;
  }

  private static long loadStates(long[] states, int stateLength, int[] groupIds, int rowCount) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= states[stateLength * groupIds[row]];
    }
    return bits;
  }
}
