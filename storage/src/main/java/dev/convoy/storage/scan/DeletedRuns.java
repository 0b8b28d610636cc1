package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the deleted rows of one segment from its stored runs, so that scattered updates do not
 * make a scan read whole blocks. Not thread-safe.
 */
final class DeletedRuns {
  // With more deleted rows, reading the block is faster.
  private static final int MAX_DELETED_ROW_COUNT = 64;

  private final ScanFilter filter;
  private final Visibility visibility;
  private final PageReader pages = new PageReader(SqlType.BIGINT);
  // By run. Only a summary with a subkey needs the last two.
  private final LongVector rowCounts = new LongVector(SqlType.BIGINT);
  private final LongVector keys = new LongVector(SqlType.BIGINT);
  private final LongVector subkeyCodes = new LongVector(SqlType.BIGINT);
  private final RowSelection selection = new RowSelection();
  private final Map<Integer, ColumnReader> readers = new HashMap<>();
  private final List<Run> runs = new ArrayList<>();
  // By stored ordinal: the values of the deleted rows of all runs, in order.
  private final Map<Integer, LongVector> deletedValues = new HashMap<>();
  private @Nullable Segment segment;
  private int subkeyOrdinal = RowLayout.NONE;

  /**
   * A run with deleted rows. {@code [startRow, endRow)} are the rows of its key, whatever their
   * subkey. Rows are numbered within the block.
   */
  private record Run(int index, int block, int startRow, int endRow, int[] deletedRows) {}

  DeletedRuns(ScanFilter filter, Visibility visibility) {
    this.filter = filter;
    this.visibility = visibility;
  }

