package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Reports the columns that a statement names to {@link ReadListener#findColumnListener}. */
final class ColumnReads {
  private record Row(List<Column> columns, IntConsumer listener) {}

  private final BindingContext context;
  private final List<Row> rows = new ArrayList<>();

  ColumnReads(BindingContext context) {
    this.context = context;
  }

  /** Returns what the query must read in place of {@code bound}, the table or view {@code name}. */
  Relation trackRelation(QualifiedName name, Relation bound) {
    IntConsumer listener =
        context.readListener.findColumnListener(name.getSchema(), name.name(), context.readingView);
    if (listener == null) {
      return bound;
    }
    Relation projected = bound.projectValues(context);
    addRow(projected.getColumns(), listener);
    return projected;
  }

  /** Tracks an old or new row of the target of a write. */
  void trackRow(TableDescriptor table, List<Column> columns) {
    IntConsumer listener =
        context.readListener.findColumnListener(table.schema(), table.name(), null);
    if (listener != null) {
      addRow(columns, listener);
    }
  }

  /** Reports all uses so far. Call it before removing any of {@link BindingContext#usedColumns}. */
  void reportReads() {
    for (Row row : rows) {
      IntStream.range(0, row.columns().size())
          .filter(ordinal -> context.usedColumns.contains(row.columns().get(ordinal)))
          .forEach(row.listener());
    }
  }

  /** Reports a read of {@code column}, on which the definition that reads it does not depend. */
  void reportRead(Column column) {
    for (Row row : rows) {
      IntStream.range(0, row.columns().size())
          .filter(ordinal -> row.columns().get(ordinal).equals(column))
          .forEach(row.listener());
    }
  }

  private void addRow(List<Column> columns, IntConsumer listener) {
    // Earlier uses of the columns are those of the view or query that supplies them.
    reportReads();
    columns.forEach(context.usedColumns::remove);
    rows.add(new Row(columns, listener));
  }
}
