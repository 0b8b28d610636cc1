package dev.convoy.cluster.lock;

import com.google.common.primitives.Ints;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.RowIds;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The keys of row locks: 64-bit hashes of a table id and a primary key. Two rows with one hash
 * would only wait for each other.
 */
public final class RowKeys {
  private RowKeys() {}

  /** Returns the key of each row of {@code rows}, which starts with the primary key. */
  public static long[] hashKeys(TableDescriptor table, Batch rows) {
    return hashColumns(table, rows, IntStream.range(0, table.primaryKey().size()).toArray());
  }

  /** Returns the key of each row of {@code rows}, which starts with the columns of the table. */
  public static long[] hashRows(TableDescriptor table, Batch rows) {
    return hashColumns(table, rows, Ints.toArray(table.primaryKey()));
  }

  /** Returns the key of each {@link RowAddress} in {@code addresses}. */
  public static long[] hashAddresses(TableDescriptor table, Batch addresses) {
    if (!table.primaryKey().isEmpty()) {
      return hashColumns(table, addresses, RowAddress.listKeyIndexes(table));
    }
    long[] rowIds = ((LongVector) addresses.getVector(0).flatten()).getValues();
    long[] keys = new long[addresses.getRowCount()];
    Arrays.setAll(keys, row -> hashRowId(table, rowIds[row]));
    return keys;
  }

  private static long[] hashColumns(TableDescriptor table, Batch rows, int[] indexes) {
    long[] keys = new long[rows.getRowCount()];
    if (indexes.length > 0) {
      new VectorHasher().hashRows(rows, indexes, keys);
    }
    long tableHash = VectorHasher.hashLong(table.tableId());
    Arrays.setAll(keys, row -> VectorHasher.combineHashes(tableHash, keys[row]));
    return keys;
  }

  /** Returns the key of a row in a table without a primary key. Most updates keep it. */
  public static long hashRowId(TableDescriptor table, long rowId) {
    return VectorHasher.combineHashes(
        VectorHasher.hashLong(table.tableId()), VectorHasher.hashLong(RowIds.getOriginal(rowId)));
  }

  /** Sorts {@code keys} in place, and returns the distinct ones. */
  public static long[] sortDistinct(long[] keys) {
    Arrays.sort(keys);
    int count = 0;
    for (int i = 0; i < keys.length; i++) {
      if (count == 0 || keys[i] != keys[count - 1]) {
        keys[count++] = keys[i];
      }
    }
    return count == keys.length ? keys : Arrays.copyOf(keys, count);
  }

  /** Both arrays are ascending. */
  public static boolean intersect(long[] first, long[] second) {
    if (first.length > second.length) {
      return intersect(second, first);
    }
    for (long key : first) {
      if (Arrays.binarySearch(second, key) >= 0) {
        return true;
      }
    }
    return false;
  }
}