  /**
   * Moves to {@code stored}, and clears those of {@code blocks} that have too many deleted rows.
   *
   * @param firstRuns the first run of each block, and then the run count
   */
  void openSegment(
      StoredSegment stored, KeySummary summary, int[] firstRuns, BitSet blocks, int[] scratch) {
    Segment next = stored.segment();
    segment = next;
    runs.clear();
    deletedValues.clear();
    if (stored.marks().isEmpty()) {
      return;
    }
    pages.readAll(
        next,
        requireNonNull(summary.findChunk(Statistic.ROW_COUNT)),
        summary.runCount(),
        rowCounts);
    subkeyOrdinal = summary.subkeyOrdinal();
    if (subkeyOrdinal != RowLayout.NONE) {
      pages.readAll(
          next, summary.getKeyChunk(next.getClusteringOrdinal()), summary.runCount(), keys);
      pages.readAll(next, summary.getKeyChunk(subkeyOrdinal), summary.runCount(), subkeyCodes);
      var _ = openReader(subkeyOrdinal);
    }
    for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
      int count =
          stored
              .marks()
              .findRows(
                  next.getBlockStart(block),
                  next.getBlockStart(block + 1),
                  visibility.seesDelete(),
                  scratch);
      if (count > MAX_DELETED_ROW_COUNT) {
        blocks.clear(block);
      } else if (count > 0) {
        addRuns(block, firstRuns[block], firstRuns[block + 1], Arrays.copyOf(scratch, count));
      }
    }
  }

  private void addRuns(int block, int firstRun, int endRun, int[] deletedRows) {
    for (int run = firstRun, endRow = 0, next = 0; next < deletedRows.length; ) {
      int startRun = run;
      int startRow = endRow;
      do {
        endRow += (int) rowCounts.getValues()[run++];
      } while (subkeyOrdinal != RowLayout.NONE
          && run < endRun
          && keys.getValues()[run] == keys.getValues()[startRun]);
      int first = next;
      while (next < deletedRows.length && deletedRows[next] < endRow) {
        next++;
      }
      if (next > first) {
        addKeyRun(
            new Run(
                startRun, block, startRow, endRow, Arrays.copyOfRange(deletedRows, first, next)),
            run);
      }
    }
  }

  /** Divides the deleted rows of one key among its runs, which end before {@code endRun}. */
  private void addKeyRun(Run keyRun, int endRun) {
    if (endRun == keyRun.index() + 1) {
      runs.add(keyRun);
      return;
    }
    long[] codes = readSubkeyCodes(keyRun.block(), keyRun.deletedRows());
    for (long code : codes.length == 1 ? codes : Arrays.stream(codes).distinct().toArray()) {
      int run = Arrays.binarySearch(subkeyCodes.getValues(), keyRun.index(), endRun, code);
      runs.add(
          new Run(
              run,
              keyRun.block(),
              keyRun.startRow(),
              keyRun.endRow(),
              selectRowsOfRun(run, keyRun.deletedRows(), codes)));
    }
  }

  private long[] readSubkeyCodes(int block, int[] rows) {
    ColumnReader reader = requireNonNull(readers.get(subkeyOrdinal));
    LongVector values = readRows(reader, block, rows);
    long[] codes = new long[rows.length];
    for (int i = 0; i < codes.length; i++) {
      codes[i] = values.isNull(i) ? reader.getHeader().getNullCode() : values.getValues()[i];
    }
    return codes;
  }

  /** Returns those of {@code rows} whose subkey, given by {@code codes}, is that of {@code run}. */
  private int[] selectRowsOfRun(int run, int[] rows, long[] codes) {
    int[] selected = new int[rows.length];
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      selected[count] = rows[i];
      count += codes[i] == subkeyCodes.getValues()[run] ? 1 : 0;
    }
    return Arrays.copyOf(selected, count);
  }

  /**
   * Corrects and returns {@code page}, which holds {@code statistic} of the runs from {@code
   * pageStart} on.
   */
  LongVector correctPage(Statistic statistic, int pageStart, LongVector page) {
    int valueIndex = 0;
    for (Run run : runs) {
      int index = run.index() - pageStart;
      if (index >= 0 && index < page.getRowCount()) {
        page.getValues()[index] = correctValue(statistic, page.getValues()[index], run, valueIndex);
      }
      valueIndex += run.deletedRows().length;
    }
    return page;
  }

  private long correctValue(Statistic statistic, long stored, Run run, int valueIndex) {
    if (statistic.kind() == Statistic.Kind.ROW_COUNT) {
      return stored - run.deletedRows().length;
    }
    LongVector deleted = deletedValues.computeIfAbsent(statistic.column(), this::readDeletedValues);
    long corrected = stored;
    for (int i = valueIndex; i < valueIndex + run.deletedRows().length; i++) {
      if (deleted.isNull(i)) {
        continue;
      }
      if (statistic.kind() == Statistic.Kind.VALUE_COUNT) {
        corrected--;
      } else if (statistic.kind() == Statistic.Kind.SUM) {
        corrected -= deleted.getValues()[i];
      } else if (deleted.getValues()[i] == stored) {
        return computeExtreme(statistic, run);
      }
    }
    return corrected;
  }

  private ColumnReader openReader(int storedOrdinal) {
    ColumnReader reader = readers.computeIfAbsent(storedOrdinal, filter::createReader);
    reader.open(requireNonNull(segment));
    return reader;
  }

  private LongVector readDeletedValues(int storedOrdinal) {
    ColumnReader reader = openReader(storedOrdinal);
    LongVector values = new LongVector(reader.getType());
    runs.forEach(run -> values.appendAll(readRows(reader, run.block(), run.deletedRows())));
    return values;
  }

  private long computeExtreme(Statistic statistic, Run run) {
    int[] rows =
        IntStream.range(run.startRow(), run.endRow())
            .filter(row -> Arrays.binarySearch(run.deletedRows(), row) < 0)
            .toArray();
    if (subkeyOrdinal != RowLayout.NONE) {
      rows = selectRowsOfRun(run.index(), rows, readSubkeyCodes(run.block(), rows));
    }
    LongVector values =
        readRows(requireNonNull(readers.get(statistic.column())), run.block(), rows);
    LongStream nonNull =
        IntStream.range(0, rows.length)
            .filter(i -> !values.isNull(i))
            .mapToLong(i -> values.getValues()[i]);
    return (statistic.kind() == Statistic.Kind.MINIMUM ? nonNull.min() : nonNull.max()).orElse(0);
  }

  private LongVector readRows(ColumnReader reader, int block, int[] rows) {
    selection.selectBlock(block, requireNonNull(segment).getBlockRowCount(block));
    selection.retainRows(rows, rows.length);
    return reader.readCodes(selection);
  }

  /**
   * Removes the runs without rows from the ascending {@code indexes[0, count)} into a page, and
   * returns the new count.
   */
  int removeEmptyRuns(int pageStart, int[] indexes, int count) {
    int remainingCount = count;
    for (Run run : runs) {
      int found =
          run.deletedRows().length < rowCounts.getValues()[run.index()]
              ? -1
              : Arrays.binarySearch(indexes, 0, remainingCount, run.index() - pageStart);
      if (found >= 0) {
        remainingCount--;
        System.arraycopy(indexes, found + 1, indexes, found, remainingCount - found);
      }
    }
    return remainingCount;
  }
}
