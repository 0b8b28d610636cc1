package dev.convoy.storage.segment;

import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;

/** A mergeable estimate of a distinct count, with a standard error of 3%. */
public final class DistinctSketch {
  private static final int LOG_REGISTER_COUNT = 10;
  private static final int RECENT_HASH_COUNT = 4096;
  private static final int STEP_HASH_COUNT = 2048;
  // With more values than this, the sketch holds registers and no longer lists the values.
  private static final int MIN_DENSE_COUNT = 512;
  private static final int MIN_DENSE_REGISTER_COUNT = 256;
  // The library's seed, combined with the length of a value.
  private static final long MURMUR_STATE = 9001 ^ Long.BYTES;

  private final HllUnion union = new HllUnion(LOG_REGISTER_COUNT);

  /**
   * Adds the non-NULL values among {@code hashes[0, count)}, which come from {@link VectorHasher}.
   */
  public void addHashes(long[] hashes, int count) {
    // A direct-mapped cache spares the sketch most repeated values.
    long[] recentHashes = new long[RECENT_HASH_COUNT];
    Arrays.fill(recentHashes, VectorHasher.NULL_HASH);
    for (int start = 0; start < count; start += STEP_HASH_COUNT) {
      int end = Math.min(count, start + STEP_HASH_COUNT);
      if (union.getEstimate() > MIN_DENSE_COUNT) {
        findRaisingHashes(hashes, start, count, createMinimums(), (_, hash) -> union.update(hash));
        return;
      }
      for (int i = start; i < end; i++) {
        long hash = hashes[i];
        int slot = (int) hash & (RECENT_HASH_COUNT - 1);
        if (recentHashes[slot] != hash && hash != VectorHasher.NULL_HASH) {
          recentHashes[slot] = hash;
          union.update(hash);
        }
      }
    }
  }

  /**
   * As {@link #addHashes}, but faster. The sketch has the same registers, and estimates only from
   * them.
   */
  void addHashesByRegister(long[] hashes, int count) {
    long[] minimums = createMinimums();
    long[] winners = new long[minimums.length];
    int sampleCount = Math.min(count, STEP_HASH_COUNT);
    findRaisingHashes(
        hashes, 0, sampleCount, minimums, (register, hash) -> winners[register] = hash);
    if (Arrays.stream(minimums).filter(minimum -> minimum != Long.MAX_VALUE).count()
        < MIN_DENSE_REGISTER_COUNT) {
      addHashes(hashes, count);
      return;
    }
    findRaisingHashes(
        hashes, sampleCount, count, minimums, (register, hash) -> winners[register] = hash);
    HllSketch sketch = new HllSketch(LOG_REGISTER_COUNT, TgtHllType.HLL_8);
    for (int register = 0; register < minimums.length; register++) {
      if (minimums[register] != Long.MAX_VALUE) {
        sketch.update(winners[register]);
      }
    }
    // The second merge discards the estimate from the history of updates, which lacks most values.
    union.update(sketch);
    union.update(sketch);
  }

  /**
   * Returns, by register, the smallest rank bits so far. A value's rank is their count of leading
   * zeros.
   */
  private static long[] createMinimums() {
    long[] minimums = new long[1 << LOG_REGISTER_COUNT];
    Arrays.fill(minimums, Long.MAX_VALUE);
    return minimums;
  }

  private interface RaiseListener {
    void raiseRegister(int register, long hash);
  }

  /**
   * Reports the values that may raise a register, which are few. The others would not change the
   * sketch.
   */
  private static void findRaisingHashes(
      long[] hashes, int start, int end, long[] minimums, RaiseListener listener) {
    long[] updates = new long[Math.min(STEP_HASH_COUNT, end - start)];
    long[] scratch = new long[Math.min(STEP_HASH_COUNT, end - start)];
    for (int offset = start; offset < end; offset += STEP_HASH_COUNT) {
      int count = Math.min(STEP_HASH_COUNT, end - offset);
      System.arraycopy(hashes, offset, updates, 0, count);
      computeUpdates(updates, scratch, count);
      for (int i = 0; i < count; i++) {
        int register = (int) updates[i] & (minimums.length - 1);
        if (updates[i] < minimums[register] && hashes[offset + i] != VectorHasher.NULL_HASH) {
          minimums[register] = updates[i];
          listener.raiseRegister(register, hashes[offset + i]);
        }
      }
    }
  }

  /**
   * Replaces each value by its rank bits, followed by its register. Both come from the 128-bit
   * MurmurHash3 that the sketch's format prescribes. The JIT vectorizes these short loops, but not
   * one long loop or the library's code.
   */
  private static void computeUpdates(long[] values, long[] scratch, int count) {
    for (int i = 0; i < count; i++) {
      long key = Long.rotateLeft(values[i] * 0x87c37b91114253d5L, 31) * 0x4cf5ad432745937fL;
      values[i] = (key ^ MURMUR_STATE) + MURMUR_STATE;
    }
    System.arraycopy(values, 0, scratch, 0, count);
    mixBits(values, 0, count);
    mixBits(scratch, MURMUR_STATE, count);
    long registerMask = (1 << LOG_REGISTER_COUNT) - 1;
    for (int i = 0; i < count; i++) {
      long low = values[i] + scratch[i];
      values[i] = (((low + scratch[i]) >>> 1) & ~registerMask) | (low & registerMask);
    }
  }

  private static void mixBits(long[] values, long addend, int count) {
    for (int i = 0; i < count; i++) {
      long bits = values[i] + addend;
      bits = (bits ^ (bits >>> 33)) * 0xff51afd7ed558ccdL;
      bits = (bits ^ (bits >>> 33)) * 0xc4ceb9fe1a85ec53L;
      values[i] = bits ^ (bits >>> 33);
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
