package dev.convoy.simulation.environment;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The values of {@code Limits.getLimit} for one seed. Each depends only on the seed and its name.
 */
public final class LimitValues {
  /** Most workloads would never reach a limit that is more than this many times its minimum. */
  private static final int MAX_FACTOR = 256;

  private final long seed;
  private final double reductionProbability;
  private final Map<String, Long> reducedValues = new TreeMap<>();

  public LimitValues(long seed, double reductionProbability) {
    this.seed = seed;
    this.reductionProbability = reductionProbability;
  }

  long getLimit(String name, long minValue, long defaultValue) {
    SplittableRandom random = new SplittableRandom(seed * 31 + name.hashCode());
    if (random.nextDouble() >= reductionProbability) {
      return defaultValue;
    }
    long base = Math.max(minValue, 1);
    long value =
        Math.min(
            defaultValue,
            minValue
                - base
                + (long) (base * StrictMath.pow(MAX_FACTOR, square(random.nextDouble()))));
    reducedValues.put(name, value);
    return value;
  }

  private static double square(double value) {
    return value * value;
  }

  /** Lists the limits that were read and differ from their defaults. */
  @Override
  public String toString() {
    return reducedValues.toString();
  }
}
