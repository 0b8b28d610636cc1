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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows with random access: one batch in memory, or pages of a spill file of which the few last used
 * are in memory. Row {@code i} is row {@code getOffset(i)} of {@code getPage(i)}. Every vector is
 * flat.
 */
public final class PagedRows implements AutoCloseable {

  private static final int SPILLED_PAGE_BITS = Integer.numberOfTrailingZeros(Batch.MAX_ROW_COUNT);

  /** A condition on one row of a batch. */
  public interface RowTest {
    boolean test(Batch batch, int row);
  }

  private final int pageBits;
  private final @Nullable SpillFile file;
  private final List<Long> filePositions = new ArrayList<>();
  private final BatchBuilder firstRows;
  private final PageCache<Batch> cache = new PageCache<>(this::readPage);
  private Batch lastPage;
  private int lastPageIndex;
  private int rowCount;

  public PagedRows(Batch rows) {
    pageBits = Integer.SIZE - 1;
    file = null;
    firstRows = new BatchBuilder(List.of());
    lastPage = rows;
    rowCount = rows.getRowCount();
  }

  /** Reads {@code input} to its end, and closes it. */
  public PagedRows(BatchSource input, List<SqlType> types, OperatorContext context) {
    pageBits = SPILLED_PAGE_BITS;
    file = context.createSpillFile(types);
    firstRows = new BatchBuilder(types);
    lastPage = new Batch(0);
    lastPageIndex = -1;
    BatchBuilder page = new BatchBuilder(types);
    MemoryReservation reservation = context.createReservation();
    long maxPageBytes = 0;
    try (input) {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        context.checkpoint();
        int count = Math.min(batch.getRowCount(), Batch.MAX_ROW_COUNT - page.getRowCount());
        page.appendRange(batch, 0, count);
        if (page.getRetainedBytes() > Math.max(BatchSizes.MAX_BYTES, maxPageBytes)) {
          // A page has a fixed row count. It is encoded, decoded, copied and cached.
          maxPageBytes = page.getRetainedBytes();
          reservation.resize(8 * maxPageBytes);
        }
        if (page.getRowCount() == Batch.MAX_ROW_COUNT) {
          writePage(page);
          page.appendRange(batch, count, batch.getRowCount() - count);
        }
      }
    }
    if (page.getRowCount() > 0) {
      writePage(page);
    }
  }

  private void writePage(BatchBuilder page) {
    if (rowCount > Integer.MAX_VALUE - 2 * Batch.MAX_ROW_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one key of a window or range join has more than " + rowCount + " rows on one worker");
    }
    filePositions.add(requireNonNull(file).markPosition());
    file.writeBatch(page.toBatch());
    firstRows.appendRow(page.toBatch(), 0);
    rowCount += page.getRowCount();
    page.clear();
  }

  private Batch readPage(int pageIndex) {
    try (BatchSource reader = requireNonNull(file).openReader(filePositions.get(pageIndex))) {
      return requireNonNull(reader.readBatch()).copy();
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getPageIndex(int row) {
    return row >>> pageBits;
  }

  public int getPageCount() {
    return rowCount == 0 ? 0 : getPageIndex(rowCount - 1) + 1;
  }

  /** Returns the first row of a page, or the row count past the last page. */
  public int getPageStart(int pageIndex) {
    return (int) Math.min(rowCount, (long) pageIndex << pageBits);
  }

  public Batch getPage(int row) {
    if (getPageIndex(row) != lastPageIndex) {
      lastPageIndex = getPageIndex(row);
      lastPage = cache.get(lastPageIndex);
    }
    return lastPage;
  }

  public int getOffset(int row) {
    return row & ((1 << pageBits) - 1);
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
   * ones must pass too. Reads one page.
   */
  public int findFirst(int from, int to, RowTest test) {
    if (from >= to) {
      return to;
    }
    int pageIndex =
        search(firstRows.toBatch(), getPageIndex(from) + 1, getPageIndex(to - 1) + 1, test) - 1;
    int start = getPageStart(pageIndex);
    return start
        + search(
            getPage(start),
            Math.max(from, start) - start,
            Math.min(to, getPageStart(pageIndex + 1)) - start,
            test);
  }

  private static int search(Batch batch, int from, int to, RowTest test) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(batch, middle)) {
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
    }
  }
}
