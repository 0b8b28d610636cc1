package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;

/** Finds the slice and the receiving worker of each row of a batch, for {@link RangeSlices}. */
final class SliceClassifier {
  /** The receiver of a row that has no slice, and stays where it is. */
  static final int NO_RECEIVER = -1;

  final long[] keyHashes = new long[Batch.MAX_ROW_COUNT];
  final long[] slices = new long[Batch.MAX_ROW_COUNT];
  final int[] receivers = new int[Batch.MAX_ROW_COUNT];

  private final int[] shardWorkers;
  private final TimeSlices timeSlices;
  private final SpreadKeyHashes spreadKeys;
  private final int[] keyIndexes;
  private final int positionIndex;
  private final VectorHasher hasher = new VectorHasher();

  /** {@code shardWorkers} holds the worker of each shard. */
  SliceClassifier(RangeSlices node, int[] shardWorkers) {
    List<Column> layout = node.input().getOutputColumns();
    this.shardWorkers = shardWorkers;
    timeSlices = new TimeSlices(shardWorkers.length);
    spreadKeys = new SpreadKeyHashes(node.definition().spreadKeys());
    keyIndexes = ColumnLayout.getIndexes(layout, node.definition().keys().subList(0, 1));
    positionIndex = ColumnLayout.getIndex(layout, node.definition().position());
  }

  void classifyRows(Batch batch) {
    hasher.hashRows(batch, keyIndexes, keyHashes);
    LongVector vector = (LongVector) batch.getVector(positionIndex).flatten();
    long[] positions = vector.getValues();
    int rowCount = batch.getRowCount();
    int row = 0;
    while (row < rowCount) {
      long hash = keyHashes[row];
      if (!spreadKeys.containsHash(hash)) {
        receivers[row++] = NO_RECEIVER;
        continue;
      }
      long slice = timeSlices.getSlice(positions[row]);
      int receiver = shardWorkers[timeSlices.getShard(hash, slice)];
      long first = positions[row];
      long length = timeSlices.getRemainingLength(first);
      do {
        slices[row] = slice;
        receivers[row++] = receiver;
      } while (row < rowCount
          && keyHashes[row] == hash
          && positions[row] >= first
          && Long.compareUnsigned(positions[row] - first, length) < 0);
    }
    for (row = 0; vector.mayHaveNulls() && row < rowCount; row++) {
      receivers[row] = vector.isNull(row) ? NO_RECEIVER : receivers[row];
    }
  }

  /**
   * Lists the rows of the last batch that are resident on {@code worker}, or else the others, and
   * returns their count.
   */
  int selectRows(int rowCount, int worker, boolean isResident, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if ((receivers[row] == NO_RECEIVER || receivers[row] == worker) == isResident) {
        rows[count++] = row;
      }
    }
    return count;
  }
}
