package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one statement has locked in the memory of their leaders, and the rows that it
 * found. They tell which of its writes cannot fail. Not thread-safe.
 */
final class StatementLocks {
  /** The id of the row with each of the {@link RowKeys}; null if the key is absent. */
  private final Map<Long, @Nullable Long> rowIdsByKey = new HashMap<>();

  private final Map<Long, Long> keysByRowId = new HashMap<>();

  void addReads(List<KeyedRead> reads, LockedRows rows) {
    for (int index = 0; index < reads.size(); index++) {
      addRead(reads.get(index), rows.rowsByRead().get(index));
    }
  }

  /** {@code rows} is the result of {@code read}. They count only if they have their ids. */
  void addRead(KeyedRead read, List<Batch> rows) {
    int rowIdIndex = read.ordinals().indexOf(TableDescriptor.ROW_ID_ORDINAL);
    if (rowIdIndex < 0 && rows.stream().anyMatch(batch -> batch.getRowCount() > 0)) {
      return;
    }
    for (long hash : RowKeys.hashKeys(read.table(), read.keys())) {
      rowIdsByKey.put(hash, null);
    }
    for (Batch batch : rows) {
      long[] keyHashes = RowKeys.hashKeys(read.table(), batch);
      for (int row = 0; row < keyHashes.length; row++) {
        if (rowIdsByKey.containsKey(keyHashes[row])) {
          Long rowId = (Long) requireNonNull(batch.getVector(rowIdIndex).getValue(row));
          rowIdsByKey.put(keyHashes[row], rowId);
          keysByRowId.put(rowId, keyHashes[row]);
        }
      }
    }
  }

  boolean containsKeys(long[] keyHashes) {
    return Arrays.stream(keyHashes).allMatch(rowIdsByKey::containsKey);
  }

  /**
   * Returns the keys that the writes of one table change. Returns null if a shard could reject
   * them: if a row is not locked or is deleted twice, or if an inserted key is not free or not
   * locked.
   */
  long @Nullable [] findChangedKeys(List<ShardWrite> writes, long[] insertedKeys) {
    Set<Long> deletedKeys = new HashSet<>();
    LongStream.Builder changedKeys = LongStream.builder();
    for (ShardWrite entry : writes) {

      for (long rowId : entry.write().deletedRowIds()) {
        Long key = keysByRowId.get(rowId);
        if (key == null || !deletedKeys.add(key)) {
          return null;
        }
        changedKeys.add(key);
      }
    }
    for (long key : insertedKeys) {
      if (!deletedKeys.contains(key)) {
        if (!rowIdsByKey.containsKey(key) || rowIdsByKey.get(key) != null) {
          return null;
        }
        changedKeys.add(key);
      }
    }
    return changedKeys.build().toArray();
  }

  void clear() {
    rowIdsByKey.clear();
    keysByRowId.clear();
  }
}
