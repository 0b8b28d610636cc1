package dev.convoy.storage.table;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Translates a table's current columns to its stored ones; see {@link ColumnHistory}. A dropped
 * column is stored as NULL. Older rows lack the added columns.
 */
public final class StoredColumns {
  private static final Interner<TableDescriptor> DESCRIPTORS = Interners.newWeakInterner();

  private StoredColumns() {}

  /** Returns a descriptor equal to {@code table} that all replicas of this process share. */
  public static TableDescriptor intern(TableDescriptor table) {
    return DESCRIPTORS.intern(table);
  }

  /** Returns {@code table} with its dropped columns. */
  public static TableDescriptor describe(TableDescriptor table) {
    return table.history() == null ? table : describe(table, table.history().types().size());
  }

  /** Returns {@code table} with the columns that it was created with. */
  public static TableDescriptor describeOriginal(TableDescriptor table) {
    return table.history() == null ? table : describe(table, table.history().getOriginalCount());
  }

  /** Returns {@code table} with its first {@code count} stored columns. */
  public static TableDescriptor describe(TableDescriptor table, int count) {
    ColumnHistory history = table.getHistory();
    List<ColumnDescriptor> columns = new ArrayList<>();
    for (int storedOrdinal = 0; storedOrdinal < count; storedOrdinal++) {
      int ordinal = Collections.binarySearch(history.storedOrdinals(), storedOrdinal);
      columns.add(
          ordinal >= 0
              ? table.columns().get(ordinal)
              : new ColumnDescriptor("", history.types().get(storedOrdinal), true, null));
    }
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        columns,
        table.distribution(),
        table.getStoredOrdinal(table.shardKey()),
        table.primaryKey().stream().map(table::getStoredOrdinal).toList(),
        table.sortKey().stream().map(table::getStoredOrdinal).toList(),
        history.getPrefix(count),
        table.primaryKeyName());
  }

  /**
   * Returns whether the stored columns of {@code table} start with those of {@code other}. Neither
   * has dropped columns.
   */
  public static boolean startsWith(TableDescriptor table, TableDescriptor other) {
    int count = other.columns().size();
    return other.history() == null
        || (count <= table.columns().size()
            && table.getHistory().hasSamePrefix(other.history(), count));
  }

  /**
   * As {@link #startsWith}, by the rule that decides at {@code version} whether a write may be
   * stored as recent rows. Below version 5, the labels of enums must be equal too.
   */
  public static boolean startsWith(
      TableDescriptor table, TableDescriptor other, ClusterVersion version) {
    return startsWith(table, other)
        && (version.isAtLeast(ClusterVersion.V5)
            || other.history() == null
            || table.getHistory().getPrefix(other.columns().size()).equals(other.history()));
  }

  /**
   * Raises 40001 if the transaction that reads {@code requested} has added another column than the
   * one that has been committed since.
   */
  static void requireCompatible(TableDescriptor committed, TableDescriptor requested) {
    if (committed.history() == null || requested.history() == null) {
      return;
    }
    int count = Math.min(committed.history().types().size(), requested.history().types().size());
    if (!committed.history().hasSamePrefix(requested.history(), count)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent change of relation \""
              + requested.name()
              + "\"");
    }
  }

  /** Inserts the dropped columns into {@code rows} of {@code table}. */
  public static Batch insertDroppedColumns(TableDescriptor table, Batch rows) {
    ColumnHistory history = table.history();
    if (history == null) {
      return rows;
    }
    Vector[] vectors =
        history.types().stream()
            .map(type -> ConstantVector.of(type, null, rows.getRowCount()))
            .toArray(Vector[]::new);
    for (int ordinal = 0; ordinal < rows.getColumnCount(); ordinal++) {
      vectors[table.getStoredOrdinal(ordinal)] = rows.getVector(ordinal);
    }
    return new Batch(rows.getRowCount(), vectors);
  }
}
