package dev.convoy.cluster.gateway;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.KeyIndex;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys that one statement writes in one table, as long as they are few enough for the
 * {@link WriteBuffer}. Thread-safe.
 */
final class WrittenKeys {
  private static final long MAX_BYTES = 1 << 20;

  /** More rows pay for a round of replication, and are not worth a second search for their keys. */
  private static final int MAX_LOCKED_KEY_COUNT = 2048;

  private final TableDescriptor table;

  @GuardedBy("this")
  private final BatchBuilder insertedKeys;

  /** The keys of the deleted rows that no row replaces. */
  @GuardedBy("this")
  private final BatchBuilder deletedKeys;

  @GuardedBy("this")
  private boolean isComplete = true;

  WrittenKeys(TableDescriptor table) {
    this.table = table;
    List<SqlType> types =
        Lists.transform(table.primaryKey(), ordinal -> table.columns().get(ordinal).type());
    insertedKeys = new BatchBuilder(types);
    deletedKeys = new BatchBuilder(types);
  }

  /** {@code rows} starts with the columns of the table. */
  synchronized void addInsertedRows(Batch rows) {
    addKeys(insertedKeys, rows, Ints.toArray(table.primaryKey()));
  }

  synchronized void addDeletedRows(Batch addresses) {
    addKeys(deletedKeys, addresses, RowAddress.listKeyIndexes(table));
  }

  @GuardedBy("this")
  private void addKeys(BatchBuilder keys, Batch rows, int[] keyIndexes) {
    if (keyIndexes.length > 0) {
      isComplete &=
          keys.getRowCount() + rows.getRowCount() <= WriteBuffer.getMaxStatementRowCount()
              && keys.getRetainedBytes() <= MAX_BYTES;
      if (isComplete) {
        keys.appendAll(rows.selectColumns(keyIndexes));
      }
    }
  }

  /** Declares that the statement's writes cannot be buffered. */
  synchronized void discard() {
    isComplete = false;
  }

  /** Returns the {@link RowKeys} of the inserted rows, or null if the writes cannot be buffered. */
  synchronized long @Nullable [] hashInsertedKeys() {
    return isComplete ? hashKeys(insertedKeys) : null;
  }

  private long[] hashKeys(BatchBuilder keys) {
    return keys.getRowCount() == 0 ? new long[0] : RowKeys.hashKeys(table, keys.toBatch());
  }

  /** Returns the read that locks all keys, unless {@code locks} has them or they are too many. */
  synchronized @Nullable KeyedRead findMissingLocks(StatementLocks locks) {
    if (!isComplete
        || insertedKeys.getRowCount() + deletedKeys.getRowCount() > MAX_LOCKED_KEY_COUNT
        || (locks.containsKeys(hashKeys(insertedKeys))
            && locks.containsKeys(hashKeys(deletedKeys)))) {
      return null;
    }
    BatchBuilder builder = new BatchBuilder(insertedKeys.toBatch().getTypes());
    builder.appendAll(insertedKeys.toBatch());
    builder.appendAll(deletedKeys.toBatch());
    Batch keys = builder.toBatch();
    int[] firstRows = new KeyIndex(keys).findMatches(keys);
    // A key that is inserted twice fails without a wait.
    return IntStream.range(0, insertedKeys.getRowCount()).anyMatch(row -> firstRows[row] != row)
        ? null
        : new KeyedRead(
            table,
            ImmutableLists.concatenate(table.primaryKey(), List.of(TableDescriptor.ROW_ID_ORDINAL)),
            AddressedRows.filterBatch(keys, row -> firstRows[row] == row));
  }
}
