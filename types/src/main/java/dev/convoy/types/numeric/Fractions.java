package dev.convoy.types.numeric;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the fractions of percentiles. */
public final class Fractions {
  private Fractions() {}

  /** Returns whether {@code fractions}, a double or an array of them, has one outside 0 to 1. */
  public static boolean isInvalidFraction(@Nullable Object fractions) {
    return fractions instanceof List<?> list
        ? list.stream().anyMatch(Fractions::isInvalidFraction)
        : fractions instanceof Double fraction && !(fraction >= 0 && fraction <= 1);
  }

  /** Raises 22003 unless {@code fraction} is NULL or from 0 to 1. */
  public static void checkFraction(@Nullable Double fraction) {
    if (isInvalidFraction(fraction)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
  }
}
