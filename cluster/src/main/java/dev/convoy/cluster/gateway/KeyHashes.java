package dev.convoy.cluster.gateway;

import com.google.common.primitives.Ints;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;

/** Identifies primary keys, together with their table, by hashes of 64 bits. */
final class KeyHashes {
  private KeyHashes() {}

  /** {@code rows} starts with the columns of {@code table}, which has a primary key. */
  static long[] hashRows(TableDescriptor table, Batch rows) {
    return hashKeys(table, rows.selectColumns(Ints.toArray(table.primaryKey())));
  }

  /** {@code keys} starts with the columns of the primary key of {@code table}. */
  static long[] hashKeys(TableDescriptor table, Batch keys) {
    long[] hashes = new long[keys.getRowCount()];
    Arrays.fill(hashes, table.tableId());
    for (int index = 0; index < table.primaryKey().size(); index++) {
      FlatVector column = keys.getVector(index).flatten();
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = VectorHasher.combineHashes(hashes[row], VectorHasher.hashRow(column, row));
      }
    }
    return hashes;
  }
}
