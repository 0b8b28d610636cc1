package dev.convoy.types.vector;

import org.jspecify.annotations.Nullable;

/**
 * A runtime filter: a superset of the needed non-NULL values of one key. It may shrink, but never
 * grows. Thread-safe.
 */
public interface KeyFilter {
  /** Returns false only if no key lies in the inclusive range of stored values of a LONG column. */
  boolean mayOverlap(long minimum, long maximum);

  /**
   * Writes the ascending indexes of the rows that may match to {@code rows}, and returns their
   * count. NULL never matches.
   */
  int selectRows(Vector keys, int[] rows);

  /** Returns all keys if they are few, so that a scan can look each of them up. */
  default @Nullable FlatVector getKeys() {
    return null;
  }
}
