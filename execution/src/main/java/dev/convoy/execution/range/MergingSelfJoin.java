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
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RangeSelfJoin} on rows that arrive in long <em>runs</em> with equal keys and
 * role and ascending positions, as those of an index do. The right runs of each key are merged as
 * ranges of rows, and the left rows stay in their batches.
 */
final class MergingSelfJoin implements BatchSource {
  /** With shorter runs, or with runs that interleave more often, sorting is faster. */
  private static final int MIN_ROWS_PER_RUN = 8;

  private static final int MIN_ROWS_PER_SPLIT = 32;
  private static final int EXEMPT_RANGE_COUNT = 32;

  /** Left rows of one batch with equal keys. */
  private record LeftRun(int group, int start, int end) {}

  private record LeftBatch(Batch batch, List<LeftRun> runs) {}

  private final RangeSelfJoin node;
  private final List<Column> layout;
  private final List<Column> payload;
  private final GroupIdTable groups;
  private final List<List<RowRange>> rightRuns = new ArrayList<>();
  private final Queue<LeftBatch> leftBatches = new ArrayDeque<>();
  private final RowSelector selector;
  private final int[] outputIndexes;
  private final int[] scratch = new int[Batch.MAX_ROW_COUNT];
  private int[] rightStarts = new int[0];
  private @Nullable SelfJoinRanges ranges;
  private int remainingRunCount;
  private int remainingSplitCount;

  private MergingSelfJoin(RangeSelfJoin node, int rowCount) {
    this.node = node;
    layout = node.input().getOutputColumns();
    payload = SelfJoinRanges.getRightColumns(node);
    groups = new GroupIdTable(ColumnLayout.getTypes(SelfJoinOperator.getKeys(node)));
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    outputIndexes = ColumnLayout.getIndexes(layout, node.columns());
    remainingRunCount = EXEMPT_RANGE_COUNT + rowCount / MIN_ROWS_PER_RUN;
    remainingSplitCount = EXEMPT_RANGE_COUNT + rowCount / MIN_ROWS_PER_SPLIT;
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
    int rowCount = batch.getRowCount();
    Batch right =
        new Batch(
            rowCount,
            payload.stream()
                .map(column -> getVector(batch, column).flatten())
                .toArray(Vector[]::new));
    if (right.getVector(0).mayHaveNulls()) {
      return false;
    }
    Batch keys =
        batch.selectColumns(ColumnLayout.getIndexes(layout, SelfJoinOperator.getKeys(node)));
    int[] groupIds = scratch;
    groups.insertGroups(keys, groupIds);
    while (rightRuns.size() < groups.getGroupCount()) {
      rightRuns.add(new ArrayList<>());
    }
    long[] positions = ((LongVector) right.getVector(0)).getValues();
    Vector roleVector = getVector(batch, node.role());
    int roleStride = roleVector instanceof ConstantVector ? 0 : 1;
    long[] roles =
        ((LongVector)
                (roleVector instanceof ConstantVector constant
                    ? constant.getSingleRow()
                    : roleVector.flatten()))
            .getValues();
    List<LeftRun> leftRuns = new ArrayList<>();
    int start = 0;
    while (start < rowCount && remainingRunCount-- > 0) {
      int group = groupIds[start];
      long role = roles[start * roleStride];
      int end = start + 1;
      while (end < rowCount
          && groupIds[end] == group
          && positions[end] >= positions[end - 1]
          && roles[end * roleStride] == role) {
        end++;
      }
      if ((role & RangeSelfJoin.LEFT) != 0) {
        leftRuns.add(new LeftRun(group, start, end));
      }
      if ((role & RangeSelfJoin.RIGHT) != 0 && canMatch(keys, start)) {
        rightRuns.get(group).add(new RowRange(right, start, end));
      }
      start = end;
    }
    if (!leftRuns.isEmpty()) {
      leftBatches.add(new LeftBatch(batch, leftRuns));
    }
    return start == rowCount;
  }

  private Vector getVector(Batch batch, Column column) {
    return batch.getVector(ColumnLayout.getIndex(layout, column));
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
    List<RowRange> merged = new ArrayList<>();
    Queue<RowRange> pending =
        new PriorityQueue<>(Comparator.comparingLong(MergingSelfJoin::getFirstPosition));
    rightStarts = new int[rightRuns.size() + 1];
    for (int group = 0; group < rightRuns.size(); group++) {
      rightStarts[group + 1] = rightStarts[group];
      pending.addAll(rightRuns.get(group));
      while (!pending.isEmpty()) {
        RowRange run = pending.remove();
        int end =
            pending.isEmpty()
                ? run.end()
                : SortedSearch.findFirstAbove(
                    getPositions(run), run.start(), run.end(), getFirstPosition(pending.element()));
        merged.add(new RowRange(run.batch(), run.start(), end));
        rightStarts[group + 1] += end - run.start();
        if (end < run.end()) {
          if (remainingSplitCount-- == 0) {
            return false;
          }
          pending.add(new RowRange(run.batch(), end, run.end()));
        }
      }
    }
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

  private static long[] getPositions(RowRange run) {
    return ((LongVector) run.getVector(0)).getValues();
  }

  private static long getFirstPosition(RowRange run) {
    return getPositions(run)[run.start()];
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
    SelfJoinRanges matches = requireNonNull(ranges);
    int rowCount = 0;
    for (LeftRun run : left.runs) {
      matches.setCandidates(
          rowCount,
          rowCount + run.end - run.start,
          rightStarts[run.group],
          rightStarts[run.group + 1]);
      for (int row = run.start; row < run.end; row++) {
        scratch[rowCount++] = row;
      }
    }
    Batch rows =
        rowCount == left.batch.getRowCount()
            ? left.batch
            : selector.selectRows(left.batch, scratch, rowCount);
    return rows.selectColumns(outputIndexes).appendColumns(matches.aggregateRanges(rows));
  }

  @Override
  public void close() {}
}
