package dev.convoy.cluster.reshard;

import java.time.Duration;
import java.util.Optional;

/**
 * Decides when commits are delayed: once a round is short, or rounds have stopped getting shorter.
 */
final class GatePolicy {
  private static final Duration SHORT_ROUND_DURATION = Duration.ofMillis(750);
  private static final Duration MIN_CLOSED_DURATION = Duration.ofSeconds(5);
  private static final double MIN_SPEEDUP = 1.25;
  private static final int MAX_STALLED_ROUND_COUNT = 3;

  private long shortestNanos = Long.MAX_VALUE;
  private int stalledRoundCount;
  private int attemptCount;

  /** After a failed attempt, commits pass freely for as long as they were delayed. */
  private Duration remainingBackoff = Duration.ZERO;

  /**
   * Takes the {@code duration} of a round with an open gate, and returns for how long to close it.
   */
  Optional<Duration> recordRound(Duration duration) {
    stalledRoundCount =
        duration.toNanos() * MIN_SPEEDUP < shortestNanos ? 0 : stalledRoundCount + 1;
    shortestNanos = Math.min(shortestNanos, duration.toNanos());
    remainingBackoff = remainingBackoff.minus(duration);
    if (remainingBackoff.isPositive()
        || (duration.compareTo(SHORT_ROUND_DURATION) > 0
            && stalledRoundCount < MAX_STALLED_ROUND_COUNT)) {
      return Optional.empty();
    }
    remainingBackoff = Duration.ZERO;
    return Optional.of(MIN_CLOSED_DURATION.plus(duration.multipliedBy(2L * ++attemptCount)));
  }

  void recordDelay(Duration duration) {
    remainingBackoff = remainingBackoff.plus(duration);
  }
}
