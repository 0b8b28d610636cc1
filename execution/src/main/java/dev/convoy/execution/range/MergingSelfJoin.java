package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.RowBuffer;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RangeSelfJoin} on rows that arrive in long <em>runs</em> with equal keys and
 * role and ascending positions, as those of an index do. The right runs of each key are merged as
 * ranges of rows, and the left rows stay in their batches.
 */
final class MergingSelfJoin implements BatchSource {
  /** With shorter runs, sorting is faster. */
  private static final int MIN_ROWS_PER_RUN = 8;

  private static final int EXEMPT_RUN_COUNT = 32;

  /** Left rows of one batch with equal keys. */
  private record LeftRun(int group, int start, int end) {}

  private record LeftBatch(Batch batch, List<LeftRun> runs) {}

  private final RangeSelfJoin node;
  private final List<Column> layout;
  private final List<Column> payload;
  private final int[] payloadIndexes;
  private final int[] keyIndexes;
  private final int roleIndex;
  private final int[] outputIndexes;
  private final GroupIdTable groups;
  private final List<List<RowRange>> rightRuns = new ArrayList<>();
  private final Queue<LeftBatch> leftBatches = new ArrayDeque<>();
  private final RowSelector selector;
  private final RowSelector keySelector;
  private final GroupRuns runs = new GroupRuns();
  private final int[] scratch = new int[Batch.MAX_ROW_COUNT];
  private int[] rightStarts = new int[0];
  private @Nullable SelfJoinRanges ranges;
  private int remainingRunCount;

  private MergingSelfJoin(RangeSelfJoin node, int rowCount) {
    this.node = node;
    layout = node.input().getOutputColumns();
    payload = SelfJoinRanges.getRightColumns(node);
    List<Column> keys = SelfJoinOperator.getKeys(node);
    payloadIndexes = ColumnLayout.getIndexes(layout, payload);
    keyIndexes = ColumnLayout.getIndexes(layout, keys);
    roleIndex = ColumnLayout.getIndex(layout, node.role());
    outputIndexes = ColumnLayout.getIndexes(layout, node.columns());
    groups = new GroupIdTable(ColumnLayout.getTypes(keys));
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    keySelector = new RowSelector(ColumnLayout.getTypes(keys));
    remainingRunCount = EXEMPT_RUN_COUNT + rowCount / MIN_ROWS_PER_RUN;
  }

  /** Returns the join of {@code rows}, or null if they must be sorted. */
  static @Nullable BatchSource tryCreate(
      RangeSelfJoin node, RowBuffer rows, OperatorContext context) {
    SortKey order = node.order().getFirst();
    if (node.order().size() > 1
        || order.isDescending()
        || order.column().type().getPhysicalType() != PhysicalType.LONG) {
      return null;
    }
    MergingSelfJoin join = new MergingSelfJoin(node, rows.getRowCount());
    for (Batch batch : rows.getBatches()) {
      context.checkpoint();
      if (!join.tryAddRuns(batch)) {
        return null;
      }
    }
    return join.tryMergeRightRuns(context) ? join : null;
  }

  private boolean tryAddRuns(Batch batch) {
    Vector[] vectors = new Vector[payloadIndexes.length];
    Arrays.setAll(vectors, index -> batch.getVector(payloadIndexes[index]).flatten());
    Batch right = new Batch(batch.getRowCount(), vectors);
    Batch keys = batch.selectColumns(keyIndexes);
    Vector roles = batch.getVector(roleIndex);
    if (vectors[0].mayHaveNulls()
        || !tryFindRuns(
            keys.appendColumns(new Batch(batch.getRowCount(), roles)),
            ((LongVector) vectors[0]).getValues())) {
      return false;
    }
    Batch runKeys = keySelector.selectRows(keys, runs.getStarts(), runs.getRunCount());
    groups.insertGroups(runKeys, runs.getGroupIds());
    while (rightRuns.size() < groups.getGroupCount()) {
      rightRuns.add(new ArrayList<>());
    }
    List<LeftRun> leftRuns = new ArrayList<>();
    for (int run = 0; run < runs.getRunCount(); run++) {
      int group = runs.getGroupIds()[run];
      int start = runs.getStarts()[run];
      int end = runs.getStarts()[run + 1];
      long role = (Long) requireNonNull(roles.getValue(start));
      if ((role & RangeSelfJoin.LEFT) != 0) {
        leftRuns.add(new LeftRun(group, start, end));
      }
      if ((role & RangeSelfJoin.RIGHT) != 0 && canMatch(runKeys, run)) {
        rightRuns.get(group).add(new RowRange(right, start, end));
      }
    }
    if (!leftRuns.isEmpty()) {
      leftBatches.add(new LeftBatch(batch, leftRuns));
    }
    return true;
  }

