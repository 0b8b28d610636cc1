package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;

/** Binary search in a sorted vector. */
public final class SortedSearch {
  private static final int BLOCK_SIZE = 64;
  private static final int MAX_LINEAR_LENGTH = 8;

  private static final int LOOKAHEAD_LENGTH = 4;

  private SortedSearch() {}

  /**
   * Returns the first index in the ascending {@code values[from, to)} above {@code limit}, else
   * {@code to}.
   */
  static int findFirstAbove(long[] values, int from, int to, long limit) {
    return values[to - 1] <= limit ? to : findFirstAtLeast(values, from, to, 0, limit + 1);
  }

  /**
   * Returns the first index in {@code [from, to]} whose value sorts after row {@code targetRow} of
   * {@code targets}, or, if {@code stopsAtEqual}, does not sort before it. No value involved is
   * NULL.
   */
  static int findBoundary(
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
      if (isPastBoundary(sorted, middle, isDescending, targets, targetRow, stopsAtEqual)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * As {@link #findBoundary(FlatVector, int, int, boolean, FlatVector, int, boolean)} in one column
   * of {@code rows}.
   */
  public static int findBoundary(
      PagedRows rows,
      int columnIndex,
      int from,
      int to,
      boolean isDescending,
      FlatVector targets,
      int targetRow,
      boolean stopsAtEqual) {
    Batch resident = rows.findResidentRows();
    if (resident != null) {
      return findBoundary(
          resident.getVector(columnIndex).flatten(),
          from,
          to,
          isDescending,
          targets,
          targetRow,
          stopsAtEqual);
    }
    return rows.findFirst(
        from,
        to,
        (page, row) ->
            isPastBoundary(
                page.getVector(columnIndex).flatten(),
                row,
                isDescending,
                targets,
                targetRow,
                stopsAtEqual));
  }

  private static boolean isPastBoundary(
      FlatVector sorted,
      int row,
      boolean isDescending,
      FlatVector targets,
      int targetRow,
      boolean stopsAtEqual) {
    int order =
        Integer.signum(sorted.compareRows(row, targets, targetRow)) * (isDescending ? -1 : 1);
    return order > 0 || (order == 0 && stopsAtEqual);
  }

  /**
   * Narrows {@code [starts[i], ends[i])} to the values of {@code sorted} within the bounds that
   * left row i has.
   */
  static void narrowRanges(
      FlatVector sorted,
      boolean isDescending,
      RangeCondition range,
      Batch left,
      List<Column> leftLayout,
      int[] starts,
      int[] ends) {
    for (boolean isStart : new boolean[] {true, false}) {
      RangeBound bound = isStart != isDescending ? range.lower() : range.upper();
      if (bound == null) {
        continue;
      }
      FlatVector values =
          left.getVector(ColumnLayout.getIndex(leftLayout, bound.column())).flatten();
      narrowRanges(sorted, isDescending, values, isStart, bound.isInclusive(), starts, ends);
    }
  }

  /**
   * Moves the start or the end of each range to its bound in {@code values}. A NULL bound empties
   * the range.
   */
  static void narrowRanges(
      FlatVector sorted,
      boolean isDescending,
      FlatVector values,
      boolean isStart,
      boolean isInclusive,
      int[] starts,
      int[] ends) {
    int[] narrowed = isStart ? starts : ends;
    if (sorted instanceof LongVector longs) {
      searchLongs(
          longs.getValues(),
          isDescending,
          (LongVector) values,
          isStart == isInclusive,
          starts,
          ends,
          narrowed);
      return;
    }
    for (int row = 0; row < values.getRowCount(); row++) {
      if (values.isNull(row)) {
        ends[row] = starts[row];
      } else {
        narrowed[row] =
            findBoundary(
                sorted, starts[row], ends[row], isDescending, values, row, isStart == isInclusive);
      }
    }
  }

  /**
   * As {@link #findBoundary} for all rows of {@code targets}; a NULL target empties its range. The
   * searches of a block of rows advance together and without branches, so that their cache misses
   * overlap.
   */
  private static void searchLongs(
      long[] values,
      boolean isDescending,
      LongVector targets,
      boolean stopsAtEqual,
      int[] starts,
      int[] ends,
      int[] boundaries) {
    if (values.length == 0) {
      return;
    }
    long inversion = isDescending ? -1 : 0;
    if (isNearlyOrdered(targets, inversion, starts, ends)) {
      searchInOrder(values, inversion, targets, stopsAtEqual, starts, ends, boundaries);
      return;
    }
    long[] limits = new long[BLOCK_SIZE];
    int[] bases = new int[BLOCK_SIZE];
    int[] lengths = new int[BLOCK_SIZE];
    for (int first = 0; first < targets.getRowCount(); first += BLOCK_SIZE) {
      int count = Math.min(BLOCK_SIZE, targets.getRowCount() - first);
      int lengthBits = 0;
      for (int i = 0; i < count; i++) {
        int row = first + i;
        long target = targets.getValues()[row] ^ inversion;
        if (targets.isNull(row)) {
          ends[row] = starts[row];
        }
        limits[i] = stopsAtEqual ? target : target + 1;
        bases[i] = !stopsAtEqual && target == Long.MAX_VALUE ? ends[row] : starts[row];
        lengths[i] = ends[row] - bases[i];
        lengthBits |= lengths[i];
      }
      for (; lengthBits != 0; lengthBits >>>= 1) {
        halveRanges(values, inversion, limits, bases, lengths, count);
      }
      System.arraycopy(bases, 0, boundaries, first, count);
    }
  }

  /**
   * Returns whether few rows have a long range in which they cannot continue from the previous row.
   */
  private static boolean isNearlyOrdered(
      LongVector targets, long inversion, int[] starts, int[] ends) {
    long[] values = targets.getValues();
    int jumpCount = 0;
    for (int row = 1; row < targets.getRowCount(); row++) {
      long endChange = ends[row] ^ ends[row - 1];
      long isJump =
          -endChange | (((values[row] ^ inversion) >> 1) - ((values[row - 1] ^ inversion) >> 1));
      jumpCount += (int) ((isJump & (MAX_LINEAR_LENGTH - (ends[row] - starts[row]))) >>> 63);
    }
    return jumpCount <= targets.getRowCount() / 8;
  }

  /** As {@link #searchLongs}, by exponential search from the boundary of the previous row. */
  private static void searchInOrder(
      long[] values,
      long inversion,
      LongVector targets,
      boolean stopsAtEqual,
      int[] starts,
      int[] ends,
      int[] boundaries) {
    long[] targetValues = targets.getValues();
    int boundary = 0;
    for (int row = 0; row < targets.getRowCount(); row++) {
      int start = starts[row];
      int end = ends[row];
      long target = targetValues[row] ^ inversion;
      if (targets.isNull(row)) {
        ends[row] = start;
      } else if (start == end || (!stopsAtEqual && target == Long.MAX_VALUE)) {
        boundaries[row] = end;
      } else {
        long limit = stopsAtEqual ? target : target + 1;
        if (boundary <= start || boundary > end || (values[boundary - 1] ^ inversion) >= limit) {
          boundary = start;
        }
        // The first test is predictable: it holds if the targets are the sorted rows' own values.
        boolean isNext =
            boundary + 1 < end
                && (values[stopsAtEqual ? boundary + 1 : boundary] ^ inversion) == target
                && (values[boundary] ^ inversion) < limit
                && (values[boundary + 1] ^ inversion) >= limit;
        boundary = isNext ? boundary + 1 : advance(values, boundary, end, inversion, limit);
        boundaries[row] = boundary;
      }
    }
  }

  /** As {@link #findFirstAtLeast}, in time that grows with the distance from {@code from}. */
  static int advance(long[] values, int from, int to, long inversion, long target) {
    int base = from;
    if (to - base >= LOOKAHEAD_LENGTH) {
      // Where two runs interleave at random, a branch on each value would be mispredicted.
      int belowCount = 0;
      for (int index = 0; index < LOOKAHEAD_LENGTH; index++) {
        belowCount += (int) LongPaths.isLess(values[base + index] ^ inversion, target);
      }
      base += belowCount;
      if (belowCount < LOOKAHEAD_LENGTH) {
        return base;
      }
    }
    int linearEnd = Math.min(to, from + MAX_LINEAR_LENGTH);
    while (base < linearEnd && (values[base] ^ inversion) < target) {
      base++;
    }
    if (base < linearEnd) {
      return base;
    }
    int step = MAX_LINEAR_LENGTH;
    for (; step < to - base && (values[base + step - 1] ^ inversion) < target; step *= 2) {
      base += step;
    }
    return findFirstAtLeast(values, base, base + Math.min(step, to - base), inversion, target);
  }

  private static void halveRanges(
      long[] values, long inversion, long[] limits, int[] bases, int[] lengths, int count) {
    int lastIndex = values.length - 1;
    for (int i = 0; i < count; i++) {
      int half = lengths[i] >>> 1;
      long value = values[Math.min(bases[i] + half, lastIndex)] ^ inversion;
      long difference = value - limits[i];
      // All ones if value < limit, also when the subtraction overflows.
      int isBelow = (int) ((difference ^ ((value ^ limits[i]) & (difference ^ value))) >> 63);
      bases[i] += isBelow & (lengths[i] - half);
      lengths[i] = half;
    }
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
