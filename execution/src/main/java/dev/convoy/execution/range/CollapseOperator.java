package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.CallAccumulator;
import dev.convoy.execution.buffer.RowBuffer;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluates {@link RangeCollapse}. A <em>cut</em> is the first position above a bound. With the
 * cuts sorted by key and position, the interval of a row is the index of the next cut.
 */
public final class CollapseOperator {
  /** The accumulator group of the rows that no range contains. */
  private static final int DISCARDED = 0;

  private static final int CURSOR_SIZE = 3;

  /** Two cuts, their sort, a cursor and the results of two intervals. */
  private static final int BYTES_PER_RANGE = 160;

  private final RangeCollapse node;
  private final List<Column> rowLayout;
  private final List<Column> rowKeys;
  private final GroupIdTable groups;
  private final int[] cutStarts;
  private final LongVector cuts;
  private final List<CallAccumulator> accumulators;
  private final BatchBuilder representatives;

  /** For each interval, its group in the accumulators; {@link #DISCARDED} while it has none. */
  private final int[] resultIds;

  /**
   * For each key, the interval of its last row: the first position, the last position and the
   * accumulator group. Rows usually arrive in position order.
   */
  private final long[] cursors;

  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final int[] newRows = new int[Batch.MAX_ROW_COUNT];
  private int newCount;

  public static BatchSource create(
      RangeCollapse node, BatchSource rows, BatchSource ranges, OperatorContext context) {
    MemoryReservation reservation = context.createReservation();
    return Concatenation.defer(
        () -> {
          RowBuffer buffer = new RowBuffer(ColumnLayout.getTypes(node.ranges().getOutputColumns()));
          for (Batch batch = ranges.readBatch(); batch != null; batch = ranges.readBatch()) {
            buffer.addBatch(batch);
          }
          boolean collapses =
              buffer.getRowCount() < node.rangeLimit()
                  && reservation.tryResize(
                      buffer.getRetainedBytes() + (long) BYTES_PER_RANGE * buffer.getRowCount());
          if (!collapses) {
            return passRows(node, rows);
          }
          return node.secondRange() == null
              ? new CollapseOperator(node, buffer.removeRows(), context).collapseRows(rows, context)
              : PositionRounder.collapseRows(node, buffer.removeRows(), rows, context);
        },
        () -> {
          rows.close();
          ranges.close();
          reservation.close();
        });
  }

  /** Returns each row with the partial results of itself alone. */
  private static BatchSource passRows(RangeCollapse node, BatchSource rows) {
    List<Column> layout = node.rows().getOutputColumns();
    int[] outputIndexes = ColumnLayout.getIndexes(layout, node.getRowColumns());
    int[] groupIds = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();
    return new MapOperator(
        rows,
        batch -> {
          List<CallAccumulator> accumulators = createAccumulators(node);
          for (CallAccumulator accumulator : accumulators) {
            accumulator.ensureGroupCount(batch.getRowCount());
            accumulator.addRows(batch, groupIds);
          }
          return batch
              .selectColumns(outputIndexes)
              .appendColumns(getResults(node, accumulators, 0, batch.getRowCount()));
        });
  }

  private static List<CallAccumulator> createAccumulators(RangeCollapse node) {
    return node.aggregates().stream()
        .map(call -> CallAccumulator.create(call, node.rows().getOutputColumns()))
        .toList();
  }

  private static Batch getResults(
      RangeCollapse node, List<CallAccumulator> accumulators, int firstGroupId, int count) {
    FlatVector[] results = new FlatVector[accumulators.size()];
    for (int index = 0; index < results.length; index++) {
      results[index] = FlatVector.create(node.aggregates().get(index).output().type());
      accumulators.get(index).ensureGroupCount(firstGroupId + count);
      accumulators.get(index).appendResults(firstGroupId, count, results[index]);
    }
    return new Batch(count, results);
  }

