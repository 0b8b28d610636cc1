package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive changes on one table. Its tuples have the columns of the local
 * table. The key is a replica identity, which need not be unique in that table. So each update and
 * delete must match exactly one row, unless the key is the whole row.
 */
final class PendingChanges {
  private final int[] keyOrdinals;
  private final boolean isKeyWholeRow;
  private final Supplier<CopyRequiredException> ambiguityFailure;
  private final Map<Tuple, Entry> entries = new LinkedHashMap<>();

  /** The new rows whose key is that of another new row, which may differ from them. */
  private final List<Entry> duplicates = new ArrayList<>();

  /** The counts exceed 1 only if the key is the whole row, which need not be unique. */
  static final class Entry {
    final Tuple key;

    /** The number of stored rows with this key that are removed or replaced. */
    int deleteCount;

    int insertCount;

    /** Whether an update or a delete has named this key. */
    boolean isReferenced;

    private boolean hasDuplicate;
    @Nullable Tuple row;

    /** The entry whose stored row has the values that are unchanged in {@link #row}. */
    @Nullable Entry origin;

    private Entry(Tuple key) {
      this.key = key;
    }
  }

  PendingChanges(
      List<Integer> keyOrdinals,
      boolean isKeyWholeRow,
      Supplier<CopyRequiredException> ambiguityFailure) {
    this.isKeyWholeRow = isKeyWholeRow;
    this.ambiguityFailure = ambiguityFailure;
    this.keyOrdinals = Ints.toArray(keyOrdinals);
  }

  List<Integer> getKeyOrdinals() {
    return Ints.asList(keyOrdinals);
  }

  Collection<Entry> getEntries() {
    return Stream.concat(entries.values().stream(), duplicates.stream()).toList();
  }

  /** Returns whether {@code entry} depends on the stored rows with its key. */
  boolean needsLookup(Entry entry) {
    return isKeyWholeRow ? entry.deleteCount > 0 : entry.isReferenced;
  }

  /** Requests a copy if a change of {@code entry} may have meant either of two rows. */
  void checkStoredRowCount(Entry entry, int rowCount) {
    if (!isKeyWholeRow && rowCount > Math.min(entry.deleteCount, 1)) {
      throw ambiguityFailure.get();
    }
  }

  /** See {@link SourceMessage.RowChange}. */
  void addChange(@Nullable Tuple oldRow, @Nullable Tuple newRow) {
    Entry origin = null;
    if (oldRow != null) {
      Entry previous = getEntry(oldRow);
      if (previous.hasDuplicate) {
        throw ambiguityFailure.get();
      }
      previous.isReferenced = true;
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
      if (entry.insertCount > 0 && !isKeyWholeRow) {
        entry.hasDuplicate = true;
        entry = new Entry(entry.key);
        duplicates.add(entry);
      }
      entry.insertCount++;
      entry.row = newRow;
      entry.origin = origin;
    }
  }

  private Entry getEntry(Tuple row) {
    return entries.computeIfAbsent(row.selectValues(keyOrdinals), Entry::new);
  }
}
