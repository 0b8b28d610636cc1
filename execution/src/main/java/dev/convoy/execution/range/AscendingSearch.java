package dev.convoy.execution.range;

import java.util.Arrays;

/**
 * Searches ascending positions for ascending targets, by merging the two. All are small enough to
 * be subtracted.
 */
final class AscendingSearch {
  private static final int LOOKAHEAD_LENGTH = 4;

  /**
   * With fewer consecutive targets that equal consecutive positions, merging is faster than
   * comparing arrays.
   */
  private static final int MIN_EQUAL_COUNT = 16;

  private static final long MAX_MAGNITUDE = 1L << 61;

  private AscendingSearch() {}

  /** Returns whether the ascending {@code values[start, end)}, at least one, are small enough. */
  static boolean isSmall(long[] values, int start, int end) {
    return values[start] > -MAX_MAGNITUDE && values[end - 1] < MAX_MAGNITUDE;
  }

  /**
   * Sets {@code boundaries[from, to)} to the first index in {@code positions[start, end)} with at
   * least the row's target plus {@code addend}, which is 0 or 1, or else to {@code end}.
   */
  static void findBoundaries(
      long[] positions,
      int start,
      int end,
      long[] targets,
      int from,
      int to,
      int addend,
      int[] boundaries) {
    int row = from;
    int boundary = start;
    // The targets may be the positions of the rows themselves.
    for (int count = MIN_EQUAL_COUNT;
        addend == 0 && count >= MIN_EQUAL_COUNT && row < to;
        row += count) {
      boundary = SortedSearch.advance(positions, boundary, end, 0, targets[row]);
      int offset = Arrays.mismatch(targets, row, to, positions, boundary, end);
      count = offset < 0 ? to - row : offset;
      numberEqualRows(targets, row, row + count, boundary - row, boundaries);
    }
    mergeTargets(positions, boundary, end, targets, row, to, addend, boundaries);
  }

  private static void numberEqualRows(
      long[] targets, int from, int to, int shift, int[] boundaries) {
    int boundary = from + shift;
    boundaries[from] = boundary;
    for (int row = from + 1; row < to; row++) {
      boundary = targets[row] == targets[row - 1] ? boundary : row + shift;
      boundaries[row] = boundary;
    }
  }

  private static void mergeTargets(
      long[] positions,
      int start,
      int end,
      long[] targets,
      int from,
      int to,
      int addend,
      int[] boundaries) {
    int boundary = start;
    for (int row = from; row < to; row++) {
      long limit = targets[row] + addend;
      if (boundary + LOOKAHEAD_LENGTH < end && positions[boundary + LOOKAHEAD_LENGTH] >= limit) {
        // Where the two interleave at random, a branch on each position would be mispredicted.
        boundary +=
            (int)
                ((((positions[boundary] - limit) >>> 63)
                        + ((positions[boundary + 1] - limit) >>> 63))
                    + (((positions[boundary + 2] - limit) >>> 63)
                        + ((positions[boundary + 3] - limit) >>> 63)));
      } else {
        boundary = SortedSearch.advance(positions, boundary, end, 0, limit);
      }
      boundaries[row] = boundary;
    }
  }
}
