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

  private final int[] counts;
  private final long @Nullable [] sums;
  private final boolean isEmptyNull;
  private int scale = UNKNOWN_SCALE;
  private long magnitudeBits;

  private PrefixAggregator(AggregateCall call, int rowCount) {
    boolean isCount = call.name().equals("count");
    counts = new int[rowCount + 1];
    sums = isCount ? null : new long[rowCount + 1];
    isEmptyNull = !isCount && !call.name().equals("sum_counts");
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
      prefixes.addCounts(
          range,
          shift,
          argument,
          filterIndex < 0 ? null : (LongVector) range.getVector(filterIndex));
      if (prefixes.sums != null && !prefixes.tryAddSums(range, shift, requireNonNull(argument))) {
        return null;
      }
      rowCount = shift + range.end();
    }
    return prefixes.magnitudeBits >= 0 && prefixes.magnitudeBits < Long.MAX_VALUE / (rowCount + 1)
        ? prefixes
        : null;
  }

  /**
   * {@code shift} converts the index of a row of {@code range} to its index in the concatenation.
   */
  private void addCounts(
      RowRange range, int shift, @Nullable FlatVector argument, @Nullable LongVector filter) {
    boolean[] nulls = argument != null && argument.mayHaveNulls() ? argument.getNulls() : null;
    int count = counts[range.start() + shift];
    for (int row = range.start(), end = range.end(); row < end; row++) {
      boolean isCounted =
          (nulls == null || !nulls[row])
              && (filter == null || (!filter.isNull(row) && filter.getValues()[row] != 0));
      count += isCounted ? 1 : 0;
      counts[row + shift + 1] = count;
    }
  }

  private boolean tryAddSums(RowRange range, int shift, FlatVector argument) {
    if (argument instanceof LongVector longs) {
      scale = longs.getType().scale();
      addSums(range, shift, longs.getValues());
      return true;
    }
    if (!(argument instanceof NumericVector numerics)) {
      return false;
    }
    byte[] scales = numerics.getScales();
    for (int row = range.start(), end = range.end(); row < end; row++) {
      if ((scales[row] != scale || scale == UNKNOWN_SCALE)
          && counts[row + shift + 1] > counts[row + shift]) {
        if (scale != UNKNOWN_SCALE || scales[row] == NumericVector.WIDE) {
          return false;
        }
        scale = scales[row];
      }
    }
    addSums(range, shift, numerics.getUnscaled());
    return true;
  }

  private void addSums(RowRange range, int shift, long[] values) {
    long[] prefixSums = requireNonNull(sums);
    long sum = prefixSums[range.start() + shift];
    long bits = 0;
    for (int row = range.start(), end = range.end(); row < end; row++) {
      long value = values[row] * (counts[row + shift + 1] - counts[row + shift]);
      bits |= Math.abs(value);
      sum += value;
      prefixSums[row + shift + 1] = sum;
    }
    magnitudeBits |= bits;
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
    long[] prefixSums = sums;
    for (int i = from; i < to; i++) {
      results[i + shift] =
          prefixSums == null
              ? counts[ends[i]] - counts[starts[i]]
              : prefixSums[ends[i]] - prefixSums[starts[i]];
    }
    for (int i = from; isEmptyNull && i < to; i++) {
      if (results[i + shift] == 0 && counts[ends[i]] == counts[starts[i]]) {
        output.setNull(i + shift);
      }
    }
  }
}
