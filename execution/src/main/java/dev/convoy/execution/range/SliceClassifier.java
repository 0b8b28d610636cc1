package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds the slice and the receiving worker of each row of a batch, for {@link RangeSlices}. */
final class SliceClassifier {
  /** The receiver of a row that has no slice, and stays where it is. */
  static final int NO_RECEIVER = -1;

  final long[] slices = new long[Batch.MAX_ROW_COUNT];
  final int[] receivers = new int[Batch.MAX_ROW_COUNT];

  private final SliceOwners owners;
  private final TimeSlices timeSlices;
  private final SpreadKeyHashes spreadKeys;
  private final int[] keyIndexes;
  private final int positionIndex;
  private final BitSet receiverSet = new BitSet();
  private final long[] keyHashes = new long[Batch.MAX_ROW_COUNT];
  private final VectorHasher hasher = new VectorHasher();

  SliceClassifier(RangeSlices node, SliceOwners owners) {
    List<Column> layout = node.input().getOutputColumns();
    this.owners = owners;
    timeSlices = owners.slices;
    spreadKeys = new SpreadKeyHashes(node.definition().spreadKeys());
    keyIndexes = ColumnLayout.getIndexes(layout, node.definition().keys().subList(0, 1));
    positionIndex = ColumnLayout.getIndex(layout, node.definition().position());
  }

  void classifyRows(Batch batch) {
    // Longs are compared directly, and hashed once for each run.
    LongVector longKeys =
        batch.getVector(keyIndexes[0]) instanceof LongVector longs && !longs.mayHaveNulls()
            ? longs
            : null;
    long[] keys = longKeys == null ? keyHashes : longKeys.getValues();
    if (longKeys == null) {
      hasher.hashRows(batch, keyIndexes, keyHashes);
    }
    LongVector vector = (LongVector) batch.getVector(positionIndex).flatten();
    long[] positions = vector.getValues();
    int rowCount = batch.getRowCount();
    receiverSet.clear();
    int row = 0;
    while (row < rowCount) {
      int start = row;
      long key = keys[row];
      long hash = longKeys == null ? key : VectorHasher.hashRow(longKeys, row);
      if (!spreadKeys.containsHash(hash)) {
        do {
          row++;
        } while (row < rowCount && keys[row] == key);
        Arrays.fill(receivers, start, row, NO_RECEIVER);
        continue;
      }
      long slice = timeSlices.getSlice(positions[row]);
      int receiver = owners.getWorker(hash, slice);
      long first = positions[row];
      // An overflow only ends the run early.
      long limit = first + timeSlices.getRemainingLength(first);
      do {
        row++;
      } while (row < rowCount
          && keys[row] == key
          && positions[row] >= first
          && positions[row] < limit);
      Arrays.fill(slices, start, row, slice);
      Arrays.fill(receivers, start, row, receiver);
      receiverSet.set(receiver);
    }
    for (row = 0; vector.mayHaveNulls() && row < rowCount; row++) {
      receivers[row] = vector.isNull(row) ? NO_RECEIVER : receivers[row];
    }
  }

  boolean hasSpreadKeys() {
    return !receiverSet.isEmpty();
  }

  /** Returns whether all rows of the last batch are certainly resident on {@code worker}. */
  boolean isResident(int worker) {
    return receiverSet.cardinality() == (receiverSet.get(worker) ? 1 : 0);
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
