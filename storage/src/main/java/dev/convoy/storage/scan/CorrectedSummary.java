package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decoded statistics of a {@link KeySummary}, without the rows that its last reader saw as deleted.
 * The next reader corrects them by the difference to its own deleted rows, so a delete is
 * subtracted about once, whatever the number of queries. Thread-safe.
 */
final class CorrectedSummary implements SegmentCache.Entry {
  // An older snapshot would make the next reader delete all these rows again.
  private static final int MAX_RESTORED_ROW_COUNT = 1024;

  private final Segment segment;
  private final int subkeyOrdinal;
  private final RunTable runs;
  // By run. An extreme is 0 while its run has no value.
  private final Map<Statistic, long[]> values = new HashMap<>();
  // Null after a failed correction.
  private @Nullable PositionSet deleted = PositionSet.EMPTY;

  /** The readers that the corrections of one scan reuse. Not thread-safe. */
  static final class Scratch {
    private final PageReader pages = new PageReader(SqlType.BIGINT);
    private final RowSelection selection = new RowSelection();
    private final Map<Integer, ColumnReader> readers = new HashMap<>();

    private LongVector readSelection(Segment segment, int storedOrdinal) {
      ColumnReader reader =
          readers.computeIfAbsent(
              storedOrdinal, ordinal -> new ColumnReader(SqlType.BIGINT, ordinal));
      if (!reader.isOpenOn(segment)) {
        reader.open(segment);
      }
      return reader.readCodes(selection);
    }
  }

  /**
   * Derives those of {@code statistics} from the rows that {@code summary} lacks. None is a key.
   */
  CorrectedSummary(
      Segment segment, KeySummary summary, Set<Statistic> statistics, Scratch scratch) {
    this.segment = segment;
    subkeyOrdinal = summary.subkeyOrdinal();
    runs = new RunTable(segment, summary, scratch.pages);
    Map<Statistic, long[]> derived = new HashMap<>();
    for (Statistic statistic : statistics) {
      Chunk chunk = summary.findChunk(statistic);
      if (chunk == null) {
        derived.put(statistic, new long[summary.runCount()]);
      } else {
        values.put(statistic, scratch.pages.readAll(segment, chunk, summary.runCount()));
      }
    }
    for (int block = 0; !derived.isEmpty() && block < segment.getBlockCount(); block++) {
      if (runs.hasRuns(block)) {
        int[] rows = IntStream.range(0, segment.getBlockRowCount(block)).toArray();
        new BlockCorrection(block, rows, 1, PositionSet.EMPTY, scratch).correctStatistics(derived);
      }
    }
    values.putAll(derived);
  }

  RunTable getRuns() {
    return runs;
  }

  Set<Statistic> getStatistics() {
    return values.keySet();
  }

  synchronized boolean hasFailed() {
    return deleted == null;
  }

  @Override
  public long estimateBytes() {
    return runs.estimateBytes()
        + (long) Long.BYTES * values.size() * runs.getKeys().length
        + PositionSet.estimateMaxBytes(segment.getRowCount())
        + Segment.estimateHeapBytes(segment.getColumnCount());
  }

  /**
   * Sets {@code outputs} to {@code statistics} of {@code runIndexes[0, count)} without the rows
   * {@code excluded}. Returns false if the caller needs a new instance for that.
   */
  synchronized boolean tryCopyRuns(
      PositionSet excluded,
      int[] runIndexes,
      int count,
      List<Statistic> statistics,
      List<LongVector> outputs,
      Scratch scratch) {
    PositionSet previous = deleted;
    if (previous == null || previous.getSize() - excluded.getSize() > MAX_RESTORED_ROW_COUNT) {
      return false;
    }
    if (!previous.equals(excluded)) {
      deleted = null;
      correctRuns(previous.subtract(excluded), 1, excluded, scratch);
      correctRuns(excluded.subtract(previous), -1, excluded, scratch);
    }
    deleted = excluded;
    for (int i = 0; i < statistics.size(); i++) {
      copyValues(requireNonNull(values.get(statistics.get(i))), runIndexes, count, outputs.get(i));
    }
    return true;
  }

