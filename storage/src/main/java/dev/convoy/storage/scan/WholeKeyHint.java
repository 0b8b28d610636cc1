package dev.convoy.storage.scan;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.SearchKeys;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.RowFilter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that only the rows with some values of a composite primary key are needed. Other rows may
 * still be returned.
 */
final class WholeKeyHint {
  // The combinations of the columns' keys may be this many, or as many as the keys of one column.
  private static final int MAX_COMBINATION_COUNT = 256;

  private final List<Integer> storedOrdinals;
  private final LongVector hashes;
  private final SearchKeys searchKeys;
  private long searchedRowCount;

  /** {@code keys} has the columns of the primary key of {@code table}, and no NULL. */
  WholeKeyHint(TableDescriptor table, Batch keys) {
    storedOrdinals = table.primaryKey().stream().map(table::getStoredOrdinal).toList();
    hashes = SearchKeys.hashWholeKeys(keys);
    searchKeys = new SearchKeys(hashes);
  }

  /**
   * Returns the hint for all combinations of the keys in {@code hints}, or null if they are too
   * many or a column of the primary key has none.
   */
  static @Nullable WholeKeyHint combineHints(ScanRequest request, List<KeyHint> hints) {
    TableDescriptor table = request.table();
    List<FlatVector> columns = new ArrayList<>();
    double combinationCount = 1;
    int maxCount = MAX_COMBINATION_COUNT;
    for (int ordinal : table.primaryKey()) {
      FlatVector keys =
          hints.stream()
              .filter(hint -> request.ordinals().get(hint.getColumnIndex()) == ordinal)
              .map(KeyHint::getKeys)
              .min(Comparator.comparingInt(FlatVector::getRowCount))
              .orElse(null);
      if (keys == null
          || keys.getType().getPhysicalType()
              != table.columns().get(ordinal).type().getPhysicalType()) {
        return null;
      }
      columns.add(keys);
      combinationCount *= keys.getRowCount();
      maxCount = Math.max(maxCount, keys.getRowCount());
    }
    return combinationCount == 0 || combinationCount > maxCount
        ? null
        : new WholeKeyHint(table, combineKeys(columns, (int) combinationCount));
  }

  private static Batch combineKeys(List<FlatVector> columns, int combinationCount) {
    FlatVector[] combined = new FlatVector[columns.size()];
    int[] rows = new int[combinationCount];
    for (int i = 0, stride = 1; i < combined.length; stride *= columns.get(i++).getRowCount()) {
      FlatVector keys = columns.get(i);
      for (int row = 0; row < combinationCount; row++) {
        rows[row] = row / stride % keys.getRowCount();
      }
      combined[i] = FlatVector.create(keys.getType());
      combined[i].appendSelected(keys, rows, 0, combinationCount);
    }
    return new Batch(combinationCount, combined);
  }

  int getKeyCount() {
    return hashes.getRowCount();
  }

  RowFilter.WholeKeys getHashes() {
    return new RowFilter.WholeKeys(
        storedOrdinals, Arrays.copyOf(hashes.getValues(), getKeyCount()));
  }

  /** See {@link PositionIndexReader#findPositions}. */
  int @Nullable [] findPositions(Segment segment, PositionIndexReader reader) {
    searchedRowCount += segment.getRowCount();
    return searchedRowCount < (long) KeyHint.SORT_COST * getKeyCount()
        ? null
        : reader.findWholeKeys(segment, storedOrdinals, searchKeys);
  }
}
