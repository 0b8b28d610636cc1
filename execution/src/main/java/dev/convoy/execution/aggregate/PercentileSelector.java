package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.aggregate.OrderedSets;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes percentiles of longs or doubles by quickselect, without sorting the groups. */
final class PercentileSelector {
  private static final int GROUPS_PER_CHECKPOINT = 64;

  private final AggregateCall call;
  private final List<Column> layout;
  private final Batch rows;
  private final FlatVector values;
  private final long inversion;

  /**
   * Group {@code g} has the order-preserving keys {@code [starts[g], starts[g + 1])}. NULLs are
   * left out.
   */
  private final int[] starts;

  private final int[] lastRows;
  private final long[] keys;

  /** Parallel to the keys; null if every row counts once. */
  private final long @Nullable [] weights;

  private final Quickselect selector = new Quickselect();

  PercentileSelector(
      AggregateCall call, List<Column> layout, Batch rows, int[] groupIds, int groupCount) {
    this.call = call;
    this.layout = layout;
    this.rows = rows;
    values = getVector(call.order().getFirst().column());
    inversion = call.order().getFirst().isDescending() ? -1 : 0;
    starts = new int[groupCount + 1];
    lastRows = new int[groupCount];
    computeStarts(groupIds);
    keys = new long[starts[groupCount]];
    groupValues(getOrderedValues(), groupIds, keys, inversion);
    weights = call.name().startsWith(OrderedSets.WEIGHTED_PREFIX) ? new long[keys.length] : null;
    if (weights != null) {
      groupValues(
          ((LongVector) getVector(call.arguments().getLast())).getValues(), groupIds, weights, 0);
    }
  }

  private void computeStarts(int[] groupIds) {
    for (int start = 0; start < groupIds.length; start += Batch.MAX_ROW_COUNT) {
      countRows(groupIds, start, Math.min(groupIds.length, start + Batch.MAX_ROW_COUNT));
    }
    for (int group = 1; group < starts.length; group++) {
      starts[group] += starts[group - 1];
    }
  }

  // This loop and the next run once per batch of rows: a method that is rarely called compiles
  // late.
  private void countRows(int[] groupIds, int start, int end) {
    for (int row = start; row < end; row++) {
      starts[groupIds[row] + 1] += values.isNull(row) ? 0 : 1;
      lastRows[groupIds[row]] = row;
    }
  }

  private void scatterRows(
      long[] source, int[] groupIds, int start, int[] positions, long[] target, long mask) {
    for (int row = start, end = Math.min(groupIds.length, start + Batch.MAX_ROW_COUNT);
        row < end;
        row++) {
      if (!values.isNull(row)) {
        target[positions[groupIds[row]]++] = source[row] ^ mask;
      }
    }
  }

  /** Writes {@code source[row] ^ mask} of the rows with a value to {@code target}, by group. */
  private void groupValues(long[] source, int[] groupIds, long[] target, long mask) {
    int[] positions = starts.clone();
    for (int start = 0; start < groupIds.length; start += Batch.MAX_ROW_COUNT) {
      scatterRows(source, groupIds, start, positions, target, mask);
    }
  }

  private long[] getOrderedValues() {
    if (values instanceof LongVector longs) {
      return longs.getValues();
    }
    double[] doubles = ((DoubleVector) values).getValues();
    long[] ordered = new long[rows.getRowCount()];
    for (int row = 0; row < ordered.length; row++) {
      ordered[row] = DoubleVector.toOrderedLong(doubles[row]);
    }
    return ordered;
  }

  static boolean isApplicable(AggregateCall call) {
    return call.name().contains("percentile_")
        && call.filter() == null
        && Set.of(PhysicalType.LONG, PhysicalType.DOUBLE)
            .contains(call.order().getFirst().column().type().getPhysicalType());
  }

  void appendResults(FlatVector output, OperatorContext context) {
    String name = call.name().replace(OrderedSets.WEIGHTED_PREFIX, "");
    FlatVector fractions = getVector(call.arguments().getFirst());
    for (int group = 0; group + 1 < starts.length; group++) {
      if (group % GROUPS_PER_CHECKPOINT == 0) {
        context.checkpoint();
      }
      int start = starts[group];
      int end = starts[group + 1];
      boolean hasUnitWeights = true;
      long count = weights == null ? end - start : 0;
      for (int i = start; weights != null && i < end; i++) {
        count += weights[i];
        hasUnitWeights &= weights[i] == 1;
      }
      long[] groupWeights = hasUnitWeights ? null : weights;
      output.appendValue(
          OrderedSets.computePercentiles(
              name,
              rows.getRowCount() == 0 ? null : fractions.getValue(lastRows[group]),
              rank -> decodeKey(selector.selectKey(keys, groupWeights, start, end, rank)),
              count));
    }
  }

  private Object decodeKey(long key) {
    return values instanceof LongVector
        ? LongVector.toBoxed(values.getType(), key ^ inversion)
        : DoubleVector.fromOrderedLong(key ^ inversion);
  }

  private FlatVector getVector(Column column) {
    return rows.getVector(ColumnLayout.getIndex(layout, column)).flatten();
  }
}
