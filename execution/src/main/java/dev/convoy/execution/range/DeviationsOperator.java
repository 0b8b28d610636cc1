package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link RangeDeviations} on one chunk of rows at a time, so it never spills. The rows of
 * a key form <em>runs</em> with ascending positions. A selection takes a prefix or a suffix of each
 * run, so the extremes of the runs' prefix sums add up to limits for the key.
 */
public final class DeviationsOperator {
  // The state of a key is the adjacent longs at these offsets.
  private static final int MEAN = 0;
  private static final int LAST_POSITION = 1;
  private static final int RUN_SUM = 2;
  private static final int RUN_MINIMUM = 3;
  private static final int RUN_MAXIMUM = 4;
  private static final int IS_SUFFIX = 5;
  private static final int LOW = 6;
  private static final int HIGH = 7;
  private static final int STATE_SIZE = 8;

  /** The row arrays, and the state and results of a key that has one row. */
  private static final int BYTES_PER_ROW = 128;

  private final RangeDeviations node;
  private final BatchSource input;
  private final MemoryReservation reservation;
  private final List<SqlType> keyTypes;
  private final int[] keyIndexes;
  private final int[] valueIndexes;
  private final int[] batchGroupIds = new int[Batch.MAX_ROW_COUNT];
  private int[] groupIds = new int[0];
  private long[] positions = new long[0];

  /** Twice the value, plus 1 for a suffix row. */
  private long[] taggedValues = new long[0];

  private int rowCount;
  private boolean isEnded;

  private DeviationsOperator(RangeDeviations node, BatchSource input, OperatorContext context) {
    this.node = node;
    this.input = input;
    reservation = context.createReservation();
    keyTypes = ColumnLayout.getTypes(node.keys());
    keyIndexes = ColumnLayout.getIndexes(node.input().getOutputColumns(), node.keys());
    valueIndexes =
        ColumnLayout.getIndexes(
            node.input().getOutputColumns(),
            List.of(node.position(), node.value(), node.isSuffix()));
  }

  public static BatchSource create(
      RangeDeviations node, BatchSource input, OperatorContext context) {
    DeviationsOperator operator = new DeviationsOperator(node, input, context);
    return new Concatenation(
        operator::summarizeChunk,
        () -> {
          input.close();
          operator.reservation.close();
        });
  }

  private @Nullable BatchSource summarizeChunk() {
    if (isEnded) {
      return null;
    }
    GroupIdTable groups = new GroupIdTable(keyTypes);
    rowCount = 0;
    do {
      Batch batch = input.readBatch();
      if (batch == null) {
        isEnded = true;
        break;
      }
      groups.insertGroups(batch.selectColumns(keyIndexes), batchGroupIds);
      addRows(batch.selectColumns(valueIndexes));
    } while (Math.max(rowCount, groups.getGroupCount())
            <= RangeDeviations.MAX_ROW_COUNT - Batch.MAX_ROW_COUNT
        && reservation.tryResize((long) BYTES_PER_ROW * rowCount + groups.getRetainedBytes()));
    return new BatchSlicer(
        groups.getGroupKeys().appendColumns(computeResults(groups.getGroupCount())));
  }

  private void addRows(Batch batch) {
    if (groupIds.length < rowCount + batch.getRowCount()) {
      int capacity = Math.min(RangeDeviations.MAX_ROW_COUNT, 4 * (rowCount + batch.getRowCount()));
      groupIds = Arrays.copyOf(groupIds, capacity);
      positions = Arrays.copyOf(positions, capacity);
      taggedValues = Arrays.copyOf(taggedValues, capacity);
    }
    long[] batchPositions = ((LongVector) batch.getVector(0).flatten()).getValues();
    LongVector values = (LongVector) batch.getVector(1).flatten();
    long[] flags = ((LongVector) batch.getVector(2).flatten()).getValues();
    long[] batchValues = values.getValues();
    int count = rowCount;
    for (int row = 0; row < batch.getRowCount(); row++) {
      groupIds[count] = batchGroupIds[row];
      positions[count] = batchPositions[row];
      taggedValues[count] = 2 * batchValues[row] + flags[row];
      count += values.isNull(row) ? 0 : 1;
    }
    rowCount = count;
  }

  private Batch computeResults(int groupCount) {
    LongVector[] results = new LongVector[node.results().getColumns().size()];
    for (int index = 0; index < results.length; index++) {
      results[index] = new LongVector(SqlType.BIGINT);
      results[index].reset(groupCount);
    }
    long[] counts = results[0].getValues();
    long[] means = results[1].getValues();
    for (int row = 0; row < rowCount; row++) {
      counts[groupIds[row]]++;
      means[groupIds[row]] += taggedValues[row] >> 1;
    }
    long[] states = new long[groupCount * STATE_SIZE];
    for (int group = 0; group < groupCount; group++) {
      means[group] /= Math.max(1, counts[group]);
      states[group * STATE_SIZE + MEAN] = means[group];
    }
    sumDeviations(states);
    for (int group = 0; group < groupCount; group++) {
      endRun(states, group * STATE_SIZE);
      results[2].getValues()[group] = states[group * STATE_SIZE + LOW];
      results[3].getValues()[group] = states[group * STATE_SIZE + HIGH];
    }
    return new Batch(groupCount, results);
  }

  private void sumDeviations(long[] states) {
    for (int row = 0; row < rowCount; row++) {
      int state = groupIds[row] * STATE_SIZE;
      long isSuffix = taggedValues[row] & 1;
      if (positions[row] < states[state + LAST_POSITION] || isSuffix != states[state + IS_SUFFIX]) {
        endRun(states, state);
        states[state + IS_SUFFIX] = isSuffix;
      }
      long sum = states[state + RUN_SUM] + (taggedValues[row] >> 1) - states[state + MEAN];
      states[state + LAST_POSITION] = positions[row];
      states[state + RUN_SUM] = sum;
      // Without branches: a new extreme is frequent in short runs.
      long below = sum - states[state + RUN_MINIMUM];
      long above = states[state + RUN_MAXIMUM] - sum;
      states[state + RUN_MINIMUM] += below & (below >> 63);
      states[state + RUN_MAXIMUM] -= above & (above >> 63);
    }
  }

  private static void endRun(long[] states, int state) {
    boolean isSuffix = states[state + IS_SUFFIX] != 0;
    long sum = states[state + RUN_SUM];
    states[state + LOW] +=
        isSuffix ? sum - states[state + RUN_MAXIMUM] : states[state + RUN_MINIMUM];
    states[state + HIGH] +=
        isSuffix ? sum - states[state + RUN_MINIMUM] : states[state + RUN_MAXIMUM];
    states[state + RUN_SUM] = 0;
    states[state + RUN_MINIMUM] = 0;
    states[state + RUN_MAXIMUM] = 0;
  }
}
