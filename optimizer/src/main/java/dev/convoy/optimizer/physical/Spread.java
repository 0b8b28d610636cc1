package dev.convoy.optimizer.physical;

import dev.convoy.plan.expression.Constant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values of a hash key whose rows need not be on the worker of their hash.
 *
 * @param isCollected whether all those rows are on the relay; otherwise each is on any one worker
 */
record Spread(Set<Constant> keys, boolean isCollected) {
  /** Returns whether rows that are placed as {@code actual} says also meet {@code required}. */
  static boolean satisfies(@Nullable Spread actual, @Nullable Spread required) {
    return (required == null || required.isCollected)
        ? Objects.equals(actual, required)
        : actual == null
            || required.keys.equals(actual.keys)
            || required.keys.containsAll(actual.keys);
  }

  /** Returns the keys that are spread in any of {@code candidates}. */
  static Set<Constant> mergeKeys(List<Candidate> candidates) {
    Set<Constant> merged = Set.of();
    for (Candidate candidate : candidates) {
      Spread spread = candidate.distribution.spread();
      if (spread != null && merged.isEmpty()) {
        merged = spread.keys;
      } else if (spread != null && !merged.equals(spread.keys)) {
        merged = new LinkedHashSet<>(merged);
        merged.addAll(spread.keys);
      }
    }
    return merged;
  }
}
