package dev.convoy.storage;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.ColumnFormat;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects and decodes the rows of one scan, segment after segment. Not thread-safe. */
final class SegmentScanner {
  // A key filter that rejects almost nothing is skipped for a doubling number of blocks, up to this
  // many.
  private static final int MAX_SKIPPED_BLOCK_COUNT = 32;

  private final ScanFilter filter;
  private final Visibility visibility;
  private final int[] storedOrdinals;
  private final ColumnReader[] readers;
  private final ColumnReader versionReader;
  private final List<CodeFilter> valueFilters = new ArrayList<>();
  private final List<RuntimeKeyFilter> keyFilters = new ArrayList<>();
  private final ValueSelector selector = new ValueSelector();
  private int[] indexes = new int[0];

  private final List<CodeFilter> codeFilters = new ArrayList<>();
  private final List<ScanFilter.Residual> residuals = new ArrayList<>();
  private @Nullable StoredSegment stored;
  private int matchingBlockCount;

  /**
   * Requires the codes of a column to be in a set. Without {@link ColumnFormat#hasCodes} it only
   * prunes.
   */
  private record CodeFilter(ColumnReader reader, int storedOrdinal, ValueSet codes) {
    boolean mayMatch(ColumnHeader column) {
      return (column.hasNulls() && codes.containsNull())
          || codes.overlaps(column.minimum(), column.maximum());
    }

    boolean matchesAll(ColumnHeader column) {
      return (!column.hasNulls() || codes.containsNull())
          && codes.containsAll(column.minimum(), column.maximum());
    }

    boolean mayMatch(int block) {
      return (codes.containsNull() && reader.getNullCount(block) > 0)
          || codes.overlaps(reader.getMinimum(block), reader.getMaximum(block));
    }

    boolean matchesAll(int block) {
      return (codes.containsNull() || reader.getNullCount(block) == 0)
          && codes.containsAll(reader.getMinimum(block), reader.getMaximum(block));
    }
  }

  private static final class RuntimeKeyFilter {
    final KeyFilter filter;
    final int columnIndex;
    final boolean hasRanges;
    int skipLength;
    int remainingSkipCount;

    RuntimeKeyFilter(ScanRequest.ColumnKeyFilter source, int columnIndex) {
      this.filter = source.filter();
      this.columnIndex = columnIndex;
      this.hasRanges = source.column().type().getPhysicalType() == PhysicalType.LONG;
    }

    boolean mayOverlap(long minimum, long maximum) {
      return !hasRanges || (minimum <= maximum && filter.mayOverlap(minimum, maximum));
    }
  }

  SegmentScanner(ScanFilter filter, Visibility visibility) {
    this.filter = filter;
    this.visibility = visibility;
    ScanRequest request = filter.getRequest();
    storedOrdinals = filter.getStoredOrdinals();
    readers = new ColumnReader[storedOrdinals.length];
    Arrays.setAll(
        readers, i -> new ColumnReader(request.columns().get(i).type(), storedOrdinals[i]));
    versionReader =
        new ColumnReader(SqlType.BIGINT, StoredTable.getVersionOrdinal(request.table()));
    filter
        .getValueSets()
        .forEach(
            (index, values) ->
                valueFilters.add(new CodeFilter(readers[index], storedOrdinals[index], values)));
    request
        .keyFilters()
        .forEach(
            source ->
                keyFilters.add(
                    new RuntimeKeyFilter(source, filter.getColumnIndex(source.column()))));
  }

  /**
   * Returns false only if {@code candidate} is invisible, or its header or Bloom filters show that
   * no row matches.
   */
  boolean isCandidate(StoredSegment candidate) {
    return mayMatch(candidate.segment()) && visibility.seesInsert().test(candidate.stamp());
  }

  /**
   * Prefetches the columns that will probably be read entirely: in a search for keys only the key
   * columns, until a second block matches.
   */
  void prefetchSegment(Segment segment) {
    if (filter.getKeyHints().isEmpty()) {
      prefetchAllColumns(segment);
    } else {
      filter
          .getKeyHints()
          .forEach(hint -> segment.prefetchColumn(storedOrdinals[hint.getColumnIndex()]));
    }
  }

  private void prefetchAllColumns(Segment segment) {
    for (int ordinal : storedOrdinals) {
      segment.prefetchColumn(ordinal);
    }
  }

  /** Moves to {@code next}, which is visible. Returns false if no row can match. */
  boolean openSegment(StoredSegment next) {
    Segment segment = next.segment();

    stored = next;
    matchingBlockCount = 0;
    for (ColumnReader reader : readers) {
      reader.open(segment);
    }
    versionReader.open(segment);
    indexes = indexes.length == 0 ? new int[Batch.MAX_ROW_COUNT] : indexes;
    codeFilters.clear();
    codeFilters.addAll(valueFilters);
    for (KeyHint hint : filter.getKeyHints()) {
      addCodeFilter(hint.getColumnIndex(), hint.findCodes(readers[hint.getColumnIndex()]));
    }
    residuals.clear();
    filter.getResiduals().forEach(this::addResidual);
    codeFilters.add(
        new CodeFilter(
            versionReader,
            StoredTable.getVersionOrdinal(filter.getRequest().table()),
            ValueSet.ofRange(0, visibility.version())));
    codeFilters.removeIf(codeFilter -> codeFilter.matchesAll(codeFilter.reader().getHeader()));
    return codeFilters.stream()
        .allMatch(codeFilter -> codeFilter.mayMatch(codeFilter.reader().getHeader()));
  }

