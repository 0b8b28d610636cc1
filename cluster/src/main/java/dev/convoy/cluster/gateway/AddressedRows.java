package dev.convoy.cluster.gateway;

import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Table rows to delete or replace.
 *
 * @param batch the {@link RowAddress} of each row, and then its shard
 * @param ordinals the table columns in the address of an update; that of a delete has a prefix
 */
record AddressedRows(Batch batch, List<Integer> ordinals) {
  static Batch appendShards(Batch rows, int[] shardIndexes) {
    LongVector shards = new LongVector(SqlType.BIGINT);
    Arrays.stream(shardIndexes).forEach(shards::appendLong);
    return rows.appendColumns(new Batch(rows.getRowCount(), shards));
  }

  /** Returns {@code rows} itself if all are kept. */
  static Batch filterBatch(Batch rows, IntPredicate isKept) {
    int[] keptRows = new int[rows.getRowCount()];
    int keptCount = 0;
    for (int row = 0; row < keptRows.length; row++) {
      if (isKept.test(row)) {
        keptRows[keptCount++] = row;
      }
    }
    if (keptCount == keptRows.length) {
      return rows;
    }
    BatchBuilder builder = new BatchBuilder(rows.getTypes());
    builder.appendSelected(rows, keptRows, 0, keptCount);
    return builder.toBatch();
  }

  AddressedRows filterRows(IntPredicate isKept) {
    return new AddressedRows(filterBatch(batch, isKept), ordinals);
  }

  long getRowId(int row) {
    return (Long) Objects.requireNonNull(batch.getVector(0).getValue(row));
  }

  boolean hasColumns(int[] tableOrdinals) {
    return Arrays.stream(tableOrdinals)
        .allMatch(ordinal -> getColumnIndex(ordinal) < batch.getColumnCount() - 1);
  }

  /** Compares representations, not values: -0 differs from 0, and 1.0 from 1.00. */
  boolean hasEqualValues(int row, Batch tableRows, int[] tableOrdinals) {
    for (int ordinal : tableOrdinals) {
      if (!Objects.deepEquals(
          batch.getVector(getColumnIndex(ordinal)).getValue(row),
          tableRows.getVector(ordinal).getValue(row))) {
        return false;
      }
    }
    return true;
  }

  Batch selectColumns(int[] tableOrdinals) {
    return batch.selectColumns(Arrays.stream(tableOrdinals).map(this::getColumnIndex).toArray());
  }

  /** Returns the argument of {@link IndexDeletes#addRows}. */
  Batch selectRoutes(List<Integer> routingOrdinals) {
    return batch.selectColumns(
        new int[] {
          0,
          getColumnIndex(routingOrdinals.getFirst()),
          getColumnIndex(routingOrdinals.getLast()),
          batch.getColumnCount() - 1
        });
  }

  private int getColumnIndex(int ordinal) {
    return RowAddress.FIRST_INDEXED_COLUMN + ordinals.indexOf(ordinal);
  }
}
