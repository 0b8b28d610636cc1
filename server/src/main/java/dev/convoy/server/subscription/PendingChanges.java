package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive changes on one table. Its tuples have the columns of the local
 * table.
 */
final class PendingChanges {
  private final int[] keyOrdinals;
  private final Map<Tuple, Entry> entries = new LinkedHashMap<>();

  /** The counts exceed 1 only if the key is the whole row, which need not be unique. */
  static final class Entry {
    final Tuple key;

    /** The number of stored rows with this key that are removed or replaced. */
    int deleteCount;

    int insertCount;
    @Nullable Tuple row;

    /** The entry whose stored row has the values that are unchanged in {@link #row}. */
    @Nullable Entry origin;

    private Entry(Tuple key) {
      this.key = key;
    }
  }

  PendingChanges(List<Integer> keyOrdinals) {
    this.keyOrdinals = Ints.toArray(keyOrdinals);
  }

  List<Integer> getKeyOrdinals() {
    return Ints.asList(keyOrdinals);
  }

  Collection<Entry> getEntries() {
    return entries.values();
  }

  /** See {@link SourceMessage.RowChange}. */
  void addChange(@Nullable Tuple oldRow, @Nullable Tuple newRow) {
    Entry origin = null;
    if (oldRow != null) {
      Entry previous = getEntry(oldRow);
      boolean isPending = previous.insertCount > 0;
      if (newRow != null) {
        newRow.fillUnchanged(keyOrdinals, previous.key);
        if (isPending) {
          newRow.fillUnchanged(requireNonNull(previous.row));
        }
      }
      if (isPending) {
        previous.insertCount--;
        origin = previous.origin;
      } else {
        previous.deleteCount++;
        origin = previous;
      }
    }
    if (newRow != null) {
      Entry entry = getEntry(newRow);
      entry.insertCount++;
      entry.row = newRow;
      entry.origin = origin;
    }
  }

  private Entry getEntry(Tuple row) {
    return entries.computeIfAbsent(row.selectValues(keyOrdinals), Entry::new);
  }
}
