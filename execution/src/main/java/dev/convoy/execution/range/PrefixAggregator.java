package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts and exact sums as differences of prefix sums. */
final class PrefixAggregator implements RangeAggregator {
  private static final int UNKNOWN_SCALE = -1;

  // Empty for a sum that is 0 without values.
  private final int[] counts;
  private final long @Nullable [] sums;
  private final boolean isEmptyNull;
  private int scale = UNKNOWN_SCALE;
  private long magnitudeBits;
  private boolean[] filteredFlags = new boolean[0];

  private PrefixAggregator(AggregateCall call, int rowCount) {
    boolean isCount = call.name().equals("count");
    sums = isCount ? null : new long[rowCount + 1];
    isEmptyNull = !isCount && !call.name().equals("sum_counts");
    counts = new int[isCount || isEmptyNull ? rowCount + 1 : 0];
  }

  /**
   * Aggregates the concatenation of {@code ranges}. Returns null unless {@code call} is a count, or
   * a sum of values with one scale that cannot overflow a long.
   */
  static @Nullable PrefixAggregator tryCreate(
      AggregateCall call, List<Column> layout, List<RowRange> ranges) {
    if (call.isDistinct()
        || !Set.of("count", "sum", "sum_counts", "sum_bigints").contains(call.name())) {
      return null;
    }
    PrefixAggregator prefixes = new PrefixAggregator(call, RowRange.countRows(ranges));
    int argumentIndex =
        call.arguments().isEmpty()
            ? -1
            : ColumnLayout.getIndex(layout, call.arguments().getFirst());
    int filterIndex = call.filter() == null ? -1 : ColumnLayout.getIndex(layout, call.filter());
    int rowCount = 0;
    for (RowRange range : ranges) {
      FlatVector argument = argumentIndex < 0 ? null : range.getVector(argumentIndex);
      int shift = rowCount - range.start();
      boolean[] isSkipped =
          prefixes.findSkippedRows(
              range, argument, filterIndex < 0 ? null : (LongVector) range.getVector(filterIndex));
      if (prefixes.counts.length > 0) {
        prefixes.addCounts(range, shift, isSkipped);
      }
      if (prefixes.sums != null
          && !prefixes.tryAddSums(range, shift, requireNonNull(argument), isSkipped)) {
        return null;
      }
      rowCount = shift + range.end();
    }
    return prefixes.magnitudeBits >= 0 && prefixes.magnitudeBits < Long.MAX_VALUE / (rowCount + 1)
        ? prefixes
        : null;
  }

  /**
   * Returns the flags of the rows of {@code range} that are NULL or fail {@code filter}, or null if
   * none does.
   */
  private boolean @Nullable [] findSkippedRows(
      RowRange range, @Nullable FlatVector argument, @Nullable LongVector filter) {
    boolean[] nulls = argument == null ? null : argument.getNulls();
    if (filter == null) {
      return nulls;
    }
    if (filteredFlags.length < range.end()) {
      filteredFlags = new boolean[range.batch().getRowCount()];
    }
    for (int row = range.start(); row < range.end(); row++) {
      filteredFlags[row] =
          (nulls != null && nulls[row]) || filter.isNull(row) || filter.getValues()[row] == 0;
    }
    return filteredFlags;
  }

  /**
   * {@code shift} converts the index of a row of {@code range} to its index in the concatenation.
   */
  private void addCounts(RowRange range, int shift, boolean @Nullable [] isSkipped) {
    int count = counts[range.start() + shift];
    for (int row = range.start(), end = range.end(); row < end; row++) {
      count += isSkipped != null && isSkipped[row] ? 0 : 1;
      counts[row + shift + 1] = count;
    }
  }

  private boolean tryAddSums(
      RowRange range, int shift, FlatVector argument, boolean @Nullable [] isSkipped) {
    if (argument instanceof LongVector longs) {
      scale = longs.getType().scale();
      addSums(range, shift, longs.getValues(), isSkipped);
      return true;
    }
    if (argument instanceof NumericVector numerics
        && tryAddScales(range, numerics.getScales(), isSkipped)) {
      addSums(range, shift, numerics.getUnscaled(), isSkipped);
      return true;
    }
    return false;
  }

  private boolean tryAddScales(RowRange range, byte[] scales, boolean @Nullable [] isSkipped) {
    int start = range.start();
    int end = range.end();
    if (start < end
        && scale != UNKNOWN_SCALE
        && scales[start] == scale
        && Arrays.equals(scales, start, end - 1, scales, start + 1, end)) {
      return true;
    }
    for (int row = start; row < end; row++) {
      if ((scales[row] != scale || scale == UNKNOWN_SCALE)
          && (isSkipped == null || !isSkipped[row])) {
        if (scale != UNKNOWN_SCALE || scales[row] == NumericVector.WIDE) {
          return false;
        }
        scale = scales[row];
      }
    }
    return true;
  }

  private void addSums(RowRange range, int shift, long[] values, boolean @Nullable [] isSkipped) {
    long[] prefixSums = requireNonNull(sums);
    long sum = prefixSums[range.start() + shift];
    long bits = 0;
    for (int row = range.start(), end = range.end(); row < end; row++) {
      long value = isSkipped != null && isSkipped[row] ? 0 : values[row];
      bits |= Math.abs(value);
      sum += value;
      prefixSums[row + shift + 1] = sum;
    }
    magnitudeBits |= bits;
  }

  private void subtractCounts(
      int[] starts, int[] ends, int from, int to, long[] results, int shift) {
    for (int i = from; i < to; i++) {
      results[i + shift] = (long) counts[ends[i]] - counts[starts[i]];
    }
  }

  /** Returns whether a result is 0. */
  private static boolean subtractSums(
      long[] prefixSums, int[] starts, int[] ends, int from, int to, long[] results, int shift) {
    long signs = -1;
    for (int i = from; i < to; i++) {
      long sum = prefixSums[ends[i]] - prefixSums[starts[i]];
      results[i + shift] = sum;
      signs &= sum | -sum;
    }
    return signs >= 0;
  }

  @Override
  public void appendResults(int[] starts, int[] ends, int from, int to, FlatVector output) {
    int shift = output.extend(to - from) - from;
    long[] results;
    if (output instanceof NumericVector numerics) {
      results = numerics.getUnscaled();
      Arrays.fill(numerics.getScales(), from + shift, to + shift, (byte) Math.max(0, scale));
    } else {
      results = ((LongVector) output).getValues();
    }
    if (sums == null) {
      subtractCounts(starts, ends, from, to, results, shift);
      return;
    }
    boolean hasZero = subtractSums(sums, starts, ends, from, to, results, shift);
    for (int i = from; hasZero && isEmptyNull && i < to; i++) {
      if (results[i + shift] == 0 && counts[ends[i]] == counts[starts[i]]) {
        output.setNull(i + shift);
      }
    }
  }
}
