package dev.convoy.cluster.loss;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.table.StoredColumns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the columns by which rows are read for a recovered table. */
final class RecoveredColumns {
  private RecoveredColumns() {}

  /**
   * Returns the columns of {@code current}, and the further ones of {@code stored}. A shard's names
   * are those of an earlier write, so they apply only where the catalog has none.
   */
  static TableDescriptor mergeColumns(TableDescriptor stored, @Nullable TableDescriptor current) {
    if (current == null) {
      return removeConstraints(stored);
    }
    TableDescriptor known = StoredColumns.describe(current);
    if (StoredColumns.startsWith(known, stored)) {
      return removeConstraints(current.withTableId(stored.tableId()));
    }
    if (!StoredColumns.startsWith(stored, known)) {
      return removeConstraints(stored);
    }
    List<ColumnDescriptor> columns = new ArrayList<>(current.columns());
    ColumnHistory history = current.getHistory();
    for (int ordinal = known.columns().size(); ordinal < stored.columns().size(); ordinal++) {
      columns.add(stored.columns().get(ordinal));
      history =
          history.addColumn(columns.getLast().type(), stored.getHistory().getInitialValue(ordinal));
    }
    return createDescriptor(current.withTableId(stored.tableId()), columns, history);
  }

  static TableDescriptor removeConstraints(TableDescriptor table) {
    return createDescriptor(table, table.columns(), table.history());
  }

  private static TableDescriptor createDescriptor(
      TableDescriptor table, List<ColumnDescriptor> columns, @Nullable ColumnHistory history) {
    Set<String> names = new HashSet<>();
    List<ColumnDescriptor> nullableColumns = new ArrayList<>();
    for (ColumnDescriptor column : columns) {
      String name = column.name();
      // A dropped column has no name, and a forgotten one may have taken that of a known one.
      for (int number = nullableColumns.size() + 1; name.isEmpty() || !names.add(name); number++) {
        name = "column_" + number;
      }
      nullableColumns.add(new ColumnDescriptor(name, column.type(), true, null));
    }
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        nullableColumns,
        table.distribution(),
        table.shardKey(),
        List.of(),
        List.of(),
        history);
  }
}
