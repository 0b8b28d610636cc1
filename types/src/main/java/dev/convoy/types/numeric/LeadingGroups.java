package dev.convoy.types.numeric;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the {@linkplain Decimals#encodeLeadingGroup leading groups} of values of one scale with a
 * multiplication. The magnitudes with {@code z} leading zeros have at most two weights, whose
 * entries are {@code 2 * z} and {@code 2 * z + 1}.
 */
final class LeadingGroups {
  /** A reciprocal is exact enough for magnitudes of this many bits. */
  static final int MAX_BIT_COUNT = 49;

  private static final int ENTRY_COUNT = 2 * (Long.SIZE + 1);
  private static final Map<Integer, LeadingGroups> TABLES = new ConcurrentHashMap<>();

  /** At an even index, the largest magnitude that has the entry's weight. */
  private final long[] maximums = new long[ENTRY_COUNT];

  private final long[] reciprocals = new long[ENTRY_COUNT];
  private final int[] encodedWeights = new int[ENTRY_COUNT];

  private LeadingGroups(int scale) {
    for (int zeroCount = Long.SIZE - MAX_BIT_COUNT; zeroCount < Long.SIZE; zeroCount++) {
      int lowerWeight = (ScaledLongs.countDigits(Long.MIN_VALUE >>> zeroCount) - scale - 1) >> 2;
      maximums[2 * zeroCount] =
          ScaledLongs.getPowerOfTen((lowerWeight + 1) * Decimals.GROUP_DIGITS + scale) - 1;
      for (int weight = lowerWeight; weight <= lowerWeight + 1; weight++) {
        int index = 2 * zeroCount + weight - lowerWeight;
        encodedWeights[index] = Decimals.encodeLeadingGroup(weight, 0);
        reciprocals[index] =
            new BigDecimal(BigInteger.ONE.shiftLeft(Long.SIZE + MAX_BIT_COUNT - zeroCount))
                .scaleByPowerOfTen(-weight * Decimals.GROUP_DIGITS - scale)
                .setScale(0, RoundingMode.CEILING)
                .longValue();
      }
    }
  }

  static LeadingGroups getForScale(int scale) {
    // computeIfAbsent alone may lock.
    LeadingGroups table = TABLES.get(scale);
    return table != null ? table : TABLES.computeIfAbsent(scale, LeadingGroups::new);
  }

  void findGroups(long[] magnitudes, int count, int[] groups) {
    long[] maximums = this.maximums;
    long[] reciprocals = this.reciprocals;
    int[] encodedWeights = this.encodedWeights;
    for (int i = 0; i < count; i++) {
      long magnitude = magnitudes[i];
      int zeroCount = Long.numberOfLeadingZeros(magnitude);
      int index = 2 * zeroCount + (int) ((maximums[2 * zeroCount] - magnitude) >>> 63);
      long digits =
          Math.unsignedMultiplyHigh(magnitude << zeroCount, reciprocals[index]) >>> MAX_BIT_COUNT;
      groups[i] = encodedWeights[index] + (int) digits;
    }
  }
}
