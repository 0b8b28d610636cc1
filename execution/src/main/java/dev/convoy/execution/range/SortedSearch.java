package dev.convoy.execution.range;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;

/** Binary search in a sorted vector. */
public final class SortedSearch {
  private SortedSearch() {}

  /**
   * Returns the first index in {@code [from, to]} whose value sorts after row {@code targetRow} of
   * {@code targets}, or, if {@code stopsAtEqual}, does not sort before it. No value involved is
   * NULL.
   */
  public static int findBoundary(
      FlatVector sorted,
      int from,
      int to,
      boolean isDescending,
      FlatVector targets,
      int targetRow,
      boolean stopsAtEqual) {
    if (sorted instanceof LongVector longs) {
      long inversion = isDescending ? -1 : 0;
      long target = ((LongVector) targets).getValues()[targetRow] ^ inversion;
      if (!stopsAtEqual && target == Long.MAX_VALUE) {
        return to;
      }
      return findFirstAtLeast(
          longs.getValues(), from, to, inversion, stopsAtEqual ? target : target + 1);
    }
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Integer.signum(sorted.compareRows(middle, targets, targetRow)) * (isDescending ? -1 : 1);
      if (order > 0 || (order == 0 && stopsAtEqual)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static int findFirstAtLeast(
      long[] values, int from, int to, long inversion, long target) {
    if (from == to) {
      return from;
    }
    int base = from;
    for (int length = to - from; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      base += (values[base + half - 1] ^ inversion) < target ? half : 0;
    }
    return base + ((values[base] ^ inversion) < target ? 1 : 0);
  }
}
