package dev.convoy.execution;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.SqlType;
import java.util.List;

/** Converts between plan columns and the vectors of a batch. */
public final class ColumnLayout {
  private ColumnLayout() {}

  public static List<SqlType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  public static int getIndex(List<Column> layout, Column column) {
    int index = layout.indexOf(column);
    if (index < 0) {
      throw new IllegalArgumentException("column " + column + " is not in " + layout);
    }
    return index;
  }

  public static int[] getIndexes(List<Column> layout, List<Column> columns) {
    return columns.stream().mapToInt(column -> getIndex(layout, column)).toArray();
  }
}
