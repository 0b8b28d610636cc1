package dev.convoy.types.aggregate;

import dev.convoy.types.vector.LongVector;

/** An accumulator whose state includes {@code count(x)} of its argument. */
public interface CountingAccumulator extends Accumulator {
  /** Appends the number of non-NULL values of each group. */
  void appendCounts(int firstGroupId, int count, LongVector output);
}
