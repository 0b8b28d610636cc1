package dev.convoy.storage.segment;

import com.google.common.primitives.Ints;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * New values for some columns of stored rows. Each <em>entry</em> patches the row at one position,
 * and always its row id. An instance is immutable, but shares its arrays with those that extend it,
 * so only the latest may be extended.
 */
public final class PatchLog {
  /** Only the columns before this stored ordinal can be patched. */
  public static final int MAX_COLUMN_COUNT = Long.SIZE - 1;

  public static final PatchLog EMPTY =
      new PatchLog(0, new int[0], new AtomicReferenceArray<>(0), new PatchedColumn[0], 0);

  private static final int PAGE_BITS = 9;
  private static final long[] EMPTY_PAGE = new long[1];

  private int entryCount;
  private final int[] positions;
  // A page has its number of entries, and then for each its number plus 1 and its position.
  private AtomicReferenceArray<long[]> pages;
  // By stored ordinal plus 1, as are the bits of columnMask.
  private @Nullable PatchedColumn[] columns;
  private long columnMask;

  /** Receives the entries of some positions, those of one position in their order. */
  public interface EntryVisitor {
    void visitEntry(int position, int entry);
  }

  private PatchLog(
      int entryCount,
      int[] positions,
      AtomicReferenceArray<long[]> pages,
      @Nullable PatchedColumn[] columns,
      long columnMask) {
    this.entryCount = entryCount;
    this.positions = positions;
    this.pages = pages;
    this.columns = columns;
    this.columnMask = columnMask;
  }

  /**
   * Returns a log to which the caller may add up to {@code addedCount} entries before it publishes
   * it.
   */
  public PatchLog copyForAppend(int addedCount) {
    int[] grown = Ints.ensureCapacity(positions, entryCount + addedCount, entryCount / 2);
    @Nullable PatchedColumn[] copies = columns.clone();
    for (int i = 0; i < copies.length; i++) {
      PatchedColumn column = copies[i];
      copies[i] = column == null ? null : column.copyForAppend(grown.length);
    }
    return new PatchLog(entryCount, grown, pages, copies, columnMask);
  }

  public void addEntry(int position) {
    int pageIndex = position >>> PAGE_BITS;
    if (pageIndex >= pages.length()) {
      long[][] grown = new long[pageIndex + 1 + pageIndex / 4][];
      Arrays.setAll(grown, this::getPage);
      pages = new AtomicReferenceArray<>(grown);
    }
    long[] page = getPage(pageIndex);
    int index = (int) page[0] + 1;
    if (index == page.length) {
      page = Arrays.copyOf(page, index + index / 2 + 2);
      pages.set(pageIndex, page);
    }
    page[0] = index;
    positions[entryCount++] = position;
    page[index] = ((long) entryCount << Integer.SIZE) | position;
  }

  /** Sets a value of the last entry. */
  public void setValue(int storedOrdinal, FlatVector source, int row) {
    getOrAddColumn(storedOrdinal + 1).setValue(entryCount - 1, source, row);
  }

  /** Adds an entry with the values of {@code sourceEntry}. */
  public void copyEntry(int position, PatchLog source, int sourceEntry) {
    addEntry(position);
    for (int i = 0; i < source.columns.length; i++) {
      PatchedColumn column = source.columns[i];
      if (column != null && column.hasValue(sourceEntry)) {
        getOrAddColumn(i).copyValue(entryCount - 1, column, sourceEntry);
      }
    }
  }

  private PatchedColumn getOrAddColumn(int index) {
    PatchedColumn column = findColumn(index - 1);
    if (column == null) {
      column = new PatchedColumn().copyForAppend(positions.length);
      columns = Arrays.copyOf(columns, Math.max(columns.length, index + 1));
      columns[index] = column;
      columnMask |= 1L << index;
    }
    return column;
  }

  /** Removes the values of an entry that no reader sees. */
  public void clearEntry(int entry) {
    for (PatchedColumn column : columns) {
      if (column != null) {
        column.removeValue(entry);
      }
    }
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int getPosition(int entry) {
    return positions[entry];
  }

  public @Nullable PatchedColumn findColumn(int storedOrdinal) {
    return storedOrdinal >= Segment.ROW_ID_ORDINAL && storedOrdinal + 1 < columns.length
        ? columns[storedOrdinal + 1]
        : null;
  }

  public boolean hasAnyColumn(int[] storedOrdinals) {
    for (int i = 0; columnMask != 0 && i < storedOrdinals.length; i++) {
      if (findColumn(storedOrdinals[i]) != null) {
        return true;
      }
    }
    return false;
  }

  public boolean hasSameColumns(PatchLog other) {
    return columnMask == other.columnMask;
  }

  private long[] getPage(int pageIndex) {
    return pageIndex < pages.length() ? pages.get(pageIndex) : EMPTY_PAGE;
  }

  /** Visits the entries of the positions {@code [start, end)}. */
  public void forEachEntry(int start, int end, EntryVisitor visitor) {
    for (int pageIndex = start >>> PAGE_BITS; pageIndex << PAGE_BITS < end; pageIndex++) {
      long[] page = getPage(pageIndex);
      for (int index = 1; index < page.length; index++) {
        int entry = (int) (page[index] >>> Integer.SIZE) - 1;
        int position = (int) page[index];
        if (Integer.compareUnsigned(entry, entryCount) >= 0) {
          break;
        }
        if (position >= start && position < end) {
          visitor.visitEntry(position, entry);
        }
      }
    }
  }

  public long estimateHeapBytes() {
    long byteCount =
        (long) (Integer.BYTES + Long.BYTES) * positions.length
            + 4L * pages.length()
            + 32L * Math.min(entryCount, pages.length());
    for (PatchedColumn column : columns) {
      byteCount += column == null ? 0 : column.estimateHeapBytes();
    }
    return byteCount;
  }

  public byte[] toByteArray() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      output.writeVarLong(positions[entry]);
    }
    for (int i = 0; i < columns.length; i++) {
      PatchedColumn column = columns[i];
      if (column != null) {
        output.writeVarLong(i);
        column.write(entryCount, output);
      }
    }
    return output.toByteArray();
  }

  public static PatchLog decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int count = input.readLength();
    PatchLog log = EMPTY.copyForAppend(count);
    while (log.entryCount < count) {
      log.addEntry(input.readVarInt());
    }
    while (input.getRemaining() > 0) {
      int index = input.readVarInt();
      var _ = log.getOrAddColumn(index);
      log.columns[index] = PatchedColumn.read(count, input);
    }
    return log;
  }
}