  private boolean mayMatch(Segment segment) {
    for (CodeFilter valueFilter : valueFilters) {
      if (!valueFilter.mayMatch(segment.getColumn(valueFilter.storedOrdinal()))) {
        return false;
      }
    }
    for (RuntimeKeyFilter keyFilter : keyFilters) {
      ColumnHeader column = segment.getColumn(storedOrdinals[keyFilter.columnIndex]);
      if (!keyFilter.mayOverlap(column.minimum(), column.maximum())) {
        return false;
      }
    }
    for (KeyHint hint : filter.getKeyHints()) {
      if (!hint.mayMatch(segment, storedOrdinals[hint.getColumnIndex()])) {
        return false;
      }
    }
    return true;
  }

  private void addCodeFilter(int columnIndex, @Nullable ValueSet codes) {
    if (codes != null) {
      codeFilters.add(new CodeFilter(readers[columnIndex], storedOrdinals[columnIndex], codes));
    }
  }

  private void addResidual(ScanFilter.Residual residual) {
    if (residual.isPure() && residual.getColumnIndexes().length == 1) {
      int columnIndex = residual.getColumnIndexes()[0];
      ColumnFormat format = readers[columnIndex].getHeader().format();
      if (format == ColumnFormat.DICTIONARY) {
        addCodeFilter(
            columnIndex, findMatchingEntries(residual, readers[columnIndex].getDictionary()));
        return;
      }
      if (format == ColumnFormat.TEXT) {
        addCodeFilter(columnIndex, PredicateSets.findPrefixCodes(residual.getPredicate()));
      }
    }
    residuals.add(residual);
  }

  private ValueSet findMatchingEntries(ScanFilter.Residual residual, TextVector dictionary) {
    int count = residual.selectRows(new Batch(dictionary.getRowCount(), dictionary), indexes);
    ValueSet entries = ValueSet.ofValues(Arrays.stream(indexes, 0, count).asLongStream().toArray());
    return count > 0 && dictionary.isNull(indexes[count - 1])
        ? entries.union(ValueSet.NULL)
        : entries;
  }

  /** Returns false only if the statistics of {@code block} show that no row matches. */
  boolean mayMatchBlock(int block) {
    for (CodeFilter codeFilter : codeFilters) {
      if (!codeFilter.mayMatch(block)) {
        return false;
      }
    }
    for (RuntimeKeyFilter keyFilter : keyFilters) {
      ColumnReader reader = readers[keyFilter.columnIndex];
      if (!keyFilter.mayOverlap(reader.getMinimum(block), reader.getMaximum(block))) {
        return false;
      }
    }
    return true;
  }

  /** Sets {@code selection} to the visible, matching rows of {@code block}. */
  void selectRows(int block, RowSelection selection) {
    StoredSegment current = requireNonNull(stored);
    selection.selectBlock(block, current.segment().getBlockRowCount(block));
    for (CodeFilter codeFilter : codeFilters) {
      ColumnReader reader = codeFilter.reader();
      if (selection.getRowCount() > 0
          && reader.getHeader().format().hasCodes()
          && !codeFilter.matchesAll(block)) {
        selection.retainRows(
            indexes,
            selector.selectRows(
                codeFilter.codes(),
                reader.readCodes(selection),
                reader.getMinimum(block),
                reader.getMaximum(block),
                indexes));
      }
    }
    for (RuntimeKeyFilter keyFilter : keyFilters) {
      applyKeyFilter(keyFilter, selection);
    }
    if (selection.getRowCount() > 0 && ++matchingBlockCount == 2) {
      prefetchAllColumns(current.segment());
    }
    // Deleted rows are removed as late as possible, because whole blocks decode fastest, but they
    // must not raise errors.
    boolean hasDeletedRows = current.marks().positions().length > 0;
    for (ScanFilter.Residual residual : residuals) {
      if (hasDeletedRows && !residual.isPure()) {
        removeDeletedRows(current, block, selection);
        hasDeletedRows = false;
      }
      if (selection.getRowCount() > 0) {
        selection.retainRows(
            indexes,
            residual.selectRows(readColumns(residual.getColumnIndexes(), selection), indexes));
      }
    }
    if (hasDeletedRows) {
      removeDeletedRows(current, block, selection);
    }
  }

  private void applyKeyFilter(RuntimeKeyFilter keyFilter, RowSelection selection) {
    int rowCount = selection.getRowCount();
    if (rowCount == 0 || keyFilter.remainingSkipCount-- > 0) {
      return;
    }
    Vector keys = readers[keyFilter.columnIndex].read(selection);
    int count = keyFilter.filter.selectRows(keys, indexes);
    if (count * 10L <= rowCount * 9L) {
      selection.retainRows(indexes, count);
      keyFilter.skipLength = 0;
    } else if (!(keys instanceof ConstantVector)) {
      keyFilter.skipLength = Math.min(MAX_SKIPPED_BLOCK_COUNT, 2 * keyFilter.skipLength + 1);
    }
    keyFilter.remainingSkipCount = keyFilter.skipLength / 2;
  }

  private void removeDeletedRows(StoredSegment current, int block, RowSelection selection) {
    DeleteMarks marks = current.marks();
    int blockStart = current.segment().getBlockStart(block);
    int end = marks.findFirstIndex(current.segment().getBlockStart(block + 1));
    int count = 0;
    for (int i = marks.findFirstIndex(blockStart); i < end; i++) {
      if (visibility.seesDelete().test(marks.stamps()[i])) {
        indexes[count++] = marks.positions()[i] - blockStart;
      }
    }
    selection.removeRows(indexes, count);
  }

  /**
   * Returns the columns at {@code columnIndexes} for {@code selection}, valid until the next call
   * of any method.
   */
  Batch readColumns(int[] columnIndexes, RowSelection selection) {
    Vector[] vectors = new Vector[columnIndexes.length];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = readers[columnIndexes[i]].read(selection);
    }
    return new Batch(selection.getRowCount(), vectors);
  }
}
