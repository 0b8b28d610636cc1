package dev.convoy.execution.join;

import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/**
 * The runtime filter of an inequality: an inclusive range of the stored values of a LONG column.
 */
record RangeKeyFilter(long lower, long upper) implements KeyFilter {
  /**
   * Returns the filter for "x operator y" over the first {@code rowCount} values y of {@code
   * bounds}.
   */
  static RangeKeyFilter create(ComparisonOperator operator, Vector bounds, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long[] values = ((LongVector) bounds.flatten()).getValues();
    for (int row = 0; row < rowCount; row++) {
      if (!bounds.isNull(row)) {
        minimum = Math.min(minimum, values[row]);
        maximum = Math.max(maximum, values[row]);
      }
    }
    return operator.isLowerBound()
        ? new RangeKeyFilter(minimum, Long.MAX_VALUE)
        : new RangeKeyFilter(Long.MIN_VALUE, maximum);
  }

  @Override
  public boolean mayOverlap(long minimum, long maximum) {
    return minimum <= upper && maximum >= lower;
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    LongVector flat = (LongVector) keys.flatten();
    long[] values = flat.getValues();
    int count = 0;
    for (int row = 0; row < keys.getRowCount(); row++) {
      rows[count] = row;
      count += values[row] >= lower && values[row] <= upper && !flat.isNull(row) ? 1 : 0;
    }
    return count;
  }
}
