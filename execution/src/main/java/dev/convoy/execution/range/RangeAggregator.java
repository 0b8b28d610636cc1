package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.List;

/** Computes one aggregate over ranges of the rows of a batch. */
public interface RangeAggregator {
  /**
   * Appends the aggregate of the rows {@code [starts[i], ends[i])} for each i in {@code [from,
   * to)}. No range is inverted.
   */
  void appendResults(int[] starts, int[] ends, int from, int to, FlatVector output);

  /** Returns the fastest aggregator for {@code call} over {@code rows}, whose vectors are flat. */
  static RangeAggregator create(
      AggregateCall call, List<Column> layout, Batch rows, OperatorContext context) {
    RangeAggregator prefixSums =
        PrefixAggregator.tryCreate(
            call, layout, List.of(new RowRange(rows, 0, rows.getRowCount())));
    return prefixSums != null
        ? prefixSums
        : new TreeAggregator(call, layout, new PagedRows(rows), context);
  }
}
