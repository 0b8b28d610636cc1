package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.ImmutableLists;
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
import java.util.function.IntPredicate;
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
  private final TimeSlices timeSlices;
  private final RowSelector keySelector;
  private final LongVector runSlices = new LongVector(SqlType.BIGINT);
  private final GroupRuns runs = new GroupRuns();
  private Totals totals;
  private boolean isEnded;

  /** The groups by keys and slice, and a row and the merged states of each group. */
  private record Totals(GroupIdTable groups, BatchBuilder rows, List<CallAccumulator> states) {}

  SliceSummarizer(RangeSlices node, BatchSource input, SliceOwners owners, int worker) {
    this.node = node;

    this.input = input;
    this.worker = worker;
    definition = node.definition();
    layout = node.getOutputColumns();
    order = new RowOrder(layout, definition.order());
    classifier = new SliceClassifier(node, owners);
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    timeSlices = owners.slices;
    keySelector = new RowSelector(ColumnLayout.getTypes(definition.keys()));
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
      Batch rightRows = selectRightRows(batch);
      if (rightRows.getRowCount() > 0) {
        addRightRows(rightRows);
      }
      Batch moved =
          classifier.selectRuns(batch, run -> !classifier.isResident(run, worker), selector);
      if (moved.getRowCount() > 0) {
        return BatchSource.of(List.of(moved));
      }
    }
    return totals.groups.getGroupCount() == 0 ? null : new BatchSlicer(removeTotals());
  }

  private Totals createTotals() {
    return new Totals(
        new GroupIdTable(
            ImmutableLists.concatenate(
                ColumnLayout.getTypes(definition.keys()), List.of(SqlType.BIGINT))),
        new BatchBuilder(ColumnLayout.getTypes(layout)),
        definition.merges().stream().map(call -> CallAccumulator.create(call, layout)).toList());
  }

  /** Returns the right rows that have a slice, and stores their runs. */
  private Batch selectRightRows(Batch batch) {
    Vector roles = batch.getVector(ColumnLayout.getIndex(layout, definition.role()));
    IntPredicate isSelected =
        run ->
            classifier.getReceiver(run) != SliceClassifier.NO_RECEIVER
                && ((Long) requireNonNull(roles.getValue(classifier.getStart(run)))
                        & RangeSelfJoin.RIGHT)
                    != 0;
    runs.clear();
    for (int run = 0; run < classifier.getRunCount(); run++) {
      if (isSelected.test(run)) {
        runs.appendRun(0, classifier.getStart(run + 1) - classifier.getStart(run));
      }
    }
    return classifier.selectRuns(batch, isSelected, selector);
  }

  /** Finds the group of each run of {@code selected}. */
  private void insertGroups(Batch selected) {
    long[] positions = getLongs(selected, definition.position());
    runSlices.clear();
    for (int run = 0; run < runs.getRunCount(); run++) {
      runSlices.appendLong(timeSlices.getSlice(positions[runs.getStarts()[run]]));
    }
    Batch keys =
        keySelector.selectRows(
            selected.selectColumns(ColumnLayout.getIndexes(layout, definition.keys())),
            runs.getStarts(),
            runs.getRunCount());
    totals.groups.insertGroups(
        keys.appendColumns(new Batch(runs.getRunCount(), runSlices)), runs.getGroupIds());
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
