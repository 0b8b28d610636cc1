package dev.convoy.storage.segment;

import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;

/** A mergeable estimate of a distinct count, with a standard error of 3%. */
public final class DistinctSketch {
  private static final int LOG_REGISTER_COUNT = 10;
  private static final int RECENT_HASH_COUNT = 4096;

  private final HllUnion union = new HllUnion(LOG_REGISTER_COUNT);

  /**
   * Adds the non-NULL values among {@code hashes[0, count)}, which come from {@link VectorHasher}.
   */
  public void addHashes(long[] hashes, int count) {
    // A direct-mapped cache spares the sketch most repeated values.
    long[] recentHashes = new long[RECENT_HASH_COUNT];
    Arrays.fill(recentHashes, VectorHasher.NULL_HASH);
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int slot = (int) hash & (RECENT_HASH_COUNT - 1);
      if (recentHashes[slot] != hash && hash != VectorHasher.NULL_HASH) {
        recentHashes[slot] = hash;
        union.update(hash);
      }
    }
  }

  public void addSketch(byte[] sketch) {
    union.update(HllSketch.heapify(sketch));
  }

  public double getEstimate() {
    return union.getEstimate();
  }

  public byte[] toByteArray() {
    return union.getResult().toCompactByteArray();
  }
}
