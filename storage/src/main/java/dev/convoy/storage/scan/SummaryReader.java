package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ColumnFormat;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored runs of one scan, segment after segment. A block is <em>covered</em> if it has
 * no row that is too new, its ranges decide the filters, and only the summary's keys vary among the
 * requested keys. Filters on the summary's keys are applied to the runs. Not thread-safe.
 */
final class SummaryReader {
  private static final int MAX_SEARCHED_KEY_COUNT = 128;
  // A scan of more segments would evict the summaries that other scans read often.
  private static final int MAX_CACHED_SEGMENT_COUNT = 512;
  // Deriving a statistic costs about two aggregations of the rows.
  private static final int MIN_SCAN_COUNT_FOR_DERIVING = 16;

  private final ScanFilter filter;
  private final Visibility visibility;
  private final boolean fillsCache;
  // The requested statistics, of stored ordinals.
  private final List<Statistic> storedStatistics;
  private final Map<Integer, ValueSet> valueSetsByOrdinal = new HashMap<>();
  private final Map<Integer, long[]> searchedKeysByOrdinal = new HashMap<>();
  private final Map<Integer, ColumnReader> columnReaders = new HashMap<>();
  private final Map<BitSet, List<Statistic>> measuresByNullability = new HashMap<>();
  // The columns whose searched keys are their whole value set.
  private final BitSet listedOrdinals = new BitSet();
  private final ValueSelector valueSelector = new ValueSelector();
  private final CorrectedSummary.Scratch scratch = new CorrectedSummary.Scratch();
  // The values of the selected runs. Those of a subkey are codes.
  private final Map<Statistic, LongVector> vectors = new HashMap<>();
  private int[] selectedRuns = new int[0];
  private int[] matchingRuns = new int[0];

