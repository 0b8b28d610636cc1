package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.TextDictionaries;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of an aggregation in memory: filled with rows, then read in batches. */
final class AggregationTable {
  // With fewer accumulators, clustering a batch costs more than it saves.
  private static final int MIN_CLUSTERED_ACCUMULATOR_COUNT = 3;

  private final int[] keyIndexes;
  private final @Nullable RowClusterer clusterer;
  private final GroupIdTable groups;
  private final GroupStates states;
  private final FlatVector[] results;
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final BatchBuilder selectedRows;
  private final RunDetector runDetector = new RunDetector();
  private final GroupRuns runs = new GroupRuns();
  private final RowSelector keySelector;
  private int[] rows = new int[0];
  private @Nullable Batch outputKeys;
  private int nextOutputGroupId;

  AggregationTable(Aggregate node) {
    List<Column> input = node.input().getOutputColumns();
    keyIndexes = ColumnLayout.getIndexes(input, node.keys());
    groups = new GroupIdTable(ColumnLayout.getTypes(node.keys()));
    states = new GroupStates(node.aggregates(), input);
    results =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    selectedRows = new BatchBuilder(ColumnLayout.getTypes(input));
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
      groups.insertGroups(new Batch(1), groupIds);
      states.ensureGroupCount(1);
    }
  }

  int getGroupCount() {
    return groups.getGroupCount();
  }

  GroupStates getStates() {
    return states;
  }

  long getRetainedBytes() {
    return groups.getRetainedBytes() + states.getRetainedBytes();
  }

  void addRows(Batch batch) {
    Batch keys = batch.selectColumns(keyIndexes);
    if (runDetector.findRuns(keys, runs)) {
      groups.insertGroups(
          keySelector.selectRows(keys, runs.getStarts(), runs.getRunCount()), runs.getGroupIds());
      states.ensureGroupCount(groups.getGroupCount());
      states.addRuns(batch, runs);
    } else {
      groups.insertGroups(keys, groupIds);
      states.ensureGroupCount(groups.getGroupCount());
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
    groups.findGroups(batch.selectColumns(keyIndexes), groupIds);
    if (rows.length == 0) {
      rows = new int[2 * Batch.MAX_ROW_COUNT];
    }
    int foundCount = 0;
    int missingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (groupIds[row] == GroupIdTable.NOT_FOUND) {
        rows[Batch.MAX_ROW_COUNT + missingCount++] = row;
      } else {
        groupIds[foundCount] = groupIds[row];
        rows[foundCount++] = row;
      }
    }
    if (foundCount == 0) {
      return batch;
    }
    states.addRows(selectRows(batch, 0, foundCount), groupIds);
    return selectRows(batch, Batch.MAX_ROW_COUNT, missingCount);
  }

  private Batch selectRows(Batch batch, int offset, int count) {
    selectedRows.clear();
    selectedRows.appendSelected(batch, rows, offset, count);
    return selectedRows.toBatch();
  }

  /** Returns the next groups, or null after the last. */
  @Nullable Batch readGroups() {
    int count = Math.min(Batch.MAX_ROW_COUNT, groups.getGroupCount() - nextOutputGroupId);
    if (count == 0) {
      return null;
    }
    if (outputKeys == null) {
      outputKeys = TextDictionaries.encodeColumns(groups.getGroupKeys());
    }
    for (int i = 0; i < count; i++) {
      groupIds[i] = nextOutputGroupId + i;
    }
    for (int i = 0; i < results.length; i++) {
      results[i].clear();
      states.appendResults(i, nextOutputGroupId, count, results[i]);
    }
    nextOutputGroupId += count;
    return keySelector
        .selectRows(outputKeys, groupIds, count)
        .appendColumns(new Batch(count, results));
  }
}
