package dev.convoy.types.time;

import java.time.ZoneId;

/**
 * The values that are fixed for one statement, on every node. {@code timeZone} is the TimeZone
 * setting.
 */
public record EvaluationContext(
    String timeZone, long transactionStartMicroseconds, long statementStartMicroseconds) {
  public static final EvaluationContext DEFAULT = new EvaluationContext("UTC", 0, 0);

  public ZoneId getZone() {
    return TimeZones.resolveSessionZone(timeZone);
  }
}
