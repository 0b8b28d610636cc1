package dev.convoy.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.Cancellation;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.aggregate.OrderedSets;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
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

  private final SplittableRandom random = new SplittableRandom(0);
  private long[] candidateKeys = new long[0];
  private long[] candidateWeights = new long[0];

  PercentileSelector(
      AggregateCall call, List<Column> layout, Batch rows, int[] groupIds, int groupCount) {
    this.call = call;
    this.layout = layout;
    this.rows = rows;
    values = getVector(call.order().getFirst().column());
    inversion = call.order().getFirst().isDescending() ? -1 : 0;
    starts = new int[groupCount + 1];
    lastRows = new int[groupCount];
    for (int row = 0; row < groupIds.length; row++) {
      starts[groupIds[row] + 1] += values.isNull(row) ? 0 : 1;
      lastRows[groupIds[row]] = row;
    }
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] += starts[group];
    }
    keys = new long[starts[groupCount]];
    long[] rowWeights =
        call.name().startsWith(OrderedSets.WEIGHTED_PREFIX)
            ? ((LongVector) getVector(call.arguments().getLast())).getValues()
            : null;
    weights = rowWeights == null ? null : new long[keys.length];
    int[] positions = starts.clone();
    for (int row = 0; row < groupIds.length; row++) {
      if (!values.isNull(row)) {
        int position = positions[groupIds[row]]++;
        keys[position] =
            inversion
                ^ (values instanceof LongVector longs
                    ? longs.getValues()[row]
                    : DoubleVector.toOrderedLong(((DoubleVector) values).getValues()[row]));
        if (weights != null) {
          weights[position] = requireNonNull(rowWeights)[row];
        }
      }
    }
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
      long count = weights == null ? end - start : 0;
      for (int i = start; weights != null && i < end; i++) {
        count += weights[i];
      }
      output.appendValue(
          OrderedSets.computePercentiles(
              name,
              rows.getRowCount() == 0 ? null : fractions.getValue(lastRows[group]),
              rank -> decodeKey(selectKey(start, end, rank)),
              count));
    }
  }

  /**
   * Each step counts the keys around a random pivot and copies one side, in loops without a branch
   * on a key.
   */
  private long selectKey(int groupStart, int groupEnd, long groupRank) {
    if (candidateKeys.length < groupEnd - groupStart) {
      candidateKeys = new long[groupEnd - groupStart];
      candidateWeights = weights == null ? candidateWeights : new long[candidateKeys.length];
    }
    long[] source = keys;
    long[] sourceWeights = weights;
    long rank = groupRank;
    for (int start = groupStart, end = groupEnd; ; start = 0) {
      long pivot = source[random.nextInt(start, end)];
      long lessCount = 0;
      long notGreaterCount = 0;
      for (int i = start; i < end; i++) {
        long weight = sourceWeights == null ? 1 : sourceWeights[i];
        lessCount += weight & -LongPaths.isLess(source[i], pivot);
        notGreaterCount += weight & (LongPaths.isLess(pivot, source[i]) - 1);
      }
      if (rank >= lessCount && rank < notGreaterCount) {
        return pivot;
      }
      long flip = rank < lessCount ? 0 : -1;
      rank -= notGreaterCount & flip;
      int count = 0;
      for (int i = start; i < end; i++) {
        long key = source[i];
        candidateKeys[count] = key;
        if (sourceWeights != null) {
          candidateWeights[count] = sourceWeights[i];
        }
        count += (int) LongPaths.isLess(key ^ flip, pivot ^ flip);
      }
      if (count > Batch.MAX_ROW_COUNT) {
        Cancellation.checkCancellation();
      }
      source = candidateKeys;
      sourceWeights = weights == null ? null : candidateWeights;
      end = count;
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
