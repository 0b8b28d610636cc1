package dev.convoy.execution.join;

import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/** The runtime filter of an anti join: it accepts the keys that an exact bitmap lacks. */
record ExcludedKeyFilter(RangeBitmap excluded) implements KeyFilter {
  @Override
  public boolean mayOverlap(long minimum, long maximum) {
    return !excluded.containsRange(minimum, maximum);
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    LongVector values = (LongVector) keys.flatten();
    excluded.testKeys(values, rows);
    return BuildKeyFilter.removeNullRows(
        values, rows, RangeBitmap.selectByResult(rows, keys.getRowCount(), false));
  }
}
