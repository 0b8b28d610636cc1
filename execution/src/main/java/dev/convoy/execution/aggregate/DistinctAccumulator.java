package dev.convoy.execution.aggregate;

import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Passes on the first occurrence of each argument tuple in each group. Cannot merge or reset
 * groups.
 */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator accumulator;
  private final GroupIdTable seenTuples;
  private final LongVector groupIdVector = new LongVector(SqlType.INTEGER);
  private final BatchBuilder newArguments;
  private final int[] ids = new int[Batch.MAX_ROW_COUNT];

  DistinctAccumulator(Accumulator accumulator, List<SqlType> argumentTypes) {
    this.accumulator = accumulator;
    List<SqlType> tupleTypes = new ArrayList<>(argumentTypes);
    tupleTypes.add(SqlType.INTEGER);
    this.seenTuples = new GroupIdTable(tupleTypes);
    this.newArguments = new BatchBuilder(argumentTypes);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    accumulator.ensureGroupCount(groupCount);
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    int rowCount = arguments.getRowCount();
    groupIdVector.reset(rowCount);
    for (int row = 0; row < rowCount; row++) {
      groupIdVector.getValues()[row] = groupIds[row];
    }
    Vector[] tuple = new Vector[arguments.getColumnCount() + 1];
    Arrays.setAll(
        tuple, i -> i < arguments.getColumnCount() ? arguments.getVector(i) : groupIdVector);
    int previousCount = seenTuples.getGroupCount();
    seenTuples.insertGroups(new Batch(rowCount, tuple), ids);
    int newCount = seenTuples.getGroupCount() - previousCount;
    int[] newRows = seenTuples.getNewRows();
    for (int i = 0; i < newCount; i++) {
      ids[i] = groupIds[newRows[i]];
    }
    newArguments.clear();
    newArguments.appendSelected(arguments, newRows, 0, newCount);
    accumulator.addRows(newArguments.toBatch(), ids);
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    throw new UnsupportedOperationException("cannot merge hashed DISTINCT states");
  }

  @Override
  public void resetGroup(int groupId) {
    throw new UnsupportedOperationException("cannot reset a hashed DISTINCT state");
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    accumulator.appendResults(firstGroupId, count, output);
  }

  @Override
  public long getRetainedBytes() {
    return accumulator.getRetainedBytes() + seenTuples.getRetainedBytes();
  }
}
