package dev.convoy.cluster.gateway;

import com.google.common.base.Suppliers;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.RowIds;
import dev.convoy.storage.segment.PatchLog;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The columns that the updates of one statement change in each row of a table, so that shards can
 * patch the rows. Thread-safe.
 */
final class ChangedColumns {
  /** The mask of a row that is inserted whole. */
  static final long NO_PATCH = -1;

  // Larger statements write segments.
  private static final int MAX_ROW_COUNT = 1 << 15;
  private static final int MAX_TEXT_BYTES = 256;

  // A bit for each changed table column, by the id of the new row.
  private final Map<Long, Long> masksByRowId = new ConcurrentHashMap<>();

  void addRows(AddressedRows oldRows, Batch newRows) {
    int[] ordinals = IntStream.range(0, newRows.getColumnCount()).toArray();
    if (masksByRowId.size() > MAX_ROW_COUNT || !oldRows.hasColumns(ordinals)) {
      return;
    }
    Batch oldValues = oldRows.selectColumns(ordinals);
    long[] masks = new long[newRows.getRowCount()];
    for (int ordinal : ordinals) {
      FlatVector before = oldValues.getVector(ordinal).flatten();
      FlatVector after = newRows.getVector(ordinal).flatten();
      for (int row = 0; row < masks.length; row++) {
        if (!isIdentical(before, after, row)) {
          boolean isLong =
              after instanceof TextVector text
                  && text.getOffsets()[row + 1] - text.getOffsets()[row] > MAX_TEXT_BYTES;
          masks[row] |= isLong || ordinal >= PatchLog.MAX_COLUMN_COUNT ? NO_PATCH : 1L << ordinal;
        }
      }
    }
    for (int row = 0; row < masks.length; row++) {
      if (RowIds.hasSuccessor(oldRows.getRowId(row))) {
        masksByRowId.put(RowIds.getSuccessor(oldRows.getRowId(row)), masks[row]);
      }
    }
  }

  private static boolean isIdentical(FlatVector before, FlatVector after, int row) {
    if (before.isNull(row) || after.isNull(row)) {
      return before.isNull(row) == after.isNull(row);
    }
    return before instanceof LongVector || before instanceof TextVector
        ? before.compareRows(row, after, row) == 0
        : Objects.deepEquals(before.getValue(row), after.getValue(row));
  }

  /**
   * Returns, for the id of a row of {@code storage}, its mask of stored ordinals. {@code
   * tableOrdinals} has the table column of each of its columns.
   */
  LongUnaryOperator createMaskFunction(TableDescriptor storage, IntUnaryOperator tableOrdinals) {
    Supplier<long[]> translation =
        Suppliers.memoize(
            () -> {
              long[] storedMasks = new long[PatchLog.MAX_COLUMN_COUNT];
              for (int ordinal = 0; ordinal < storage.columns().size(); ordinal++) {
                if (tableOrdinals.applyAsInt(ordinal) < storedMasks.length) {
                  storedMasks[tableOrdinals.applyAsInt(ordinal)] |=
                      isPatchable(storage, ordinal)
                          ? 1L << storage.getStoredOrdinal(ordinal)
                          : NO_PATCH;
                }
              }
              return storedMasks;
            });
    return rowId -> {
      long tableMask = masksByRowId.getOrDefault(rowId, NO_PATCH);
      long mask = Math.min(tableMask, 0);
      for (long bits = tableMask; bits > 0; bits &= bits - 1) {
        mask |= translation.get()[Long.numberOfTrailingZeros(bits)];
      }
      return mask;
    };
  }

  /**
   * A scan of a patched column uses no summary, so the numbers of a table that can have summaries
   * are not patched.
   */
  private static boolean isPatchable(TableDescriptor storage, int ordinal) {
    SqlType type = storage.columns().get(ordinal).type();
    boolean maySummarize =
        (type.isInteger() || type.kind() == TypeKind.NUMERIC)
            && (storage.isIndexStorage()
                || storage.getColumnTypes().stream().anyMatch(RowLayout::isTemporal));
    return (type.getPhysicalType() == PhysicalType.TEXT
            || (type.getPhysicalType() == PhysicalType.LONG && !maySummarize))
        && storage.getStoredOrdinal(ordinal)
            < Math.min(PatchLog.MAX_COLUMN_COUNT, storage.getHistory().getOriginalCount())
        && ordinal != storage.shardKey()
        && !storage.primaryKey().contains(ordinal)
        && !storage.sortKey().contains(ordinal);
  }
}
