package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reorders a batch that has few groups into one run per group. Updating a few states row by row
 * waits on the previous store, whereas a run is summed in registers.
 */
final class RowClusterer {
  private static final int MAX_GROUP_RANGE = 8;
  private static final int MIN_ROW_COUNT = 512;

  private final RowPartitioner partitioner = new RowPartitioner(MAX_GROUP_RANGE);
  private final int[] argumentIndexes;
  private final RowSelector selector;

  /** Reorders only the columns {@code arguments} of batches with the columns {@code input}. */
  RowClusterer(List<Column> input, List<Column> arguments) {
    argumentIndexes = ColumnLayout.getIndexes(input, arguments);
    selector = new RowSelector(ColumnLayout.getTypes(arguments));
  }

  /**
   * Returns the reordered batch, sets {@code runs} and overwrites {@code groupIds}. Returns null
   * and changes nothing if the ids are not within a small range.
   */
  @Nullable Batch clusterRows(Batch batch, int[] groupIds, GroupRuns runs) {
    int rowCount = batch.getRowCount();
    int minimum = Integer.MAX_VALUE;
    int maximum = 0;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, groupIds[row]);
      maximum = Math.max(maximum, groupIds[row]);
    }
    if (rowCount < MIN_ROW_COUNT || maximum - minimum >= MAX_GROUP_RANGE) {
      return null;
    }
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] -= minimum;
    }
    partitioner.partitionRows(groupIds, rowCount);
    runs.clear();
    for (int offset = 0; offset <= maximum - minimum; offset++) {
      runs.appendRun(minimum + offset, partitioner.getRowCount(offset));
    }
    Batch arguments =
        selector.selectRows(batch.selectColumns(argumentIndexes), partitioner.getRows(), rowCount);
    Vector[] vectors = new Vector[batch.getColumnCount()];
    Arrays.setAll(vectors, batch::getVector);
    for (int i = 0; i < argumentIndexes.length; i++) {
      vectors[argumentIndexes[i]] = arguments.getVector(i);
    }
    return new Batch(rowCount, vectors);
  }
}