  private CollapseOperator(RangeCollapse node, Batch ranges, OperatorContext context) {
    this.node = node;
    rowLayout = node.rows().getOutputColumns();
    rowKeys = node.keys().stream().map(JoinKey::right).toList();
    List<Column> rangeLayout = node.ranges().getOutputColumns();
    List<Column> rangeKeys = node.keys().stream().map(JoinKey::left).toList();
    groups = new GroupIdTable(ColumnLayout.getTypes(rangeKeys));
    int[] rangeGroupIds = new int[ranges.getRowCount()];
    groups.insertGroups(
        ranges.selectColumns(ColumnLayout.getIndexes(rangeLayout, rangeKeys)), rangeGroupIds);
    Column position = node.range().position();
    LongVector unsortedCuts = new LongVector(position.type());
    int[] cutGroupIds = new int[2 * rangeGroupIds.length];
    listCuts(
        node.range(),
        ranges,
        rangeLayout,
        (row, cut) -> {
          cutGroupIds[unsortedCuts.getRowCount()] = rangeGroupIds[row];
          unsortedCuts.appendLong(cut);
        });
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(
            new Batch(unsortedCuts.getRowCount(), unsortedCuts),
            cutGroupIds,
            groups.getGroupCount(),
            new RowOrder(List.of(position), List.of(new SortKey(position, false, false))),
            context);
    cutStarts = sorted.starts();
    cuts = requireNonNull(sorted.firstKeys());
    resultIds = new int[cuts.getRowCount() + groups.getGroupCount()];
    cursors = new long[groups.getGroupCount() * CURSOR_SIZE];
    for (int cursor = 0; cursor < cursors.length; cursor += CURSOR_SIZE) {
      cursors[cursor] = Long.MAX_VALUE;
    }
    accumulators = createAccumulators(node);
    representatives = new BatchBuilder(ColumnLayout.getTypes(node.getRowColumns()));
  }

  interface CutConsumer {
    void acceptCut(int row, long cut);
  }

  /** Passes the cuts of each row of {@code ranges} to {@code consumer}. */
  static void listCuts(
      RangeCondition range, Batch ranges, List<Column> rangeLayout, CutConsumer consumer) {
    for (boolean isLower : new boolean[] {true, false}) {
      RangeBound bound = isLower ? range.lower() : range.upper();
      if (bound == null) {
        continue;
      }
      LongVector values =
          (LongVector)
              ranges.getVector(ColumnLayout.getIndex(rangeLayout, bound.column())).flatten();
      long offset = isLower == bound.isInclusive() ? 0 : 1;
      for (int row = 0; row < ranges.getRowCount(); row++) {
        // No position lies above the greatest long.
        if (!values.isNull(row) && values.getValues()[row] <= Long.MAX_VALUE - offset) {
          consumer.acceptCut(row, values.getValues()[row] + offset);
        }
      }
    }
  }

  private BatchSource collapseRows(BatchSource input, OperatorContext context) {
    int[] keyIndexes = ColumnLayout.getIndexes(rowLayout, rowKeys);
    int[] outputIndexes = ColumnLayout.getIndexes(rowLayout, node.getRowColumns());
    int positionIndex = ColumnLayout.getIndex(rowLayout, node.range().position());
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      groups.findGroups(batch.selectColumns(keyIndexes), groupIds);
      assignResultIds((LongVector) batch.getVector(positionIndex).flatten(), batch.getRowCount());
      representatives.appendSelected(batch.selectColumns(outputIndexes), newRows, 0, newCount);
      for (CallAccumulator accumulator : accumulators) {
        accumulator.ensureGroupCount(representatives.getRowCount() + 1);
        accumulator.addRows(batch, groupIds);
      }
    }
    return new BatchSlicer(
        representatives
            .toBatch()
            .appendColumns(getResults(node, accumulators, 1, representatives.getRowCount())));
  }

  /**
   * Replaces the keys in {@code groupIds} by accumulator groups, and lists the rows that start a
   * group in {@code newRows}.
   */
  private void assignResultIds(LongVector positions, int rowCount) {
    long[] values = positions.getValues();
    newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int key = groupIds[row];
      if (key == GroupIdTable.NOT_FOUND || positions.isNull(row)) {
        groupIds[row] = DISCARDED;
        continue;
      }
      int cursor = key * CURSOR_SIZE;
      if (values[row] < cursors[cursor] || values[row] > cursors[cursor + 1]) {
        moveCursor(key, positions, row);
      }
      groupIds[row] = (int) cursors[cursor + 2];
    }
  }

  private void moveCursor(int key, LongVector positions, int row) {
    int start = cutStarts[key];
    int end = cutStarts[key + 1];
    int next = SortedSearch.findBoundary(cuts, start, end, false, positions, row, false);
    // No range starts before the first cut of its key. None ends after the last, unless its cut may
    // be missing.
    RangeBound upper = node.range().upper();
    boolean isOutside =
        (next == start && node.range().lower() != null)
            || (next == end && upper != null && !upper.isInclusive());
    if (!isOutside && resultIds[next + key] == DISCARDED) {
      newRows[newCount++] = row;
      resultIds[next + key] = representatives.getRowCount() + newCount;
    }
    int cursor = key * CURSOR_SIZE;
    cursors[cursor] = next == start ? Long.MIN_VALUE : cuts.getValues()[next - 1];
    cursors[cursor + 1] = next == end ? Long.MAX_VALUE : cuts.getValues()[next] - 1;
    cursors[cursor + 2] = resultIds[next + key];
  }
}
