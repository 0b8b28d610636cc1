package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
      @Nullable RangeBound lower,
      @Nullable RangeBound upper) {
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
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];

  /** {@code payload} lists the right columns that {@link #getSortedRows} returns. */
  RangeIndex(Condition condition, Batch rows, List<Column> payload, OperatorContext context) {
    this.condition = condition;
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
    BatchBuilder builder = new BatchBuilder(ColumnLayout.getTypes(payload));
    builder.appendSelected(
        rows.selectColumns(ColumnLayout.getIndexes(condition.rightLayout(), payload)),
        sorted.rows(),
        0,
        sorted.rows().length);
    sortedRows = builder.toBatch();
    positions = FlatVector.create(position.type());
    positions.appendSelected(unsortedPositions, sorted.rows(), 0, sorted.rows().length);
  }

  Batch getSortedRows() {
    return sortedRows;
  }

  /** Writes the matches of each left row: the sorted rows {@code [starts[i], ends[i])}. */
  void findRanges(Batch left, int[] starts, int[] ends) {
    groups.findGroups(left.selectColumns(leftKeyIndexes), groupIds);
    boolean isDescending = condition.order().getFirst().isDescending();
    RangeBound first = isDescending ? condition.upper() : condition.lower();
    RangeBound last = isDescending ? condition.lower() : condition.upper();
    FlatVector firstValues = getBoundValues(left, first);
    FlatVector lastValues = getBoundValues(left, last);
    boolean includesFirst = first != null && first.isInclusive();
    boolean includesLast = last != null && last.isInclusive();
    for (int row = 0; row < left.getRowCount(); row++) {
      int group = groupIds[row];
      int start = group < 0 ? 0 : groupStarts[group];
      int end = group < 0 ? 0 : groupStarts[group + 1];
      if (firstValues != null && start < end) {
        start =
            SortedSearch.findBoundary(
                positions, start, end, isDescending, firstValues, row, includesFirst);
      }
      if (lastValues != null) {
        end =
            SortedSearch.findBoundary(
                positions, start, end, isDescending, lastValues, row, !includesLast);
      }
      starts[row] = start;
      ends[row] = end;
    }
  }

  private @Nullable FlatVector getBoundValues(Batch left, @Nullable RangeBound bound) {
    if (bound == null) {
      return null;
    }
    FlatVector values =
        left.getVector(ColumnLayout.getIndex(condition.leftLayout(), bound.column())).flatten();
    excludeNulls(values, groupIds);
    return values;
  }

  private static void excludeNulls(Vector vector, int[] rowGroupIds) {
    for (int row = 0; vector.mayHaveNulls() && row < vector.getRowCount(); row++) {
      if (vector.isNull(row)) {
        rowGroupIds[row] = GroupIdTable.NOT_FOUND;
      }
    }
  }
}
