package dev.convoy.plan.catalog;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.math.BigInteger;

/**
 * Determines the values of a sequence.
 *
 * @param cacheSize the least number of values that a node takes at a time
 * @param restartId a random number that names the counter. RESTART chooses another, so its rollback
 *     returns to the old counter.
 * @param restartValue the first value of that counter
 */
@Tag("SequenceOptions")
public record SequenceOptions(
    SqlType type,
    long increment,
    long minValue,
    long maxValue,
    long startValue,
    long cacheSize,
    boolean isCyclic,
    long restartId,
    long restartValue) {
  /**
   * A node's cached values are of no use to the others, so a block takes at most this part of the
   * rest.
   */
  private static final long MIN_BLOCK_COUNT = 1024;

  public long getLimit() {
    return increment > 0 ? maxValue : minValue;
  }

  public SequenceOptions withRestartId(long newRestartId) {
    return new SequenceOptions(
        type,
        increment,
        minValue,
        maxValue,
        startValue,
        cacheSize,
        isCyclic,
        newRestartId,
        restartValue);
  }

  /**
   * Returns whether these options differ from {@code previous}, and could move its counter back.
   */
  public boolean canRewind(SequenceOptions previous) {
    return restartId == previous.restartId
        && !equals(previous)
        && (isCyclic || Long.signum(increment) != Long.signum(previous.increment));
  }

  public boolean containsValue(long value) {
    return value >= minValue && value <= maxValue;
  }

  /**
   * Returns how many values follow {@code value} up to the limit, and at most {@link
   * Long#MAX_VALUE}.
   */
  public long countValuesAfter(long value) {
    // Each nextval calls this, and most sequences need no BigInteger.
    if (value >= 0 && getLimit() >= 0) {
      return Math.max(0, (getLimit() - value) / increment);
    }
    return BigInteger.valueOf(getLimit())
        .subtract(BigInteger.valueOf(value))
        .divide(BigInteger.valueOf(increment))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .max(BigInteger.ZERO)
        .longValue();
  }

  public void checkValue(String parameterName, long value) {
    if (!containsValue(value)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)"
              .formatted(parameterName, value, minValue, maxValue));
    }
  }

  /** Returns how many values, from {@code firstValue} on, a node may cache. */
  public long getMaxBlockSize(long firstValue) {
    return countValuesAfter(firstValue) / MIN_BLOCK_COUNT + 1;
  }
}
