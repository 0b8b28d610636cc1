package dev.convoy.simulation.environment;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The values of {@code Limits.getLimit}. Each depends only on a seed and on its name. */
public final class LimitValues {
  /** Most workloads would never reach a limit that is more than this many times its minimum. */
  private static final int MAX_FACTOR = 256;

  private final Map<String, Long> reducedValues = new TreeMap<>();
  private long seed;
  private double reductionProbability;

  /** From now on, each limit is below its default with {@code newReductionProbability}. */
  public void drawValues(long newSeed, double newReductionProbability) {
    seed = newSeed;
    reductionProbability = newReductionProbability;
    reducedValues.clear();
  }

  long getLimit(String name, long minValue, long defaultValue) {
    SplittableRandom random = new SplittableRandom(seed * 31 + name.hashCode());
    if (random.nextDouble() >= reductionProbability) {
      return defaultValue;
    }
    long base = Math.max(minValue, 1);
    // A byte count with the minimum 1 needs a wider range.
    double maxFactor =
        random.nextBoolean() ? MAX_FACTOR : Math.sqrt((double) defaultValue * MAX_FACTOR / base);
    long scaled = (long) (base * StrictMath.pow(maxFactor, random.nextDouble()));
    long value = Math.min(defaultValue, minValue - base + scaled);
    reducedValues.put(name, value);
    return value;
  }

  /** Lists the limits that were read and differ from their defaults. */
  @Override
  public String toString() {
    return reducedValues.toString();
  }
}
