package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Divides a batch into runs, for {@link RangeSlices}. The rows of a run have either no slice, or
 * equal keys, role and slice.
 */
final class SliceClassifier {
  /** The receiver of a row that has no slice, and stays where it is. */
  static final int NO_RECEIVER = -1;

  private final SliceOwners owners;
  private final TimeSlices timeSlices;
  private final SpreadKeyHashes spreadKeys;
  private final int[] keyAndRoleIndexes;
  private final int positionIndex;

  // The group id of a run is the worker that receives it.
  private final GroupRuns runs = new GroupRuns();

  SliceClassifier(RangeSlices node, SliceOwners owners) {
    List<Column> layout = node.input().getOutputColumns();
    RangeSlices.Definition definition = node.definition();
    this.owners = owners;
    timeSlices = owners.slices;
    spreadKeys = new SpreadKeyHashes(definition.spreadKeys());
    keyAndRoleIndexes =
        ColumnLayout.getIndexes(
            layout, ImmutableLists.concatenate(definition.keys(), List.of(definition.role())));
    positionIndex = ColumnLayout.getIndex(layout, definition.position());
  }

  void classifyRows(Batch batch) {
    RunFinder finder = new RunFinder(batch.selectColumns(keyAndRoleIndexes));
    Vector keys = batch.getVector(keyAndRoleIndexes[0]);
    LongVector positions = (LongVector) batch.getVector(positionIndex).flatten();
    runs.clear();
    for (int start = 0, end; start < batch.getRowCount(); start = end) {
      end = finder.findEnd(start);
      long hash = hashKey(keys, start);
      if (spreadKeys.containsHash(hash)) {
        addSlices(hash, positions, start, end);
      }
    }
    skipRows(batch.getRowCount());
  }

  private static long hashKey(Vector keys, int row) {
    return switch (keys) {
      case FlatVector flat -> VectorHasher.hashRow(flat, row);
      case ConstantVector constant -> VectorHasher.hashRow(constant.getSingleRow(), 0);
      case DictionaryVector encoded ->
          VectorHasher.hashRow(encoded.getDictionary(), encoded.getIndexes()[row]);
    };
  }

  /** Gives no slice to the rows between the last run and {@code end}. */
  private void skipRows(int end) {
    runs.appendRun(NO_RECEIVER, end - getStart(getRunCount()));
  }

  private void addSlices(long keyHash, LongVector positions, int start, int end) {
    for (int row = start; row < end; ) {
      if (positions.isNull(row)) {
        row++;
        continue;
      }
      int sliceEnd = findSliceEnd(positions, row, end);
      skipRows(row);
      runs.appendRun(
          owners.getWorker(keyHash, timeSlices.getSlice(positions.getValues()[row])),
          sliceEnd - row);
      row = sliceEnd;
    }
  }

  private int findSliceEnd(LongVector positions, int start, int end) {
    long[] values = positions.getValues();
    boolean[] nulls = positions.getNulls();
    long first = values[start];
    // An overflow only ends the run early.
    long limit = first + timeSlices.getRemainingLength(first);
    for (int row = start + 1; row < end; row++) {
      if (values[row] < first || values[row] >= limit || (nulls != null && nulls[row])) {
        return row;
      }
    }
    return end;
  }

  int getRunCount() {
    return runs.getRunCount();
  }

  /** Returns the first row of {@code run}, or for the run count the row count. */
  int getStart(int run) {
    return runs.getStarts()[run];
  }

  int getReceiver(int run) {
    return runs.getGroupIds()[run];
  }

  /** Returns whether {@code run} is resident on {@code worker}. */
  boolean isResident(int run, int worker) {
    return getReceiver(run) == NO_RECEIVER || getReceiver(run) == worker;
  }

  /**
   * Returns the runs of {@code batch}, which was classified last, that {@code isSelected} accepts.
   */
  Batch selectRuns(Batch batch, IntPredicate isSelected, RowSelector selector) {
    int count = 0;
    for (int run = 0; run < getRunCount(); run++) {
      count += isSelected.test(run) ? getStart(run + 1) - getStart(run) : 0;
    }
    if (count == batch.getRowCount()) {
      return batch;
    }
    int[] rows = new int[count];
    for (int run = 0, index = 0; index < count; run++) {
      if (isSelected.test(run)) {
        for (int row = getStart(run), end = getStart(run + 1); row < end; row++) {
          rows[index++] = row;
        }
      }
    }
    return selector.selectRows(batch, rows, count);
  }
}
