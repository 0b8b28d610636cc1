package dev.convoy.bench.freight;

import java.util.OptionalInt;

/** Finds the highest rate that holds: it doubles a rate until one fails, and then bisects. */
final class RateSearch {
  /** The search ends when a failed rate is within this factor of one that held. */
  private static final double PRECISION = 1.1;

  private static final int MAX_STEP_COUNT = 12;

  private int highestHeldRate;
  private OptionalInt lowestFailedRate = OptionalInt.empty();
  private int stepCount;

  void addResult(int rate, boolean hasHeld) {
    stepCount++;
    if (hasHeld) {
      highestHeldRate = Math.max(highestHeldRate, rate);
    } else {
      lowestFailedRate = OptionalInt.of(Math.min(rate, lowestFailedRate.orElse(rate)));
    }
  }

  /** Returns the rate to try after the added results, or nothing if the search has ended. */
  OptionalInt findNextRate() {
    int rate =
        lowestFailedRate.isEmpty()
            ? Math.multiplyExact(2, highestHeldRate)
            : (highestHeldRate + lowestFailedRate.getAsInt()) / 2;
    boolean isPrecise = lowestFailedRate.orElse(Integer.MAX_VALUE) <= PRECISION * highestHeldRate;
    return isPrecise || rate <= highestHeldRate || stepCount >= MAX_STEP_COUNT
        ? OptionalInt.empty()
        : OptionalInt.of(rate);
  }
}
