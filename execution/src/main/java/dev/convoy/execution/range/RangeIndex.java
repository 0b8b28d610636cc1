package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.RowBuffer;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The right rows of a range join, sorted by key and position. Finds the matches of left rows as
 * index ranges.
 */
final class RangeIndex {
  /** The join condition. The first column of {@code order} is the position. */
  record Condition(
      List<Column> leftLayout,
      List<Column> rightLayout,
      List<JoinKey> keys,
      List<SortKey> order,
      RangeCondition range) {
    List<Column> getLeftKeys() {
      return keys.stream().map(JoinKey::left).toList();
    }

    List<Column> getRightKeys() {
      return keys.stream().map(JoinKey::right).toList();
    }
  }

  private final Condition condition;
  private final int[] leftKeyIndexes;
  private final GroupIdTable groups;
  private final int[] groupStarts;
  private final Batch sortedRows;
  private final FlatVector positions;
  private final OperatorContext context;

  /** {@code payload} lists the right columns that {@link #getSortedRows} returns. */
  RangeIndex(Condition condition, Batch rows, List<Column> payload, OperatorContext context) {
    this.condition = condition;
    this.context = context;
    leftKeyIndexes = ColumnLayout.getIndexes(condition.leftLayout(), condition.getLeftKeys());
    groups = new GroupIdTable(ColumnLayout.getTypes(condition.getRightKeys()));
    Batch keys =
        rows.selectColumns(
            ColumnLayout.getIndexes(condition.rightLayout(), condition.getRightKeys()));
    Column position = condition.order().getFirst().column();
    Vector unsortedPositions =
        rows.getVector(ColumnLayout.getIndex(condition.rightLayout(), position));
    int[] rowGroupIds = new int[rows.getRowCount()];
    groups.insertGroups(keys, rowGroupIds);
    excludeNulls(unsortedPositions, rowGroupIds);
    for (int i = 0; i < keys.getColumnCount(); i++) {
      if (!condition.keys().get(i).isNullSafe()) {
        excludeNulls(keys.getVector(i), rowGroupIds);
      }
    }
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(
            rows,
            rowGroupIds,
            groups.getGroupCount(),
            new RowOrder(condition.rightLayout(), condition.order()),
            context);
    groupStarts = sorted.starts();
    sortedRows = sorted.selectRows(rows, condition.rightLayout(), payload, position);
    positions =
        (payload.contains(position)
                ? sortedRows.getVector(payload.indexOf(position))
                : sorted
                    .selectRows(rows, condition.rightLayout(), List.of(position), position)
                    .getVector(0))
            .flatten();
  }

  Batch getSortedRows() {
    return sortedRows;
  }

  /** Writes the matches of each left row: the sorted rows {@code [starts[i], ends[i])}. */
  void findRanges(Batch left, int[] starts, int[] ends) {
    groups.findGroups(left.selectColumns(leftKeyIndexes), ends);
    for (int row = 0; row < left.getRowCount(); row++) {
      int group = ends[row];
      starts[row] = group < 0 ? 0 : groupStarts[group];
      ends[row] = group < 0 ? 0 : groupStarts[group + 1];
    }
    SortedSearch.narrowRanges(
        positions,
        condition.order().getFirst().isDescending(),
        condition.range(),
        left,
        condition.leftLayout(),
        starts,
        ends);
  }

  /**
   * Returns {@code left} in long runs that are ordered as this index is, if the index is too large
   * for the cache. Searches then advance through it instead of missing the cache at each step.
   */
  BatchSource orderProbeRows(BatchSource left) {
    RangeBound bound =
        condition.range().upper() != null ? condition.range().upper() : condition.range().lower();
    if (bound == null || sortedRows.getRowCount() < RangeGroupJoin.MIN_MERGED_ROW_COUNT) {
      return left;
    }
    RowOrder order =
        new RowOrder(
            condition.leftLayout(),
            List.of(
                new SortKey(bound.column(), condition.order().getFirst().isDescending(), false)));
    return mapLargeBatches(
        left,
        1,
        rows -> {
          int[] groupIds = new int[rows.getRowCount()];
          groups.findGroups(rows.selectColumns(leftKeyIndexes), groupIds);
          // Rows without a group come first.
          Arrays.setAll(groupIds, row -> groupIds[row] - GroupIdTable.NOT_FOUND);
          return new BatchSlicer(
              rows,
              RowSorter.sortGroups(rows, groupIds, groups.getGroupCount() + 1, order, context)
                  .rows(),
              rows.getRowCount());
        });
  }

  /**
   * Passes {@code left} to {@code mapper} in batches about as large as this index, for searches
   * that read the whole index once per call. Each left row makes up to {@code searchCount}
   * searches.
   */
  BatchSource mapLargeBatches(
      BatchSource left, long searchCount, Function<Batch, BatchSource> mapper) {
    long targetRowCount = sortedRows.getRowCount() / Math.max(1, searchCount);
    RowBuffer rows = new RowBuffer(ColumnLayout.getTypes(condition.leftLayout()));
    MemoryReservation reservation = context.createReservation();
    boolean[] isEnded = {false};
    return new Concatenation(
        () -> {
          while (!isEnded[0] && rows.getRowCount() <= targetRowCount) {
            Batch batch = left.readBatch();
            if (batch == null) {
              isEnded[0] = true;
            } else {
              rows.addBatch(batch);
            }
          }
          reservation.resize(2 * rows.getRetainedBytes());
          return rows.getRowCount() == 0 ? null : mapper.apply(rows.removeRows());
        },
        () -> {
          left.close();
          reservation.close();
        });
  }

  private static void excludeNulls(Vector vector, int[] rowGroupIds) {
    for (int row = 0; vector.mayHaveNulls() && row < vector.getRowCount(); row++) {
      if (vector.isNull(row)) {
        rowGroupIds[row] = GroupIdTable.NOT_FOUND;
      }
    }
  }
}
