package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.SortOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range join whose right rows do not fit in memory. Both sides are sorted on disk, so that
 * successive left rows usually search the same pages of right rows. Time is O((n + m) log m), and
 * memory that of a few pages.
 */
final class SpilledRangeJoin implements BatchSource {
  private final RangeIndex.Condition condition;
  private final BatchSource left;
  private final PagedRows right;
  private final RowOrder leftKeyOrder;
  private final int[] rightKeyIndexes;
  private final int positionIndex;
  private final OperatorContext context;
  private final int[] starts = new int[Batch.MAX_ROW_COUNT];
  private final int[] ends = new int[Batch.MAX_ROW_COUNT];

  SpilledRangeJoin(
      RangeIndex.Condition condition,
      BatchSource leftInput,
      BatchSource rightInput,
      OperatorContext context) {
    this.condition = condition;
    this.context = context;
    SortKey position = condition.order().getFirst();
    List<SortKey> rightOrder = new ArrayList<>(sortAscending(condition.getRightKeys()));
    rightOrder.add(new SortKey(position.column(), position.isDescending(), false));
    rightOrder.addAll(condition.order().subList(1, condition.order().size()));
    right =
        new PagedRows(
            SortOperator.create(rightInput, condition.rightLayout(), rightOrder, context),
            ColumnLayout.getTypes(condition.rightLayout()),
            context);
    List<SortKey> leftOrder = new ArrayList<>(sortAscending(condition.getLeftKeys()));
    leftKeyOrder = new RowOrder(condition.leftLayout(), leftOrder);
    Stream.of(condition.range().upper(), condition.range().lower())
        .filter(Objects::nonNull)
        .forEach(
            bound -> leftOrder.add(new SortKey(bound.column(), position.isDescending(), false)));
    left = SortOperator.create(leftInput, condition.leftLayout(), leftOrder, context);
    rightKeyIndexes = ColumnLayout.getIndexes(condition.rightLayout(), condition.getRightKeys());
    positionIndex = ColumnLayout.getIndex(condition.rightLayout(), position.column());
  }

  private static List<SortKey> sortAscending(List<Column> columns) {
    return columns.stream().map(column -> new SortKey(column, false, false)).toList();
  }

  /**
   * Returns whether the time and memory of {@code calls} do not grow with the length of a range.
   */
  static boolean supportsCalls(List<AggregateCall> calls) {
    return calls.stream().noneMatch(TreeAggregator::isHolistic);
  }

  /**
   * Appends the results of {@code calls}, which may include {@link RangeSelfJoin#FIRST_VALUE}, to
   * each left row.
   */
  static BatchSource createGroupJoin(
      RangeIndex.Condition condition,
      List<AggregateCall> calls,
      BatchSource left,
      BatchSource right,
      OperatorContext context) {
    SpilledRangeJoin join = new SpilledRangeJoin(condition, left, right, context);
    List<RangeAggregator> aggregators = calls.stream().map(join::createAggregator).toList();
    FlatVector[] results =
        calls.stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    return new MapOperator(
        join,
        rows -> {
          for (int index = 0; index < results.length; index++) {
            results[index].clear();
            aggregators
                .get(index)
                .appendResults(join.starts, join.ends, 0, rows.getRowCount(), results[index]);
          }
          return rows.appendColumns(new Batch(rows.getRowCount(), results));
        });
  }

