package dev.convoy.execution.buffer;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows with random access: one batch in memory, or pages of a spill file of which the few last used
 * are in memory. Row {@code i} is row {@code getOffset(i)} of {@code getPage(i)}. Every vector is
 * flat.
 */
public final class PagedRows implements AutoCloseable {

  /** A spilled page ends at this size, or with a full batch. */
  private static final int PAGE_BYTES = 1 << 20;

  /** A condition on one row of a batch. */
  public interface RowTest {
    boolean test(Batch batch, int row);
  }

  private final @Nullable SpillFile file;
  private final @Nullable MemoryReservation reservation;
  private final List<Long> filePositions = new ArrayList<>();
  private final PageCache<Batch> cache = new PageCache<>(this::readPage);

  /** The first row of each page, followed by the row count. */
  private int[] pageStarts = new int[2];

  private int pageCount;

  /** The first row of each page, unless those are too large to keep. */
  private @Nullable BatchBuilder firstRows;

  private Batch lastPage;
  private int lastPageIndex;
  private int lastFoundIndex;
  private long maxPageBytes;

  public PagedRows(Batch rows) {
    file = null;
    reservation = null;
    lastPage = rows;
    pageStarts[1] = rows.getRowCount();
    pageCount = Math.min(1, rows.getRowCount());
  }

  /** Reads {@code input} to its end, and closes it. */
  public PagedRows(BatchSource input, List<SqlType> types, OperatorContext context) {
    file = context.createSpillFile(types);
    reservation = context.createReservation();
    firstRows = new BatchBuilder(types);
    lastPage = new Batch(0);
    lastPageIndex = -1;
    BatchBuilder page = new BatchBuilder(types);
    long pageBytes = 0;
    try (input) {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        context.checkpoint();
        for (int start = 0; start < batch.getRowCount(); ) {
          int count =
              Math.min(batch.getRowCount() - start, Batch.MAX_ROW_COUNT - page.getRowCount());
          while (count > 1
              && pageBytes + BatchSizes.measureRows(batch, start, start + count) > PAGE_BYTES) {
            count /= 2;
          }
          page.appendRange(batch, start, count);
          pageBytes += BatchSizes.measureRows(batch, start, start + count);
          start += count;
          if (page.getRowCount() == Batch.MAX_ROW_COUNT || pageBytes >= PAGE_BYTES) {
            writePage(page, pageBytes);
            pageBytes = 0;
          }
        }
      }
    }
    if (page.getRowCount() > 0) {
      writePage(page, pageBytes);
    }
  }

  private void writePage(BatchBuilder page, long pageBytes) {
    int rowCount = getRowCount();
    if (rowCount > Integer.MAX_VALUE - 2 * Batch.MAX_ROW_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one key of a window or range join has more than " + rowCount + " rows on one worker");
    }
    if (pageBytes > Math.max(BatchSizes.MAX_BYTES, maxPageBytes)) {
      // The page of a very wide row is encoded, decoded, copied and cached.
      maxPageBytes = pageBytes;
      requireNonNull(reservation).resize(8 * pageBytes);
    }
    filePositions.add(requireNonNull(file).markPosition());
    file.writeBatch(page.toBatch());
    if (firstRows != null) {
      firstRows.appendRow(page.toBatch(), 0);
      firstRows = firstRows.getRetainedBytes() > BatchSizes.MAX_BYTES ? null : firstRows;
    }
    if (++pageCount == pageStarts.length) {
      pageStarts = Arrays.copyOf(pageStarts, 2 * pageCount);
    }
    pageStarts[pageCount] = rowCount + page.getRowCount();
    page.clear();
  }

  private Batch readPage(int pageIndex) {
    try (BatchSource reader = requireNonNull(file).openReader(filePositions.get(pageIndex))) {
      return requireNonNull(reader.readBatch()).copy();
    }
  }

  public int getRowCount() {
    return pageStarts[pageCount];
  }

  public int getPageIndex(int row) {
    if (file != null
        && (row < pageStarts[lastFoundIndex] || row >= pageStarts[lastFoundIndex + 1])) {
      int index = Arrays.binarySearch(pageStarts, 0, pageCount, row);
      lastFoundIndex = Math.max(0, index >= 0 ? index : -index - 2);
    }
    return lastFoundIndex;
  }

  public int getPageCount() {
    return pageCount;
  }

  /** Returns the first row of a page, or the row count past the last page. */
  public int getPageStart(int pageIndex) {
    return pageStarts[Math.min(pageIndex, pageCount)];
  }

  /** Returns the end of the rows around {@code row} that share its page and fit in one batch. */
  public int getBatchEnd(int row) {
    return (int)
        Math.min(
            getPageStart(getPageIndex(row) + 1),
            (long) row + Batch.MAX_ROW_COUNT - getOffset(row) % Batch.MAX_ROW_COUNT);
  }

  public Batch getPage(int row) {
    if (getPageIndex(row) != lastPageIndex) {
      lastPageIndex = getPageIndex(row);
      lastPage = cache.get(lastPageIndex);
    }
    return lastPage;
  }

  public int getOffset(int row) {
    return row - pageStarts[getPageIndex(row)];
  }

  public FlatVector getVector(int columnIndex, int row) {
    return (FlatVector) getPage(row).getVector(columnIndex);
  }

  /** Returns the only page, or null if the rows are spilled. */
  public @Nullable Batch findResidentRows() {
    return file == null ? lastPage : null;
  }

  /**
   * Returns the first row in {@code [from, to)} that passes {@code test}, or {@code to}. All later
   * ones must pass too. Reads one page, unless the rows are wide.
   */
  public int findFirst(int from, int to, RowTest test) {
    if (from >= to) {
      return to;
    }
    int pageIndex = findFirstPage(getPageIndex(from) + 1, getPageIndex(to - 1) + 1, test) - 1;
    int start = getPageStart(pageIndex);
    Batch page = getPage(start);
    return search(
        Math.max(from, start),
        Math.min(to, getPageStart(pageIndex + 1)),
        row -> test.test(page, row - start));
  }

  /**
   * Returns the first page in {@code [from, to)} whose first row passes {@code test}, or {@code
   * to}.
   */
  private int findFirstPage(int from, int to, RowTest test) {
    if (firstRows == null) {
      return search(from, to, pageIndex -> test.test(getPage(pageStarts[pageIndex]), 0));
    }
    Batch rows = firstRows.toBatch();
    return search(from, to, pageIndex -> test.test(rows, pageIndex));
  }

  private static int search(int from, int to, IntPredicate test) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      requireNonNull(reservation).close();
    }
  }
}
