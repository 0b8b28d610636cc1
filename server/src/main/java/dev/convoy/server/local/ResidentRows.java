package dev.convoy.server.local;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a session's <em>resident</em> tables: temporary tables that are small enough for its
 * memory, and whose shards hold nothing. Immutable.
 */
public record ResidentRows(Map<Long, Batch> rowsByTableId) {
  public static final ResidentRows EMPTY = new ResidentRows(Map.of());

  private static final Batch UNKNOWN_ROWS = new Batch(0);

  public boolean contains(long tableId) {
    return rowsByTableId.containsKey(tableId);
  }

  public boolean hasKnownRows(long tableId) {
    return !rowsByTableId.getOrDefault(tableId, UNKNOWN_ROWS).equals(UNKNOWN_ROWS);
  }

  public Batch getRows(TableDescriptor table) {
    if (!hasKnownRows(table.tableId())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a commit with an unknown outcome has changed the temporary table \""
              + table.name()
              + "\": truncate or drop it");
    }
    return requireNonNull(rowsByTableId.get(table.tableId()));
  }

  /**
   * Returns the virtual table that a scan of {@code table} reads. Its last column is the row id.
   */
  public static TableDescriptor createVirtualTable(TableDescriptor table) {
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        ImmutableLists.concatenate(
            table.columns(), List.of(new ColumnDescriptor("row_id", SqlType.BIGINT, false, null))),
        TableDistribution.VIRTUAL,
        -1,
        table.primaryKey(),
        List.of());
  }

  /**
   * Returns the rows of a {@linkplain #createVirtualTable virtual table}. The id of a row is its
   * index.
   */
  public Batch readVirtualTable(TableDescriptor table) {
    Batch rows = getRows(table);
    LongVector rowIds = new LongVector(SqlType.BIGINT);
    IntStream.range(0, rows.getRowCount()).forEach(rowIds::appendLong);
    return rows.appendColumns(new Batch(rows.getRowCount(), rowIds));
  }

  /** With null {@code rows}, the table is no longer resident. */
  public ResidentRows withRows(long tableId, @Nullable Batch rows) {
    Map<Long, Batch> changed = new HashMap<>(rowsByTableId);
    changed.compute(tableId, (_, _) -> rows);
    return new ResidentRows(Map.copyOf(changed));
  }

  /**
   * Returns the state after a commit that may or may not have replaced this one by {@code other}.
   */
  public ResidentRows mergeUncertain(ResidentRows other) {
    return new ResidentRows(
        Maps.toMap(
            Sets.union(rowsByTableId.keySet(), other.rowsByTableId.keySet()),
            tableId ->
                Objects.equals(rowsByTableId.get(tableId), other.rowsByTableId.get(tableId))
                    ? requireNonNull(rowsByTableId.get(tableId))
                    : UNKNOWN_ROWS));
  }

  public long getRetainedBytes() {
    return rowsByTableId.values().stream().mapToLong(Batch::getRetainedBytes).sum();
  }
}
