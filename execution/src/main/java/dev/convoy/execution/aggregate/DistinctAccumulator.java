package dev.convoy.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the first occurrence of each <em>tuple</em>: the arguments followed by the group id.
 * Cannot merge or reset groups.
 */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator accumulator;
  private final List<SqlType> tupleTypes;
  private final int[] argumentIndexes;
  private final LongVector groupIdVector = new LongVector(SqlType.INTEGER);
  private final RowSelector selector;
  private final int[] ids = new int[Batch.MAX_ROW_COUNT];
  private GroupIdTable seenTuples;
  // The tuples that are not in seenTuples, with duplicates, once that table may no longer grow.
  private @Nullable SpillFile spilledTuples;

  DistinctAccumulator(Accumulator accumulator, List<SqlType> argumentTypes) {
    this.accumulator = accumulator;
    this.tupleTypes = Stream.concat(argumentTypes.stream(), Stream.of(SqlType.INTEGER)).toList();
    this.argumentIndexes = IntStream.range(0, argumentTypes.size()).toArray();
    this.seenTuples = new GroupIdTable(tupleTypes);
    this.selector = new RowSelector(tupleTypes);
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
    Batch tuples = arguments.appendColumns(new Batch(rowCount, groupIdVector));
    if (spilledTuples == null) {
      int previousCount = seenTuples.getGroupCount();
      seenTuples.insertGroups(tuples, ids);
      addTuples(
          selector.selectRows(
              tuples, seenTuples.getNewRows(), seenTuples.getGroupCount() - previousCount));
      return;
    }
    seenTuples.findGroups(tuples, ids);
    int missingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (ids[row] == GroupIdTable.NOT_FOUND) {
        ids[missingCount++] = row;
      }
    }
    spilledTuples.writeBatch(selector.selectRows(tuples, ids, missingCount));
  }

  private void addTuples(Batch tuples) {
    long[] groupIds = ((LongVector) tuples.getVector(argumentIndexes.length)).getValues();
    for (int row = 0; row < tuples.getRowCount(); row++) {
      ids[row] = (int) groupIds[row];
    }
    accumulator.addRows(tuples.selectColumns(argumentIndexes), ids);
  }

  void startSpilling(OperatorContext context) {
    spilledTuples = context.createSpillFile(tupleTypes);
  }

  /** Adds the distinct spilled tuples. No row may be added afterwards. */
  void finishSpilling(OperatorContext context) {
    seenTuples = new GroupIdTable(tupleTypes);
    List<Column> columns =
        IntStream.range(0, tupleTypes.size())
            .mapToObj(id -> new Column(id, "tuple", tupleTypes.get(id)))
            .toList();
    Aggregate distinct = new Aggregate(new Values(columns, List.of()), columns, List.of(), false);
    try (SpillFile file = requireNonNull(spilledTuples);
        BatchSource tuples = AggregateOperator.create(distinct, file.openReader(), context)) {
      for (Batch batch = tuples.readBatch(); batch != null; batch = tuples.readBatch()) {
        addTuples(batch);
      }
    }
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
