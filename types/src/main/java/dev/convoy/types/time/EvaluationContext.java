package dev.convoy.types.time;

import dev.convoy.types.Tag;
import java.time.ZoneId;

/**
 * The values that are fixed for one statement, on every node. {@code timeZone} is the TimeZone
 * setting.
 *
 * @param allowsOutOfRangeTimes whether text input accepts the times outside the range of their
 *     type, which a backup can hold
 */
@Tag("EvaluationContext")
public record EvaluationContext(
    String timeZone,
    long transactionStartMicroseconds,
    long statementStartMicroseconds,
    boolean allowsOutOfRangeTimes) {
  public static final EvaluationContext DEFAULT = new EvaluationContext("UTC", 0, 0);

  private static final long NO_CLOCK = Long.MIN_VALUE;

  public EvaluationContext(
      String timeZone, long transactionStartMicroseconds, long statementStartMicroseconds) {
    this(timeZone, transactionStartMicroseconds, statementStartMicroseconds, false);
  }

  /** Raised by reading the time from a context {@link #withoutClock}. */
  public static final class MissingClockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private MissingClockException() {
      super("the evaluation context has no clock", null, false, false);
    }
  }

  public EvaluationContext withOutOfRangeTimes(boolean isAllowed) {
    return new EvaluationContext(
        timeZone, transactionStartMicroseconds, statementStartMicroseconds, isAllowed);
  }

  /** Returns a context in which any value that can be computed is the same at every time. */
  public EvaluationContext withoutClock() {
    return new EvaluationContext(timeZone, NO_CLOCK, NO_CLOCK);
  }

  @Override
  public long transactionStartMicroseconds() {
    return checkClock(transactionStartMicroseconds);
  }

  @Override
  public long statementStartMicroseconds() {
    return checkClock(statementStartMicroseconds);
  }

  private static long checkClock(long microseconds) {
    if (microseconds == NO_CLOCK) {
      throw new MissingClockException();
    }
    return microseconds;
  }

  public ZoneId getZone() {
    return TimeZones.resolveSessionZone(timeZone);
  }
}
