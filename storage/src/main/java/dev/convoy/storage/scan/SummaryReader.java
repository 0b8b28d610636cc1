package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ColumnFormat;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored runs of one scan, segment after segment. A block is <em>covered</em> if it has
 * few deleted rows and none that is too new, its ranges decide the filters, and only the summary's
 * keys vary among the requested keys. Filters on the summary's keys are applied to the runs. Not
 * thread-safe.
 */
final class SummaryReader {
  private final ScanFilter filter;
  private final Visibility visibility;
  // The requested statistics, of stored ordinals.
  private final List<Statistic> storedStatistics;
  private final List<SqlType> types;
  private final Map<Integer, ValueSet> valueSetsByOrdinal = new HashMap<>();
  private final Map<Integer, ColumnReader> directories = new HashMap<>();
  private final ValueSelector valueSelector = new ValueSelector();
  private final RowSelector rowSelector;
  private final DeletedRuns deletedRuns;
  private final List<StatisticReader> readers;

  private final Map<Integer, RunKeyReader> keyReadersByOrdinal = new HashMap<>();
  // The readers of the keys of the open summary.
  private final List<RunKeyReader> keyReaders = new ArrayList<>();
  private final PageReader blockPages = new PageReader(SqlType.BIGINT);
  private KeySummary summary = KeySummary.NONE;
  private final BitSet coveredBlocks = new BitSet();
  // The first run of each block, and then the run count.
  private int[] blockStarts = new int[0];
  private int pageStart;
  private int[] selectedRuns = new int[0];
  private int[] matchingRuns = new int[0];

  SummaryReader(ScanFilter filter, Visibility visibility, List<Statistic> statistics) {
    this.filter = filter;
    this.visibility = visibility;
    int[] ordinals = filter.getStoredOrdinals();
    storedStatistics =
        statistics.stream()
            .map(
                statistic ->
                    statistic.equals(Statistic.ROW_COUNT)
                        ? statistic
                        : new Statistic(statistic.kind(), ordinals[statistic.column()]))
            .toList();
    List<SqlType> columnTypes = filter.getRequest().columns().stream().map(Column::type).toList();
    types = statistics.stream().map(statistic -> statistic.getType(columnTypes)).toList();
    filter
        .getValueSets()
        .forEach(
            (index, values) ->
                valueSetsByOrdinal.merge(ordinals[index], values, ValueSet::intersect));
    valueSetsByOrdinal.put(Segment.VERSION_ORDINAL, ValueSet.ofRange(0, visibility.version()));
    rowSelector = new RowSelector(types);
    deletedRuns = new DeletedRuns(filter, visibility);
    readers =
        IntStream.range(0, types.size())
            .mapToObj(i -> new StatisticReader(storedStatistics.get(i), types.get(i)))
            .toList();
  }

