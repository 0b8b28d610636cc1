package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** An ordering of the rows of batches with one layout. */
public final class RowOrder {
  private final SortKey[] keys;
  private final int[] columnIndexes;

  public RowOrder(List<Column> layout, List<SortKey> order) {
    keys = order.toArray(SortKey[]::new);
    columnIndexes = ColumnLayout.getIndexes(layout, order.stream().map(SortKey::column).toList());
  }

  public int getKeyCount() {
    return keys.length;
  }

  public SortKey getKey(int keyIndex) {
    return keys[keyIndex];
  }

  /** Returns the sort columns of {@code batch}: the form in which rows are compared. */
  public FlatVector[] getKeyVectors(Batch batch) {
    FlatVector[] vectors = new FlatVector[keys.length];
    Arrays.setAll(vectors, i -> batch.getVector(columnIndexes[i]).flatten());
    return vectors;
  }

  public int compareRows(FlatVector[] left, int leftRow, FlatVector[] right, int rightRow) {
    for (int i = 0; i < keys.length; i++) {
      int order = compareValues(keys[i], left[i], leftRow, right[i], rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  public static int compareValues(
      SortKey key, FlatVector left, int leftRow, FlatVector right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      return key.isNullsFirst()
          ? Boolean.compare(isRightNull, isLeftNull)
          : Boolean.compare(isLeftNull, isRightNull);
    }
    int order =
        left instanceof LongVector longs
            ? longs.compareRows(leftRow, right, rightRow)
            : left.compareRows(leftRow, right, rightRow);
    return key.isDescending() ? -Integer.signum(order) : order;
  }
}
