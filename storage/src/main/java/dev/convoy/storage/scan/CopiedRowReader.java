package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.InversionReader;
import dev.convoy.storage.segment.Inversions;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows that the {@link Inversions} of a segment list, from the copies of their columns.
 * It works on pages of listed rows, because a block has too few of them. Not thread-safe.
 */
final class CopiedRowReader {
  private final ScanFilter filter;
  private final InversionReader inversions;
  private final PageReader[] pages;
  private final ColumnHeader[] headers;
  private final RowSelector selector;
  private final int[] selectedRows = new int[Batch.MAX_ROW_COUNT];
  private final int[] matchingRows = new int[Batch.MAX_ROW_COUNT];
  private int pageStart;
  private int entryCount;

  CopiedRowReader(ScanFilter filter, InversionReader inversions) {
    this.filter = filter;
    this.inversions = inversions;
    ScanRequest request = filter.getRequest();
    List<SqlType> types =
        request.columns().stream().limit(request.outputCount()).map(Column::type).toList();
    pages = types.stream().map(PageReader::new).toArray(PageReader[]::new);
    headers = new ColumnHeader[pages.length];
    selector = new RowSelector(types);
  }

  /** Returns whether {@code stored} has a copy of every output column of {@code filter}. */
  static boolean canRead(ScanFilter filter, Inversions stored) {
    for (int column = 0; column < filter.getRequest().outputCount(); column++) {
      if (!stored.copies().containsKey(filter.getStoredOrdinals()[column])) {
        return false;
      }
    }
    return true;
  }

  /** Moves to the segment that the inversion reader has opened. */
  void open(Segment segment, Inversions stored) {
    pageStart = 0;
    entryCount = stored.rowCount();
    for (int column = 0; column < pages.length; column++) {
      int ordinal = filter.getStoredOrdinals()[column];
      headers[column] = segment.getColumn(ordinal);
      pages[column].open(segment, requireNonNull(stored.copies().get(ordinal)), entryCount);
    }
  }

  /** Returns the next rows, valid until the next call, or null at the end of the segment. */
  @Nullable Batch readBatch() {
    while (pageStart < entryCount) {
      Batch page = readPage();
      int count = inversions.retainIncluded(pageStart, selectedRows, applyKeyFilters(page));
      pageStart += page.getRowCount();
      if (count > 0) {
        return count == page.getRowCount() ? page : selector.selectRows(page, selectedRows, count);
      }
    }
    return null;
  }

  private Batch readPage() {
    Vector[] vectors = new Vector[pages.length];
    for (int column = 0; column < pages.length; column++) {
      LongVector codes = pages[column].readPage();
      headers[column].decodeNulls(codes);
      vectors[column] = codes;
    }
    return new Batch(Math.min(Batch.MAX_ROW_COUNT, entryCount - pageStart), vectors);
  }

  /**
   * Writes the rows that pass the key filters on output columns to {@code selectedRows}, and
   * returns their count.
   */
  private int applyKeyFilters(Batch page) {
    int count = RowSelection.appendRange(0, page.getRowCount(), selectedRows, 0);
    for (ScanRequest.ColumnKeyFilter keyFilter : filter.getRequest().keyFilters()) {
      int column = filter.getColumnIndex(keyFilter.column());
      if (column < pages.length) {
        count =
            RowSelection.intersectRows(
                selectedRows,
                count,
                matchingRows,
                keyFilter.filter().selectRows(page.getVector(column), matchingRows));
      }
    }
    return count;
  }
}