  /** Returns false if there are too many runs. */
  private boolean tryFindRuns(Batch keysAndRoles, long[] positions) {
    RunFinder finder = new RunFinder(keysAndRoles);
    runs.clear();
    for (int start = 0, end; start < keysAndRoles.getRowCount(); start = end) {
      end = NaturalMergeSort.findAscendingEnd(positions, start, finder.findEnd(start));
      runs.appendRun(0, end - start);
    }
    remainingRunCount -= runs.getRunCount();
    return remainingRunCount >= 0;
  }

  private boolean canMatch(Batch keys, int row) {
    for (int index = 0; index < keys.getColumnCount(); index++) {
      if (keys.getVector(index).isNull(row) && !node.keys().get(index).isNullSafe()) {
        return false;
      }
    }
    return true;
  }

  private boolean tryMergeRightRuns(OperatorContext context) {
    RunMerger merger = new RunMerger();
    rightStarts = new int[rightRuns.size() + 1];
    for (int group = 0; group < rightRuns.size(); group++) {
      rightStarts[group + 1] = rightStarts[group] + RowRange.countRows(rightRuns.get(group));
      merger.addKey(rightRuns.get(group));
    }
    List<RowRange> merged = merger.finishRanges();
    if (merged.isEmpty()) {
      return false;
    }
    rightRuns.clear();
    ranges =
        new SelfJoinRanges(
            node,
            RowRange.concatenateColumn(merged, 0, payload.getFirst().type()),
            node.aggregates().stream()
                .map(call -> createAggregator(call, merged, context))
                .toList(),
            layout,
            context);
    return true;
  }

  private RangeAggregator createAggregator(
      AggregateCall call, List<RowRange> merged, OperatorContext context) {
    context.checkpoint();
    RangeAggregator prefixSums = PrefixAggregator.tryCreate(call, payload, merged);
    if (prefixSums != null) {
      return prefixSums;
    }
    List<Column> columns = List.copyOf(RangeJoins.getReadColumns(List.of(call)));
    Vector[] vectors =
        columns.stream()
            .map(
                column ->
                    RowRange.concatenateColumn(merged, payload.indexOf(column), column.type()))
            .toArray(Vector[]::new);
    return SelfJoinRanges.createAggregator(
        call, columns, new Batch(RowRange.countRows(merged), vectors), context);
  }

  @Override
  public @Nullable Batch readBatch() {
    LeftBatch left = leftBatches.poll();
    if (left == null) {
      return null;
    }
    runs.clear();
    for (LeftRun run : left.runs) {
      runs.appendRun(run.group, run.end - run.start);
    }
    Batch rows =
        runs.getStarts()[runs.getRunCount()] == left.batch.getRowCount()
            ? left.batch
            : selectLeftRows(left);
    return rows.selectColumns(outputIndexes)
        .appendColumns(requireNonNull(ranges).aggregateRuns(rows, runs, rightStarts));
  }

  private Batch selectLeftRows(LeftBatch left) {
    int rowCount = 0;
    for (LeftRun run : left.runs) {
      for (int row = run.start; row < run.end; row++) {
        scratch[rowCount++] = row;
      }
    }
    return selector.selectRows(left.batch, scratch, rowCount);
  }

  @Override
  public void close() {}
}
