package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
  private final OperatorContext context;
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
   * The keys, the groups of a key id and a slice, and the first row and merged states of each
   * group.
   */
  private record Totals(
      GroupIdTable keys,
      GroupIdTable groups,
      BatchBuilder firstRows,
      List<CallAccumulator> states) {}

  SliceSummarizer(
      RangeSlices node,
      BatchSource input,
      int[] shardWorkers,
      int worker,
      OperatorContext context) {
    this.node = node;
    this.context = context;
    this.input = input;
    this.worker = worker;
    definition = node.definition();
    layout = node.getOutputColumns();
    classifier = new SliceClassifier(node, shardWorkers);
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    totals = createTotals();
  }

  BatchSource openOutput() {
    return new Concatenation(this::readNextOutput, input::close);
  }

  private @Nullable BatchSource readNextOutput() {
    while (!isEnded && totals.groups.getGroupCount() < MAX_GROUP_COUNT) {
      Batch batch = input.readBatch();
      if (batch == null) {
        isEnded = true;
        break;
      }
      classifier.classifyRows(batch);
      if (!classifier.hasSpreadKeys()) {
        continue;
      }
      List<Batch> output = new ArrayList<>();
      Batch rightRows = selectRightRows(batch);
      if (rightRows.getRowCount() > 0 && definition.merges().isEmpty()) {
        output.add(selectFirstRows(rightRows));
      } else if (rightRows.getRowCount() > 0) {
        addRightRows(rightRows);
      }
      int count =
          classifier.isResident(worker)
              ? 0
              : classifier.selectRows(batch.getRowCount(), worker, false, rows);
      if (count > 0) {
        output.add(selector.selectRows(batch, rows, count));
      }
      if (!output.isEmpty()) {
        return BatchSource.of(output);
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

  /** Finds the runs of {@code selected} and their groups in {@code target}. */
  private void insertGroups(Batch selected, Totals target) {
    target.keys.insertGroups(
        selected.selectColumns(ColumnLayout.getIndexes(layout, definition.keys())), keyIds);
    for (int row = 0; row < selected.getRowCount(); row++) {
      groupCodes[row] = slices[row] * (2 * MAX_GROUP_COUNT) + keyIds[row];
    }
    runs.findRuns(groupCodes, selected.getRowCount());
    runCodes.clear();
    for (int run = 0; run < runs.getRunCount(); run++) {
      runCodes.appendLong(groupCodes[runs.getStarts()[run]]);
    }
    target.groups.insertGroups(new Batch(runs.getRunCount(), runCodes), runs.getGroupIds());
  }

  /** Returns the first row of each group of one batch as its total. */
  private Batch selectFirstRows(Batch selected) {
    Totals batchTotals = createTotals();
    insertGroups(selected, batchTotals);
    GroupIdTable groups = batchTotals.groups;
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(
            selected,
            runs.getRowGroupIds(),
            groups.getGroupCount(),
            new RowOrder(layout, definition.order()),
            context);
    int[] firstRows = new int[groups.getGroupCount()];
    Arrays.setAll(firstRows, group -> sorted.rows()[sorted.starts()[group]]);
    return SliceOperators.createTotals(
        node,
        SliceOperators.selectVectors(selected, layout, layout, firstRows, firstRows.length),
        SliceOperators.TOTAL_ROLE,
        firstRows.length);
  }

  private void addRightRows(Batch selected) {
    insertGroups(selected, totals);
    for (int index = 0; totals.firstRows.getRowCount() < totals.groups.getGroupCount(); index++) {
      totals.firstRows.appendRow(selected, runs.getStarts()[totals.groups.getNewRows()[index]]);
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
    Map<Column, Vector> vectors = new HashMap<>();
    for (Column column : definition.getIdentifyingColumns()) {
      vectors.put(column, totals.firstRows.getVector(ColumnLayout.getIndex(layout, column)));
    }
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
