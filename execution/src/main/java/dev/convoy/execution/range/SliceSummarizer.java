package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The step {@link RangeSlices.Step#SUMMARIZE}. A slice may get several totals, so it never spills.
 */
final class SliceSummarizer {
  private static final int MAX_GROUP_COUNT = 4 * Batch.MAX_ROW_COUNT;

  private final RangeSlices node;
  private final RangeSlices.Definition definition;
  private final BatchSource input;
  private final int worker;
  private final RowOrder order;
  private final int[] groupRows = new int[MAX_GROUP_COUNT + Batch.MAX_ROW_COUNT];
  private final List<Column> layout;
  private final SliceClassifier classifier;
  private final RowSelector selector;
  private final int[] rows = new int[Batch.MAX_ROW_COUNT];
  private final int[] keyIds = new int[Batch.MAX_ROW_COUNT];
  private final long[] slices = new long[Batch.MAX_ROW_COUNT];
  private final long[] groupCodes = new long[Batch.MAX_ROW_COUNT];
  private final LongVector runCodes = new LongVector(SqlType.BIGINT);
  private final GroupRuns runs = new GroupRuns();
  private Totals totals;
  private boolean isEnded;

  /**
   * The keys, the groups of a key id and a slice, and a row and the merged states of each group.
   */
  private record Totals(
      GroupIdTable keys, GroupIdTable groups, BatchBuilder rows, List<CallAccumulator> states) {}

  SliceSummarizer(RangeSlices node, BatchSource input, SliceOwners owners, int worker) {
    this.node = node;

    this.input = input;
    this.worker = worker;
    definition = node.definition();
    layout = node.getOutputColumns();
    order = new RowOrder(layout, definition.order());
    classifier = new SliceClassifier(node, owners);
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    totals = createTotals();
  }

  BatchSource openOutput() {
    return new Concatenation(this::readNextOutput, input::close);
  }

  private @Nullable BatchSource readNextOutput() {
    while (!isEnded && totals.rows.getRowCount() < MAX_GROUP_COUNT) {
      Batch batch = input.readBatch();
      if (batch == null) {
        isEnded = true;
        break;
      }
      classifier.classifyRows(batch);
      if (!classifier.hasSpreadKeys()) {
        continue;
      }

      Batch rightRows = selectRightRows(batch);
      if (rightRows.getRowCount() > 0) {
        addRightRows(rightRows);
      }
      int count =
          classifier.isResident(worker)
              ? 0
              : classifier.selectRows(batch.getRowCount(), worker, false, rows);
      if (count > 0) {
        return BatchSource.of(List.of(selector.selectRows(batch, rows, count)));
      }
    }
    return totals.groups.getGroupCount() == 0 ? null : new BatchSlicer(removeTotals());
  }

  private Totals createTotals() {
    return new Totals(
        new GroupIdTable(ColumnLayout.getTypes(definition.keys())),
        new GroupIdTable(List.of(SqlType.BIGINT)),
        new BatchBuilder(ColumnLayout.getTypes(layout)),
        definition.merges().stream().map(call -> CallAccumulator.create(call, layout)).toList());
  }

  /** Returns the right rows that have a slice, and stores their slices. */
  private Batch selectRightRows(Batch batch) {
    long[] roles = getLongs(batch, definition.role());

    int count = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (classifier.receivers[row] != SliceClassifier.NO_RECEIVER
          && (roles[row] & RangeSelfJoin.RIGHT) != 0) {
        slices[count] = classifier.slices[row];
        rows[count++] = row;
      }
    }
    return count == batch.getRowCount() ? batch : selector.selectRows(batch, rows, count);
  }

  /** Finds the runs of {@code selected} and their groups . */
  private void insertGroups(Batch selected) {
    totals.keys.insertGroups(
        selected.selectColumns(ColumnLayout.getIndexes(layout, definition.keys())), keyIds);
    for (int row = 0; row < selected.getRowCount(); row++) {
      groupCodes[row] = slices[row] * (2 * MAX_GROUP_COUNT) + keyIds[row];
    }
    runs.findRuns(groupCodes, selected.getRowCount());
    runCodes.clear();
    for (int run = 0; run < runs.getRunCount(); run++) {
      runCodes.appendLong(groupCodes[runs.getStarts()[run]]);
    }
    totals.groups.insertGroups(new Batch(runs.getRunCount(), runCodes), runs.getGroupIds());
  }

  /** Replaces the row of each group by the first one in the order of the join. */
  private void keepFirstRows(Batch selected) {
    FlatVector[] keys = order.getKeyVectors(selected);
    for (int run = 0; run < runs.getRunCount(); run++) {
      int first = runs.getStarts()[run];
      for (int row = first + 1; row < runs.getStarts()[run + 1]; row++) {
        first = order.compareRows(keys, row, keys, first) < 0 ? row : first;
      }
      int group = runs.getGroupIds()[run];
      if (order.compareRows(
              keys, first, order.getKeyVectors(totals.rows.toBatch()), groupRows[group])
          < 0) {
        setGroupRow(group, selected, first);
      }
    }
  }

  private void setGroupRow(int group, Batch selected, int row) {
    groupRows[group] = totals.rows.getRowCount();
    totals.rows.appendRow(selected, row);
  }

  private void addRightRows(Batch selected) {
    int firstNewGroup = totals.groups.getGroupCount();
    insertGroups(selected);
    for (int group = firstNewGroup; group < totals.groups.getGroupCount(); group++) {
      setGroupRow(
          group, selected, runs.getStarts()[totals.groups.getNewRows()[group - firstNewGroup]]);
    }
    if (definition.merges().isEmpty()) {
      keepFirstRows(selected);
    }
    for (CallAccumulator state : totals.states) {
      state.ensureGroupCount(totals.groups.getGroupCount());
      state.addRuns(selected, runs);
    }
  }

  private long[] getLongs(Batch batch, Column column) {
    return ((LongVector) batch.getVector(ColumnLayout.getIndex(layout, column)).flatten())
        .getValues();
  }

  private Batch removeTotals() {
    int groupCount = totals.groups.getGroupCount();
    Map<Column, Vector> vectors =
        SliceOperators.selectVectors(node, totals.rows.toBatch(), groupRows, groupCount);
    for (int index = 0; index < totals.states.size(); index++) {
      Column state = definition.merges().get(index).output();
      FlatVector results = FlatVector.create(state.type());
      totals.states.get(index).appendResults(0, groupCount, results);
      vectors.put(state, results);
    }
    totals = createTotals();
    return SliceOperators.createTotals(node, vectors, SliceOperators.TOTAL_ROLE, groupCount);
  }
}
