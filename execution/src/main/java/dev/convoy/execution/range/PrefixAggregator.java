package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts and exact sums as differences of prefix sums. */
final class PrefixAggregator implements RangeAggregator {
  private final int[] counts;
  private final long @Nullable [] sums;
  private final int scale;
  private final boolean isEmptyNull;

  private PrefixAggregator(int[] counts, long @Nullable [] sums, int scale, boolean isEmptyNull) {
    this.counts = counts;
    this.sums = sums;
    this.scale = scale;
    this.isEmptyNull = isEmptyNull;
  }

  /**
   * Returns null unless {@code call} is a count, or a sum of values with one scale that cannot
   * overflow a long.
   */
  static @Nullable PrefixAggregator tryCreate(AggregateCall call, List<Column> layout, Batch rows) {
    boolean isCount = call.name().equals("count");
    if (call.isDistinct()
        || !(isCount || Set.of("sum", "sum_counts", "sum_bigints").contains(call.name()))) {
      return null;
    }
    FlatVector argument =
        call.arguments().isEmpty()
            ? null
            : rows.getVector(ColumnLayout.getIndex(layout, call.arguments().getFirst())).flatten();
    LongVector filter =
        call.filter() == null
            ? null
            : (LongVector) rows.getVector(ColumnLayout.getIndex(layout, call.filter())).flatten();
    int[] counts = new int[rows.getRowCount() + 1];
    for (int row = 0; row < rows.getRowCount(); row++) {
      boolean isCounted =
          (argument == null || !argument.isNull(row))
              && (filter == null || (!filter.isNull(row) && filter.getValues()[row] != 0));
      counts[row + 1] = counts[row] + (isCounted ? 1 : 0);
    }
    if (isCount) {
      return new PrefixAggregator(counts, null, 0, false);
    }
    boolean isEmptyNull = !call.name().equals("sum_counts");
    if (argument instanceof LongVector longs) {
      return createSums(counts, longs.getValues(), longs.getType().scale(), isEmptyNull);
    }
    if (argument instanceof NumericVector numerics && numerics.isCompact()) {
      byte[] scales = numerics.getScales();
      int scale = -1;
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (counts[row + 1] > counts[row] && scales[row] != scale) {
          if (scale >= 0) {
            return null;
          }
          scale = scales[row];
        }
      }
      return createSums(counts, numerics.getUnscaled(), Math.max(0, scale), isEmptyNull);
    }
    return null;
  }

  private static @Nullable PrefixAggregator createSums(
      int[] counts, long[] values, int scale, boolean isEmptyNull) {
    long[] sums = new long[counts.length];
    long magnitudeBits = 0;
    for (int row = 0; row < counts.length - 1; row++) {
      long value = values[row] * (counts[row + 1] - counts[row]);
      magnitudeBits |= Math.abs(value);
      sums[row + 1] = sums[row] + value;
    }
    return magnitudeBits >= 0 && magnitudeBits < Long.MAX_VALUE / counts.length
        ? new PrefixAggregator(counts, sums, scale, isEmptyNull)
        : null;
  }

  @Override
  public void appendResults(int[] starts, int[] ends, int from, int to, FlatVector output) {
    int shift = output.extend(to - from) - from;
    long[] results;
    if (output instanceof NumericVector numerics) {
      results = numerics.getUnscaled();
      Arrays.fill(numerics.getScales(), from + shift, to + shift, (byte) scale);
    } else {
      results = ((LongVector) output).getValues();
    }
    for (int i = from; i < to; i++) {
      int count = counts[ends[i]] - counts[starts[i]];
      results[i + shift] = sums == null ? count : sums[ends[i]] - sums[starts[i]];
      if (count == 0 && isEmptyNull) {
        output.setNull(i + shift);
      }
    }
  }
}