  /** Returns a summary of {@code segment} that answers the scan, or null. */
  @Nullable KeySummary findSummary(Segment segment) {
    for (KeySummary candidate : segment.getSummaries()) {
      if (canRead(segment, candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private boolean canRead(Segment segment, KeySummary candidate) {
    if (candidate.runCount() == 0 || visibility.selectsDeletedRows()) {
      return false;
    }
    for (ScanFilter.Residual residual : filter.getResiduals()) {
      if (!residual.isPure()
          ? !residual.holdsFor(segment)
          : !Arrays.stream(residual.getColumnIndexes())
              .allMatch(index -> candidate.hasKey(filter.getStoredOrdinals()[index]))) {
        return false;
      }
    }
    for (Statistic statistic : storedStatistics) {
      if (candidate.findChunk(statistic) == null
          && !(statistic.kind() == Statistic.Kind.KEY
              && mayHaveConstantBlocks(segment, statistic.column()))) {
        return false;
      }
    }
    for (int ordinal : listUndecidedOrdinals(segment, candidate)) {
      if (ordinal != segment.getOrderOrdinal()
          && ordinal != Segment.VERSION_ORDINAL
          && !mayHaveConstantBlocks(segment, ordinal)) {
        return false;
      }
    }
    return true;
  }

  /** True of a date that follows the order column. */
  private boolean mayHaveConstantBlocks(Segment segment, int ordinal) {
    ColumnHeader column = segment.getColumn(ordinal);
    return (column.minimum() == column.maximum() && column.format() == ColumnFormat.LONG)
        || (filter.getStoredType(ordinal).kind() == TypeKind.DATE
            && Long.compareUnsigned(column.maximum() - column.minimum(), segment.getBlockCount())
                < 0);
  }

  /**
   * Returns the filtered columns, but the keys of {@code candidate}, whose range in {@code segment}
   * leaves the filter open.
   */
  private List<Integer> listUndecidedOrdinals(Segment segment, KeySummary candidate) {
    List<Integer> ordinals = new ArrayList<>(0);
    valueSetsByOrdinal.forEach(
        (ordinal, values) -> {
          if (!segment.getColumn(ordinal).isWithin(values) && !candidate.hasKey(ordinal)) {
            ordinals.add(ordinal);
          }
        });
    return ordinals;
  }

  List<Chunk> listReadRanges(Segment segment) {
    KeySummary found = requireNonNull(findSummary(segment));
    List<Chunk> ranges = new ArrayList<>();
    ranges.add(found.blockRunCounts());
    ranges.add(found.getKeyChunk(segment.getClusteringOrdinal()));
    if (found.subkeyOrdinal() != RowLayout.NONE) {
      ranges.add(found.getKeyChunk(found.subkeyOrdinal()));
      ColumnHeader subkey = segment.getColumn(found.subkeyOrdinal());
      if (subkey.format() == ColumnFormat.DICTIONARY) {
        ranges.add(subkey.symbols());
      }
    }
    listUndecidedOrdinals(segment, found)
        .forEach(ordinal -> ranges.add(segment.getColumn(ordinal).directory()));
    readers.forEach(reader -> reader.collectRanges(segment, found, ranges));
    return ranges;
  }

  /**
   * Moves to a segment for which {@link #findSummary} has a result. Returns the blocks that are
   * covered or have no match.
   */
  BitSet openSegment(StoredSegment stored) {
    Segment segment = stored.segment();
    segment.recordScan();
    summary = requireNonNull(findSummary(segment));
    readBlockStarts(segment);
    coveredBlocks.clear();
    for (int block = 0; block < segment.getBlockCount(); block++) {
      coveredBlocks.set(block, blockStarts[block] < blockStarts[block + 1]);
    }
    BitSet answeredBlocks = new BitSet();
    for (int ordinal : listUndecidedOrdinals(segment, summary)) {
      BlockFilter.CodeSet codes =
          new BlockFilter.CodeSet(
              openDirectory(segment, ordinal),
              requireNonNull(valueSetsByOrdinal.get(ordinal)),
              valueSelector);
      for (int block = 0; block < segment.getBlockCount(); block++) {
        if (!codes.matchesBlock(block)) {
          coveredBlocks.clear(block);
        }
        if (!codes.mayMatchBlock(block)) {
          answeredBlocks.set(block);
        }
      }
    }
    deletedRuns.openSegment(stored, summary, blockStarts, coveredBlocks, selectedRuns);
    readers.forEach(reader -> reader.openSegment(segment));
    keyReaders.clear();
    for (int ordinal : new int[] {segment.getClusteringOrdinal(), summary.subkeyOrdinal()}) {
      if (ordinal != RowLayout.NONE && !coveredBlocks.isEmpty()) {
        RunKeyReader reader =
            keyReadersByOrdinal.computeIfAbsent(
                ordinal, _ -> new RunKeyReader(filter.createReader(ordinal)));
        reader.open(segment, summary);
        keyReaders.add(reader);
      }
    }
    pageStart = 0;
    answeredBlocks.or(coveredBlocks);
    return answeredBlocks;
  }

  private void readBlockStarts(Segment segment) {
    if (selectedRuns.length == 0) {
      selectedRuns = new int[Batch.MAX_ROW_COUNT];
      matchingRuns = new int[Batch.MAX_ROW_COUNT];
    }
    blockStarts = new int[segment.getBlockCount() + 1];
    blockPages.open(segment, summary.blockRunCounts(), segment.getBlockCount());
    for (int block = 0; blockPages.hasNextPage(); ) {
      LongVector runCounts = blockPages.readPage();
      for (int i = 0; i < runCounts.getRowCount(); i++, block++) {
        blockStarts[block + 1] = blockStarts[block] + (int) runCounts.getValues()[i];
      }
    }
  }

  private ColumnReader openDirectory(Segment segment, int ordinal) {
    ColumnReader reader = directories.computeIfAbsent(ordinal, filter::createReader);
    reader.open(segment);
    return reader;
  }

  /**
   * Returns the next runs of the covered blocks, valid until the next call, or null at the end of
   * the segment.
   */
  @Nullable Batch readRuns() {
    while (!keyReaders.isEmpty() && pageStart < blockStarts[coveredBlocks.length()]) {
      keyReaders.forEach(RunKeyReader::readPage);
      int runCount = keyReaders.getFirst().getPage().getRowCount();
      Vector[] vectors = new Vector[readers.size()];
      Arrays.setAll(vectors, i -> readers.get(i).readPage(runCount));
      int count = deletedRuns.removeEmptyRuns(pageStart, selectedRuns, selectRuns(runCount));
      pageStart += runCount;
      Batch page = new Batch(runCount, vectors);
      if (count > 0) {
        return count == page.getRowCount()
            ? page
            : rowSelector.selectRows(page, selectedRuns, count);
      }
    }
    return null;
  }

  /**
   * Writes the covered, matching runs of the current page to {@code selectedRuns}, and returns
   * their count.
   */
  private int selectRuns(int runCount) {
    int count = 0;
    for (int block = coveredBlocks.nextSetBit(0); block >= 0; ) {
      int endBlock = coveredBlocks.nextClearBit(block);
      count =
          RowSelection.appendRange(
              getPageIndex(block, runCount), getPageIndex(endBlock, runCount), selectedRuns, count);
      block = coveredBlocks.nextSetBit(endBlock);
    }
    for (RunKeyReader keys : keyReaders) {
      ValueSet values = valueSetsByOrdinal.get(keys.getStoredOrdinal());
      if (values != null) {
        count =
            retainMatchingRuns(
                count,
                valueSelector.selectRows(
                    values,
                    (LongVector) keys.getPage(),
                    Long.MIN_VALUE,
                    Long.MAX_VALUE,
                    matchingRuns));
      }
    }
    int[] ordinals = filter.getStoredOrdinals();
    for (ScanRequest.ColumnKeyFilter keyFilter : filter.getRequest().keyFilters()) {
      int ordinal = ordinals[filter.getColumnIndex(keyFilter.column())];
      if (count > 0 && summary.hasKey(ordinal)) {
        count =
            retainMatchingRuns(
                count, keyFilter.filter().selectRows(getKeyPage(ordinal), matchingRuns));
      }
    }
    for (ScanFilter.Residual residual : filter.getResiduals()) {
      if (!residual.isPure()) {
        // canRead has shown that it holds.
        continue;
      }
      Vector[] keys =
          Arrays.stream(residual.getColumnIndexes())
              .mapToObj(index -> getKeyPage(ordinals[index]))
              .toArray(Vector[]::new);
      count =
          retainMatchingRuns(count, residual.selectRows(new Batch(runCount, keys), matchingRuns));
    }
    return count;
  }

  private Vector getKeyPage(int storedOrdinal) {
    return requireNonNull(keyReadersByOrdinal.get(storedOrdinal)).getPage();
  }

  private int retainMatchingRuns(int selectedCount, int matchingCount) {
    return RowSelection.intersectRows(selectedRuns, selectedCount, matchingRuns, matchingCount);
  }

  /**
   * Returns the index in the current page of the first run of {@code block}, clamped to the page.
   */
  private int getPageIndex(int block, int runCount) {
    return Math.clamp((long) blockStarts[block] - pageStart, 0, runCount);
  }

  /**
   * Reads one statistic: from its chunk, or for a key that is constant in each block, from the
   * block directory.
   */
  private final class StatisticReader {
    private final Statistic statistic;
    private final Statistic valueCount;
    private final PageReader pages;
    private final PageReader valueCountPages = new PageReader(SqlType.BIGINT);
    private final LongVector constants;
    private @Nullable ColumnReader directory;

    StatisticReader(Statistic statistic, SqlType type) {
      this.statistic = statistic;
      valueCount = new Statistic(Statistic.Kind.VALUE_COUNT, statistic.column());
      pages = new PageReader(type);
      constants = new LongVector(type);
    }

    /** Returns null unless the statistic is NULL where these counts are 0. */
    private @Nullable Chunk findValueCounts(KeySummary source) {
      return statistic.isNullWithoutValues() ? source.chunks().get(valueCount) : null;
    }

    void collectRanges(Segment segment, KeySummary source, List<Chunk> ranges) {
      Chunk chunk = source.findChunk(statistic);
      ranges.add(chunk == null ? segment.getColumn(statistic.column()).directory() : chunk);
      Optional.ofNullable(findValueCounts(source)).ifPresent(ranges::add);
    }

    void openSegment(Segment segment) {
      Chunk chunk = summary.findChunk(statistic);
      directory = null;
      if (chunk == null) {
        directory = openDirectory(segment, statistic.column());
        for (int block = 0; block < segment.getBlockCount(); block++) {
          if (directory.getMinimum(block) != directory.getMaximum(block)
              || directory.getNullCount(block) > 0) {
            coveredBlocks.clear(block);
          }
        }
      } else if (statistic.kind() != Statistic.Kind.KEY) {
        Chunk valueCounts = findValueCounts(summary);
        pages.open(segment, chunk, summary.runCount());
        valueCountPages.open(
            segment,
            valueCounts == null ? chunk : valueCounts,
            valueCounts == null ? 0 : summary.runCount());
      }
    }

    Vector readPage(int runCount) {
      if (directory != null) {
        constants.reset(runCount);
        for (int block = 0; block < blockStarts.length - 1; block++) {
          Arrays.fill(
              constants.getValues(),
              getPageIndex(block, runCount),
              getPageIndex(block + 1, runCount),
              directory.getMinimum(block));
        }
        return constants;
      }
      if (statistic.kind() == Statistic.Kind.KEY) {
        return getKeyPage(statistic.column());
      }
      LongVector page = deletedRuns.correctPage(statistic, pageStart, pages.readPage());
      if (valueCountPages.hasNextPage()) {
        Statistic.setNulls(
            deletedRuns.correctPage(valueCount, pageStart, valueCountPages.readPage()), page);
      }
      return page;
    }
  }
}