  /** Joins each left row with the first {@code count} rows of its range, or with NULLs. */
  static BatchSource createAsOfJoin(
      RangeIndex.Condition condition,
      long count,
      BatchSource left,
      BatchSource right,
      OperatorContext context) {
    SpilledRangeJoin join = new SpilledRangeJoin(condition, left, right, context);
    BatchBuilder matches = new BatchBuilder(ColumnLayout.getTypes(condition.rightLayout()));
    List<@Nullable Object> nulls = Collections.nCopies(condition.rightLayout().size(), null);
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(condition.leftLayout()));
    return new Concatenation(
        () -> {
          Batch rows = join.readBatch();
          return rows == null
              ? null
              : new FirstMatches(
                  rows,
                  join.starts,
                  join.ends,
                  count,
                  selector,
                  (entries, entryCount) -> {
                    matches.clear();
                    for (int index = 0; index < entryCount; index++) {
                      if (entries[index] == FirstMatches.NONE) {
                        matches.appendValues(nulls);
                      } else {
                        matches.appendRow(
                            join.right.getPage(entries[index]),
                            join.right.getOffset(entries[index]));
                      }
                    }
                    return matches.toBatch();
                  });
        },
        join::close);
  }

  private RangeAggregator createAggregator(AggregateCall call) {
    if (!call.name().equals(RangeSelfJoin.FIRST_VALUE)) {
      return new TreeAggregator(call, condition.rightLayout(), right, context);
    }
    int columnIndex = ColumnLayout.getIndex(condition.rightLayout(), call.arguments().getFirst());
    return (rangeStarts, rangeEnds, from, to, output) -> {
      for (int row = from; row < to; row++) {
        if (rangeStarts[row] == rangeEnds[row]) {
          output.appendNull();
        } else {
          output.appendRow(
              right.getVector(columnIndex, rangeStarts[row]), right.getOffset(rangeStarts[row]));
        }
      }
    };
  }

  PagedRows getRightRows() {
    return right;
  }

  /** Returns the first right row that {@code row} of the last left batch matches. */
  int getRangeStart(int row) {
    return starts[row];
  }

  int getRangeEnd(int row) {
    return ends[row];
  }

  /** Returns the next left rows, and sets {@code starts} and {@code ends} to their matches. */
  @Override
  public @Nullable Batch readBatch() {
    Batch rows = left.readBatch();
    if (rows == null) {
      return null;
    }
    context.checkpoint();
    FlatVector[] keys = leftKeyOrder.getKeyVectors(rows);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (row > 0 && leftKeyOrder.compareRows(keys, row, keys, row - 1) == 0) {
        starts[row] = starts[row - 1];
        ends[row] = ends[row - 1];
      } else {
        findKey(keys, row);
      }
    }
    boolean isDescending = condition.order().getFirst().isDescending();
    for (boolean isStart : new boolean[] {true, false}) {
      RangeBound bound =
          isStart != isDescending ? condition.range().lower() : condition.range().upper();
      if (bound == null) {
        continue;
      }
      FlatVector values =
          rows.getVector(ColumnLayout.getIndex(condition.leftLayout(), bound.column())).flatten();
      int[] narrowed = isStart ? starts : ends;
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (values.isNull(row)) {
          ends[row] = starts[row];
        } else {
          narrowed[row] =
              SortedSearch.findBoundary(
                  right,
                  positionIndex,
                  starts[row],
                  ends[row],
                  isDescending,
                  values,
                  row,
                  isStart == bound.isInclusive());
        }
      }
    }
    return rows;
  }

  /** Finds the right rows that have the key of one left row, and a position. */
  private void findKey(FlatVector[] keys, int row) {
    starts[row] = 0;
    ends[row] = 0;
    for (int index = 0; index < keys.length; index++) {
      if (keys[index].isNull(row) && !condition.keys().get(index).isNullSafe()) {
        return;
      }
    }
    starts[row] =
        right.findFirst(
            0, right.getRowCount(), (page, offset) -> compareKeys(page, offset, keys, row) >= 0);
    ends[row] =
        right.findFirst(
            starts[row],
            right.getRowCount(),
            (page, offset) ->
                compareKeys(page, offset, keys, row) > 0
                    || page.getVector(positionIndex).isNull(offset));
  }

  private int compareKeys(Batch page, int offset, FlatVector[] keys, int row) {
    int order = 0;
    for (int index = 0; order == 0 && index < keys.length; index++) {
      order =
          RowOrder.compareValues(
              leftKeyOrder.getKey(index),
              page.getVector(rightKeyIndexes[index]).flatten(),
              offset,
              keys[index],
              row);
    }
    return order;
  }

  @Override
  public void close() {
    left.close();
    right.close();
  }
}
