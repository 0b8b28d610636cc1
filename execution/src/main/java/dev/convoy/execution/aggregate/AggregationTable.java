package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.ScratchArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of an aggregation in memory: filled with rows, then read in batches. */
final class AggregationTable {
  // With fewer accumulators, clustering a batch costs more than it saves.
  private static final int MIN_CLUSTERED_ACCUMULATOR_COUNT = 3;

  // The range of the keys counts as stable after a batch in which at most one row in this many
  // starts a group.
  private static final int MIN_STABLE_ROWS_PER_GROUP = 4;

  private final Aggregate node;
  private final boolean allowsDirectAddressing;
  private final int[] keyIndexes;
  private final @Nullable RowClusterer clusterer;
  private final GroupNumbering groups;
  private final FlatVector[] results;
  private int[] groupIds = new int[1];
  private final RowSelector rowSelector;
  private final RunDetector runDetector = new RunDetector();
  private final GroupRuns runs = new GroupRuns();
  private final RowSelector keySelector;
  private final BatchBuilder sliceResults;
  private GroupStates states;
  private int[] rows = new int[0];
  private int[] missingRows = new int[0];
  private int nextOutputGroupId;

  AggregationTable(Aggregate node) {
    List<Column> input = node.input().getOutputColumns();
    keyIndexes = ColumnLayout.getIndexes(input, node.keys());
    this.node = node;
    allowsDirectAddressing =
        node.keys().stream().allMatch(key -> key.type().isEqualityIdentity())
            && node.aggregates().stream()
                .allMatch(call -> !call.isDistinct() && call.findMergingName() != null);
    groups = new GroupNumbering(ColumnLayout.getTypes(node.keys()));
    sliceResults =
        new BatchBuilder(node.aggregates().stream().map(call -> call.output().type()).toList());
    states = new GroupStates(node.aggregates(), input);
    results =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    rowSelector = new RowSelector(ColumnLayout.getTypes(input));
    keySelector = new RowSelector(ColumnLayout.getTypes(node.keys()));
    List<Column> arguments =
        List.copyOf(
            NodeExpressions.getReadColumns(
                new Aggregate(node.input(), List.of(), node.aggregates(), false)));
    clusterer =
        states.getAccumulatorCount() < MIN_CLUSTERED_ACCUMULATOR_COUNT
            ? null
            : new RowClusterer(input, arguments);
    if (keyIndexes.length == 0) {
      groups.assignIds(new Batch(1), groupIds, true);
      states.ensureGroupCount(1);
    }
  }

  /** Returns the number of groups, apart from those that are addressed directly. */
  int getStoredGroupCount() {
    return groups.getStoredGroupCount();
  }

  GroupStates getStates() {
    return states;
  }

  long getRetainedBytes() {
    return groups.getRetainedBytes() + states.getRetainedBytes();
  }

  void addRows(Batch batch) {
    int previousCount = groups.getStoredGroupCount();
    accumulateRows(batch);
    if (allowsDirectAddressing
        && (groups.getStoredGroupCount() - previousCount) * MIN_STABLE_ROWS_PER_GROUP
            <= batch.getRowCount()) {
      int[] newIds = groups.tryAddressDirectly();
      if (newIds != null) {
        GroupStates previous = states;
        states = new GroupStates(node.aggregates(), node.input().getOutputColumns());
        states.ensureGroupCount(groups.getIdCount());
        states.mergeGroups(previous, newIds);
      }
    }
  }

  private void accumulateRows(Batch batch) {
    Batch keys = batch.selectColumns(keyIndexes);
    if (runDetector.findRuns(keys, runs)) {
      groups.assignIds(
          keySelector.selectRows(keys, runs.getStarts(), runs.getRunCount()),
          runs.getGroupIds(),
          true);
      states.ensureGroupCount(groups.getIdCount());
      states.addRuns(batch, runs);
    } else {
      groupIds = ScratchArrays.reserveRows(groupIds, batch.getRowCount());
      groups.assignIds(keys, groupIds, true);
      states.ensureGroupCount(groups.getIdCount());
      Batch clustered = clusterer == null ? null : clusterer.clusterRows(batch, groupIds, runs);
      if (clustered == null) {
        states.addRows(batch, groupIds);
      } else {
        states.addRuns(clustered, runs);
      }
    }
  }

  /** Adds the rows whose group exists, and returns the others, borrowed until the next call. */
  Batch addRowsOfExistingGroups(Batch batch) {
    int rowCount = batch.getRowCount();
    groupIds = ScratchArrays.reserveRows(groupIds, rowCount);
    groups.assignIds(batch.selectColumns(keyIndexes), groupIds, false);
    if (missingRows.length == 0) {
      rows = new int[Batch.MAX_ROW_COUNT];
      missingRows = new int[Batch.MAX_ROW_COUNT];
    }
    int foundCount = separateFoundRows(rowCount);
    if (foundCount == 0) {
      return batch;
    }
    states.addRows(rowSelector.selectRows(batch, rows, foundCount), groupIds);
    return rowSelector.selectRows(batch, missingRows, rowCount - foundCount);
  }

  /** Fills {@code rows} and {@code missingRows}, and keeps the group ids of the former. */
  private int separateFoundRows(int rowCount) {
    int foundCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int groupId = groupIds[row];
      missingRows[row - foundCount] = row;
      rows[foundCount] = row;
      groupIds[foundCount] = groupId;
      foundCount += ~groupId >>> 31;
    }
    return foundCount;
  }

  /** Returns the next groups, or null after the last. */
  @Nullable Batch readGroups() {
    for (FlatVector result : results) {
      result.clear();
    }
    // A text or an array is about as large as its state.
    int maxCount =
        BatchSizes.getMaxRowCount(1 + getRetainedBytes() / Math.max(1, groups.getIdCount()));
    groupIds = ScratchArrays.reserveRows(groupIds, Math.min(maxCount, groups.getIdCount()));
    int count = 0;
    while (count == 0 && nextOutputGroupId < groups.getIdCount()) {
      int endId = groups.getSectionEnd(nextOutputGroupId);
      while (count < maxCount - maxCount / 4 && nextOutputGroupId < endId) {
        count += appendGroups(Math.min(maxCount - count, endId - nextOutputGroupId), count);
      }
    }
    return count == 0
        ? null
        : groups.getKeys(groupIds, count).appendColumns(new Batch(count, results));
  }

  /**
   * Appends the groups among the next {@code idCount} ids to the {@code outputCount} results, and
   * returns their count.
   */
  private int appendGroups(int idCount, int outputCount) {
    int firstId = nextOutputGroupId;
    nextOutputGroupId += idCount;
    if (rows.length < idCount) {
      rows = new int[idCount];
    }
    int count = groups.selectUsedIds(firstId, idCount, rows);
    for (int i = 0; i < count; i++) {
      groupIds[outputCount + i] = firstId + rows[i];
    }
    for (int i = 0; count > 0 && i < results.length; i++) {
      if (count == idCount) {
        states.appendResults(i, firstId, idCount, results[i]);
      } else {
        FlatVector slice = sliceResults.getVector(i);
        slice.clear();
        states.appendResults(i, firstId, idCount, slice);
        results[i].appendSelected(slice, rows, 0, count);
      }
    }
    return count;
  }
}
