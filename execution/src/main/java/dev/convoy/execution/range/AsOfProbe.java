package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import org.jspecify.annotations.Nullable;

/** Joins each left row with the first rows of its range, or with NULLs. */
final class AsOfProbe extends UnaryOperatorBase {
  private final RangeIndex index;
  private final long count;
  private final Batch rightRows;
  private final int nullRow;
  private final RowSelector leftSelector;
  private final RowSelector rightSelector;
  private final int[] starts = new int[Batch.MAX_ROW_COUNT];
  private final int[] ends = new int[Batch.MAX_ROW_COUNT];
  private final int[] leftIndexes = new int[Batch.MAX_ROW_COUNT];
  private final int[] rightIndexes = new int[Batch.MAX_ROW_COUNT];
  private Batch left = new Batch(0);
  private int row;

  AsOfProbe(AsOfJoin node, RangeIndex index, BatchSource input) {
    super(input);
    this.index = index;
    this.count = node.count();
    rightRows = index.getSortedRows();
    nullRow = rightRows.getRowCount();
    for (int column = 0; column < rightRows.getColumnCount(); column++) {
      rightRows.getVector(column).flatten().appendNull();
    }
    leftSelector = new RowSelector(ColumnLayout.getTypes(node.left().getOutputColumns()));
    rightSelector = new RowSelector(rightRows.getTypes());
  }

  @Override
  public @Nullable Batch readBatch() {
    if (row == left.getRowCount() && !readLeft()) {
      return null;
    }
    int pairCount = 0;
    while (row < left.getRowCount() && pairCount < Batch.MAX_ROW_COUNT) {
      leftIndexes[pairCount] = row;
      rightIndexes[pairCount++] = starts[row]++;
      if (starts[row] == ends[row]) {
        row++;
      }
    }
    Batch leftColumns = count <= 1 ? left : leftSelector.selectRows(left, leftIndexes, pairCount);
    return leftColumns.appendColumns(rightSelector.selectRows(rightRows, rightIndexes, pairCount));
  }

  private boolean readLeft() {
    Batch next = input.readBatch();
    if (next == null) {
      return false;
    }
    left = next;
    row = 0;
    index.findRanges(left, starts, ends);
    for (int i = 0; i < left.getRowCount(); i++) {
      int matchCount = (int) Math.min(count, ends[i] - starts[i]);
      starts[i] = matchCount == 0 ? nullRow : starts[i];
      ends[i] = starts[i] + Math.max(1, matchCount);
    }
    return true;
  }
}
