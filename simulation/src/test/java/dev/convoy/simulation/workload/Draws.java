package dev.convoy.simulation.workload;

import java.util.List;
import java.util.SplittableRandom;

/** Random choices. */
public final class Draws {
  private Draws() {}

  public static <T> T drawElement(SplittableRandom random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public static boolean drawBoolean(SplittableRandom random, double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a value from {@code min} to {@code max} whose logarithm is uniformly distributed. */
  public static long drawScale(SplittableRandom random, long min, long max) {
    return Math.min(max, (long) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble())));
  }
}