  /** Sets {@code output} to {@code source} at the ascending {@code indexes[0, count)}. */
  static void copyValues(long[] source, int[] indexes, int count, LongVector output) {
    output.reset(count);
    long[] target = output.getValues();
    if (indexes[count - 1] - indexes[0] == count - 1) {
      System.arraycopy(source, indexes[0], target, 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      target[i] = source[indexes[i]];
    }
  }

  /** Adds the rows {@code changed} if {@code sign} is 1, and subtracts them if it is -1. */
  private void correctRuns(PositionSet changed, int sign, PositionSet excluded, Scratch scratch) {
    int block = 0;
    for (int position = changed.findNext(0); position >= 0; ) {
      while (segment.getBlockStart(block + 1) <= position) {
        block++;
      }
      int start = segment.getBlockStart(block);
      int end = segment.getBlockStart(block + 1);
      if (runs.hasRuns(block)) {
        int[] rows = new int[changed.countMembers(position, end)];
        var _ = changed.findRows(start, end, rows);
        new BlockCorrection(block, rows, sign, excluded, scratch).correctStatistics(values);
      }
      position = changed.findNext(end);
    }
  }

  /** Adds or subtracts the ascending {@code rows} of one block. */
  private final class BlockCorrection {
    private final int block;
    private final int[] rows;
    private final int sign;
    private final PositionSet excluded;
    private final Scratch scratch;

    BlockCorrection(int block, int[] rows, int sign, PositionSet excluded, Scratch scratch) {
      this.block = block;
      this.rows = rows;
      this.sign = sign;
      this.excluded = excluded;
      this.scratch = scratch;
    }

    void correctStatistics(Map<Statistic, long[]> statistics) {
      LongVector subkeys = subkeyOrdinal == RowLayout.NONE ? null : readChangedRows(subkeyOrdinal);
      int[] rowRuns = new int[rows.length];
      for (int i = 0, keyRun = runs.getFirstRun(block); i < rows.length; i++) {
        while (runs.getKeyEndRow(keyRun) <= rows[i]) {
          keyRun++;
        }
        rowRuns[i] =
            subkeys == null ? keyRun : runs.findSubkeyRun(keyRun, getSubkeyCode(subkeys, i));
      }
      statistics.forEach((statistic, results) -> correctStatistic(statistic, rowRuns, results));
    }

    private long getSubkeyCode(LongVector subkeys, int index) {
      return subkeys.isNull(index)
          ? segment.getColumn(subkeyOrdinal).getNullCode()
          : subkeys.getValues()[index];
    }

    private void correctStatistic(Statistic statistic, int[] rowRuns, long[] results) {
      if (statistic.kind() == Statistic.Kind.ROW_COUNT) {
        for (int run : rowRuns) {
          results[run] += sign;
        }
        return;
      }
      LongVector changed = readChangedRows(statistic.column());
      int[] staleRuns = new int[rows.length];
      int staleCount = 0;
      for (int i = 0; i < rows.length; i++) {
        if (changed.isNull(i)) {
          continue;
        }
        if (statistic.kind() == Statistic.Kind.VALUE_COUNT) {
          results[rowRuns[i]] += sign;
        } else if (statistic.kind() == Statistic.Kind.SUM) {
          results[rowRuns[i]] += sign * changed.getValues()[i];
        } else if (sign > 0
            && getDirection(statistic) * (changed.getValues()[i] - results[rowRuns[i]]) > 0) {
          results[rowRuns[i]] = changed.getValues()[i];
        } else if (results[rowRuns[i]] == (sign > 0 ? 0 : changed.getValues()[i])) {
          staleRuns[staleCount++] = rowRuns[i];
        }
      }
      Arrays.sort(staleRuns, 0, staleCount);
      for (int i = 0; i < staleCount; i++) {
        if (i == 0 || staleRuns[i] != staleRuns[i - 1]) {
          results[staleRuns[i]] = computeExtreme(statistic, staleRuns[i]);
        }
      }
    }

    private static long getDirection(Statistic extreme) {
      return extreme.kind() == Statistic.Kind.MAXIMUM ? 1 : -1;
    }

    private long computeExtreme(Statistic statistic, int run) {
      LongVector subkeys = subkeyOrdinal == RowLayout.NONE ? null : readBlock(subkeyOrdinal);
      LongVector column = readBlock(statistic.column());
      long direction = getDirection(statistic);
      long extreme = Long.MIN_VALUE;
      int blockStart = segment.getBlockStart(block);
      for (int row = runs.getKeyStartRow(block, run); row < runs.getKeyEndRow(run); row++) {
        if (direction * column.getValues()[row] > extreme
            && !column.isNull(row)
            && !excluded.contains(blockStart + row)
            && (subkeys == null || getSubkeyCode(subkeys, row) == runs.getSubkeyCodes()[run])) {
          extreme = direction * column.getValues()[row];
        }
      }
      return extreme == Long.MIN_VALUE ? 0 : direction * extreme;
    }

    private LongVector readBlock(int storedOrdinal) {
      scratch.selection.selectBlock(block, segment.getBlockRowCount(block));
      return scratch.readSelection(segment, storedOrdinal);
    }

    private LongVector readChangedRows(int storedOrdinal) {
      scratch.selection.selectBlock(block, segment.getBlockRowCount(block));
      scratch.selection.retainRows(rows, rows.length);
      return scratch.readSelection(segment, storedOrdinal);
    }
  }
}
