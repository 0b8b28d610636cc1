package dev.convoy.server.statement;

import com.google.common.primitives.Ints;
import dev.convoy.optimizer.binder.ConflictKey;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The keys of the rows that one INSERT has written. Raises 53200 if they do not fit in memory. */
final class WrittenKeys {
  /** A {@link Key} and its entry in the set. */
  private static final int BYTES_PER_KEY = 80;

  private final List<ConflictKey> conflictKeys;
  private final MemoryReservation reservation;
  private final Set<Key> keys = new HashSet<>();
  private long valueBytes;

  private record Key(int keyIndex, List<FlatVector> columns, int row) {
    @Override
    public int hashCode() {
      return Long.hashCode(
          columns.stream()
              .mapToLong(column -> VectorHasher.hashRow(column, row))
              .reduce(keyIndex, VectorHasher::combineHashes));
    }

    @Override
    public boolean equals(Object object) {
      return object instanceof Key other
          && keyIndex == other.keyIndex
          && IntStream.range(0, columns.size())
              .allMatch(
                  index ->
                      columns.get(index).compareRows(row, other.columns.get(index), other.row)
                          == 0);
    }

    boolean isComplete() {
      return columns.stream().noneMatch(column -> column.isNull(row));
    }
  }

  WrittenKeys(List<ConflictKey> conflictKeys, MemoryReservation reservation) {
    this.conflictKeys = conflictKeys;
    this.reservation = reservation;
  }

  /**
   * Returns a test that accepts a row of {@code rows}, and adds its keys, unless one of them is
   * present.
   */
  IntPredicate createInserter(Batch rows) {
    List<List<FlatVector>> columnsByKey = new ArrayList<>();
    for (ConflictKey key : conflictKeys) {
      Batch copy = rows.selectColumns(Ints.toArray(key.ordinals())).copy();
      valueBytes += copy.getRetainedBytes();
      columnsByKey.add(
          IntStream.range(0, copy.getColumnCount())
              .mapToObj(index -> copy.getVector(index).flatten())
              .toList());
    }
    reservation.resize(
        valueBytes
            + BYTES_PER_KEY * (keys.size() + (long) rows.getRowCount() * conflictKeys.size()));
    return row -> {
      List<Key> rowKeys =
          IntStream.range(0, conflictKeys.size())
              .mapToObj(keyIndex -> new Key(keyIndex, columnsByKey.get(keyIndex), row))
              .filter(Key::isComplete)
              .toList();
      boolean isNew = rowKeys.stream().noneMatch(keys::contains);
      if (isNew) {
        keys.addAll(rowKeys);
      }
      return isNew;
    };
  }
}