  SummaryReader(
      ScanFilter filter, Visibility visibility, List<Statistic> statistics, int segmentCount) {
    fillsCache = segmentCount <= MAX_CACHED_SEGMENT_COUNT;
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
    for (Map.Entry<Integer, ValueSet> entry : filter.getValueSets().entrySet()) {
      ValueSet other = valueSetsByOrdinal.get(ordinals[entry.getKey()]);
      valueSetsByOrdinal.put(
          ordinals[entry.getKey()],
          other == null ? entry.getValue() : other.intersect(entry.getValue()));
    }
    for (ScanRequest.ColumnKeyFilter keyFilter : filter.getRequest().keyFilters()) {
      if (keyFilter.filter().getKeys() instanceof LongVector keys
          && keys.getRowCount() <= MAX_SEARCHED_KEY_COUNT) {
        searchedKeysByOrdinal.put(
            ordinals[filter.getColumnIndex(keyFilter.column())],
            Arrays.copyOf(keys.getValues(), keys.getRowCount()));
      }
    }
    valueSetsByOrdinal.forEach(
        (ordinal, values) -> {
          long[] keys =
              filter.getStoredType(ordinal).kind() == TypeKind.DATE
                  ? null
                  : values.listValues(MAX_SEARCHED_KEY_COUNT);
          if (keys != null && ordinal >= 0) {
            listedOrdinals.set(ordinal);
            searchedKeysByOrdinal.put(ordinal, keys);
          }
        });
    valueSetsByOrdinal.put(Segment.VERSION_ORDINAL, ValueSet.ofRange(0, visibility.version()));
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
          : !readsOnlyKeys(residual, segment, candidate)) {
        return false;
      }
    }
    for (Statistic statistic : storedStatistics) {
      if (candidate.findChunk(statistic) == null
          && !(statistic.kind() == Statistic.Kind.KEY
              ? mayHaveConstantBlocks(segment, statistic.column())
              : isWorthDeriving(segment, statistic.column()))) {
        return false;
      }
    }
    for (int ordinal : listUndecidedOrdinals(segment, candidate)) {
      if (ordinal != segment.getOrderOrdinal()
          && ordinal != Segment.VERSION_ORDINAL
          && filter.getStoredType(ordinal).kind() != TypeKind.DATE
          && !mayHaveConstantBlocks(segment, ordinal)) {
        return false;
      }
    }
    return true;
  }

  private boolean readsOnlyKeys(ScanFilter.Residual residual, Segment segment, KeySummary summary) {
    for (int index : residual.getColumnIndexes()) {
      if (!isKeyOf(segment, summary, filter.getStoredOrdinals()[index])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isKeyOf(Segment segment, KeySummary summary, int storedOrdinal) {
    return storedOrdinal >= 0
        && (storedOrdinal == segment.getClusteringOrdinal()
            || storedOrdinal == summary.subkeyOrdinal());
  }

  /** Returns whether to compute a column's statistics that the segment does not store. */
  private boolean isWorthDeriving(Segment segment, int ordinal) {
    return fillsCache
        && segment.getScanCount() >= MIN_SCAN_COUNT_FOR_DERIVING
        && segment.getColumn(ordinal).format() == ColumnFormat.LONG;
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
          if (!segment.getColumn(ordinal).isWithin(values)
              && !isKeyOf(segment, candidate, ordinal)) {
            ordinals.add(ordinal);
          }
        });
    return ordinals;
  }

  /** Returns the statistics from which the requested ones, but the keys, follow. */
  private List<Statistic> listMeasures(Segment segment) {
    BitSet nullableStatistics = new BitSet();
    for (int i = 0; i < storedStatistics.size(); i++) {
      nullableStatistics.set(i, segment.getColumn(storedStatistics.get(i).column()).hasNulls());
    }
    return measuresByNullability.computeIfAbsent(nullableStatistics, _ -> collectMeasures(segment));
  }

  private List<Statistic> collectMeasures(Segment segment) {
    Set<Statistic> measures = new LinkedHashSet<>();
    measures.add(Statistic.ROW_COUNT);
    for (Statistic statistic : storedStatistics) {
      if (statistic.isNullWithoutValues()) {
        measures.add(statistic);
      }
      if (statistic.isNullWithoutValues() || statistic.kind() == Statistic.Kind.VALUE_COUNT) {
        measures.add(getValueCount(segment, statistic.column()));
      }
    }
    return List.copyOf(measures);
  }

  private static Statistic getValueCount(Segment segment, int storedOrdinal) {
    return segment.getColumn(storedOrdinal).hasNulls()
        ? new Statistic(Statistic.Kind.VALUE_COUNT, storedOrdinal)
        : Statistic.ROW_COUNT;
  }

  List<Chunk> listReadRanges(Segment segment, KeySummary summary) {
    if (SegmentCache.PROCESS.findEntry(
            segment.getInstanceId(), CorrectedSummary.class, summary.subkeyOrdinal())
        != null) {
      return List.of();
    }
    List<Chunk> ranges = new ArrayList<>();
    ranges.add(summary.blockRunCounts());
    ranges.add(summary.getKeyChunk(segment.getClusteringOrdinal()));
    if (summary.subkeyOrdinal() != RowLayout.NONE) {
      ranges.add(summary.getKeyChunk(summary.subkeyOrdinal()));
      ColumnHeader subkey = segment.getColumn(summary.subkeyOrdinal());
      if (subkey.format() == ColumnFormat.DICTIONARY) {
        ranges.add(subkey.symbols());
      }
    }
    listUndecidedOrdinals(segment, summary)
        .forEach(ordinal -> ranges.add(segment.getColumn(ordinal).directory()));
    listMeasures(segment)
        .forEach(
            measure ->
                ranges.add(
                    Objects.requireNonNullElse(
                        summary.findChunk(measure),
                        segment.getColumn(measure.column()).getExtent())));
    for (Statistic statistic : storedStatistics) {
      if (summary.findChunk(statistic) == null) {
        ranges.add(segment.getColumn(statistic.column()).directory());
      }
    }
    return ranges;
  }

  private ColumnReader openColumn(Segment segment, int ordinal) {
    ColumnReader reader = columnReaders.computeIfAbsent(ordinal, filter::createReader);
    if (!reader.isOpenOn(segment)) {
      reader.open(segment);
    }
    return reader;
  }

  private LongVector getVector(Statistic statistic) {
    return vectors.computeIfAbsent(
        statistic,
        _ -> {
          SqlType type =
              statistic.equals(Statistic.ROW_COUNT)
                  ? SqlType.BIGINT
                  : new Statistic(statistic.kind(), 0)
                      .getType(List.of(filter.getStoredType(statistic.column())));
          return new LongVector(
              type.getPhysicalType() == PhysicalType.LONG ? type : SqlType.BIGINT);
        });
  }

  /** Moves to a segment for which {@link #findSummary} has returned {@code summary}. */
  SegmentRuns openSegment(StoredSegment stored, KeySummary summary) {
    stored.segment().recordScan();
    return new SegmentRuns(stored, summary);
  }

  /** The matching runs in the covered blocks of one segment. */
  final class SegmentRuns {
    private final Segment segment;
    private final KeySummary summary;
    private final List<Statistic> measures;
    private final PositionSet deleted;
    private final RunTable table;
    private final BitSet answeredBlocks = new BitSet();
    private final BitSet candidateRuns = new BitSet();
    // Whether all candidate runs pass the value set of the clustering key.
    private final boolean hasMatchingKeys;
    private CorrectedSummary corrected;
    private int nextRun;
    private int count;

    private SegmentRuns(StoredSegment stored, KeySummary summary) {
      segment = stored.segment();
      this.summary = summary;
      measures = listMeasures(segment);
      corrected = loadSummary(segment, summary, measures);
      table = corrected.getRuns();
      deleted = VisibleDeletes.collectPositions(stored, visibility.seesDelete());
      BitSet coveredBlocks = findCoveredBlocks();
      answeredBlocks.or(coveredBlocks);
      for (int block = coveredBlocks.nextSetBit(0); block >= 0; ) {
        int endBlock = coveredBlocks.nextClearBit(block);
        candidateRuns.set(table.getFirstRun(block), table.getFirstRun(endBlock));
        block = coveredBlocks.nextSetBit(endBlock);
      }
      long[] searchedKeys = searchedKeysByOrdinal.get(segment.getClusteringOrdinal());
      hasMatchingKeys =
          searchedKeys != null
              && table.tryRetainKeys(searchedKeys, candidateRuns)
              && listedOrdinals.get(segment.getClusteringOrdinal());
      int capacity = Math.min(Batch.MAX_ROW_COUNT, candidateRuns.cardinality());
      if (selectedRuns.length < capacity) {
        selectedRuns = new int[Math.min(Batch.MAX_ROW_COUNT, 2 * capacity)];
        matchingRuns = new int[selectedRuns.length];
      }
    }

    /** Returns the blocks that are covered or have no match. */
    BitSet getAnsweredBlocks() {
      return answeredBlocks;
    }

    /** Also adds the blocks without a match to {@code answeredBlocks}. */
    private BitSet findCoveredBlocks() {
      BitSet covered = new BitSet();
      covered.set(0, segment.getBlockCount());
      retainBlocks(covered, table::hasRuns);
      for (int ordinal : listUndecidedOrdinals(segment, summary)) {
        BlockFilter.CodeSet codes =
            new BlockFilter.CodeSet(
                openColumn(segment, ordinal),
                requireNonNull(valueSetsByOrdinal.get(ordinal)),
                valueSelector);
        retainBlocks(covered, codes::matchesBlock);
        for (int block = 0; block < segment.getBlockCount(); block++) {
          if (!codes.mayMatchBlock(block)) {
            answeredBlocks.set(block);
          }
        }
      }
      for (Statistic statistic : storedStatistics) {
        if (statistic.kind() == Statistic.Kind.KEY
            && !isSummaryKey(statistic.column())
            && !segment.getColumn(statistic.column()).isConstant()) {
          ColumnReader key = openColumn(segment, statistic.column());
          retainBlocks(
              covered,
              block ->
                  key.getMinimum(block) == key.getMaximum(block) && key.getNullCount(block) == 0);
        }
      }
      return covered;
    }

    private void retainBlocks(BitSet blocks, IntPredicate isRetained) {
      for (int block = 0; block < segment.getBlockCount(); block++) {
        if (!isRetained.test(block)) {
          blocks.clear(block);
        }
      }
    }

    private boolean isSummaryKey(int storedOrdinal) {
      return isKeyOf(segment, summary, storedOrdinal);
    }

    /** Returns the next runs, valid until the next call, or null at the end of the segment. */
    @Nullable Batch readRuns() {
      while (selectCandidates()) {
        applyFilters();
        copyMeasures();
        if (count > 0 && !deleted.isEmpty()) {
          removeEmptyRuns();
        }
        if (count > 0) {
          Vector[] columns = new Vector[storedStatistics.size()];
          Arrays.setAll(columns, i -> readStatistic(storedStatistics.get(i)));
          return new Batch(count, columns);
        }
      }
      return null;
    }

    /** Selects the next candidate runs, or returns false if there are none. */
    private boolean selectCandidates() {
      count = 0;
      for (int start;
          count < selectedRuns.length && (start = candidateRuns.nextSetBit(nextRun)) >= 0; ) {
        nextRun = Math.min(candidateRuns.nextClearBit(start), start + selectedRuns.length - count);
        for (int run = start, index = count; run < nextRun; run++) {
          selectedRuns[index++] = run;
        }
        count += nextRun - start;
      }
      return count > 0;
    }

    private void applyFilters() {
      valueSetsByOrdinal.forEach(
          (ordinal, values) -> {
            if (count > 0
                && isSummaryKey(ordinal)
                && !(hasMatchingKeys && ordinal == segment.getClusteringOrdinal())) {
              retainMatchingRuns(
                  valueSelector.selectRows(
                      values,
                      (LongVector) readKeys(ordinal),
                      Long.MIN_VALUE,
                      Long.MAX_VALUE,
                      matchingRuns));
            }
          });
      int[] ordinals = filter.getStoredOrdinals();
      for (ScanRequest.ColumnKeyFilter keyFilter : filter.getRequest().keyFilters()) {
        int ordinal = ordinals[filter.getColumnIndex(keyFilter.column())];
        if (count > 0 && isSummaryKey(ordinal)) {
          retainMatchingRuns(keyFilter.filter().selectRows(readKeys(ordinal), matchingRuns));
        }
      }
      for (ScanFilter.Residual residual : filter.getResiduals()) {
        // canRead has shown that an impure one holds.
        if (count > 0 && residual.isPure()) {
          Vector[] keys =
              Arrays.stream(residual.getColumnIndexes())
                  .mapToObj(index -> readKeys(ordinals[index]))
                  .toArray(Vector[]::new);
          retainMatchingRuns(residual.selectRows(new Batch(count, keys), matchingRuns));
        }
      }
    }

    private void retainMatchingRuns(int matchingCount) {
      if (matchingCount < count) {
        for (int i = 0; i < matchingCount; i++) {
          selectedRuns[i] = selectedRuns[matchingRuns[i]];
        }
        count = matchingCount;
      }
    }

    private void copyMeasures() {
      List<LongVector> outputs = Lists.transform(measures, SummaryReader.this::getVector);
      while (count > 0
          && !corrected.tryCopyRuns(deleted, selectedRuns, count, measures, outputs, scratch)) {
        corrected = new CorrectedSummary(segment, summary, Set.copyOf(measures), scratch);
      }
    }

    private void removeEmptyRuns() {
      long[] rowCounts = getVector(Statistic.ROW_COUNT).getValues();
      int matchingCount = 0;
      for (int i = 0; i < count; i++) {
        matchingRuns[matchingCount] = i;
        matchingCount += (int) (-rowCounts[i] >>> 63);
      }
      if (matchingCount < count) {
        retainMatchingRuns(matchingCount);
        copyMeasures();
      }
    }

    private Vector readStatistic(Statistic statistic) {
      if (statistic.kind() == Statistic.Kind.KEY) {
        return readKeys(statistic.column());
      }
      if (statistic.equals(Statistic.ROW_COUNT)) {
        return getVector(statistic);
      }
      Statistic valueCount = getValueCount(segment, statistic.column());
      if (!statistic.isNullWithoutValues()) {
        return getVector(valueCount);
      }
      if (!valueCount.equals(Statistic.ROW_COUNT)) {
        Statistic.setNulls(getVector(valueCount), getVector(statistic));
      }
      return getVector(statistic);
    }

    /** Reads a key of the summary, or one that is constant in each covered block. */
    private Vector readKeys(int storedOrdinal) {
      LongVector codes = getVector(new Statistic(Statistic.Kind.KEY, storedOrdinal));
      ColumnHeader header = segment.getColumn(storedOrdinal);
      if (storedOrdinal == segment.getClusteringOrdinal()) {
        CorrectedSummary.copyValues(table.getKeys(), selectedRuns, count, codes);
        return codes;
      }
      if (isSummaryKey(storedOrdinal)) {
        CorrectedSummary.copyValues(table.getSubkeyCodes(), selectedRuns, count, codes);
        header.decodeNulls(codes);
        return openColumn(segment, storedOrdinal).convertCodes(codes);
      }
      codes.reset(count);
      if (header.isConstant()) {
        Arrays.fill(codes.getValues(), 0, count, header.minimum());
        return codes;
      }
      ColumnReader directory = openColumn(segment, storedOrdinal);
      for (int i = 0, block = 0; i < count; block++) {
        long key = directory.getMinimum(block);
        for (int endRun = table.getFirstRun(block + 1);
            i < count && selectedRuns[i] < endRun;
            i++) {
          codes.getValues()[i] = key;
        }
      }
      return codes;
    }
  }

  /** Returns the cached summary, or a new one with its statistics and {@code measures}. */
  private CorrectedSummary loadSummary(
      Segment segment, KeySummary summary, List<Statistic> measures) {
    CorrectedSummary cached =
        SegmentCache.PROCESS.findEntry(
            segment.getInstanceId(), CorrectedSummary.class, summary.subkeyOrdinal());
    if (cached != null && cached.getStatistics().containsAll(measures) && !cached.hasFailed()) {
      return cached;
    }
    Set<Statistic> statistics = new HashSet<>(measures);
    statistics.addAll(cached == null ? Set.of() : cached.getStatistics());
    CorrectedSummary loaded = new CorrectedSummary(segment, summary, statistics, scratch);
    if (fillsCache) {
      SegmentCache.PROCESS.putEntry(segment.getInstanceId(), summary.subkeyOrdinal(), loaded);
    }
    return loaded;
  }
}
