package dev.convoy.execution;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.List;

/** Converts between plan columns and the vectors of a batch. */
public final class ColumnLayout {
  private ColumnLayout() {}

  public static List<SqlType> getTypes(List<Column> columns) {
    return ImmutableLists.mapElements(columns, Column::type);
  }

  public static int getIndex(List<Column> layout, Column column) {
    int index = layout.indexOf(column);
    if (index < 0) {
      throw new IllegalArgumentException("column " + column + " is not in " + layout);
    }
    return index;
  }

  public static int[] getIndexes(List<Column> layout, List<Column> columns) {
    int[] indexes = new int[columns.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = getIndex(layout, columns.get(i));
    }
    return indexes;
  }
}
