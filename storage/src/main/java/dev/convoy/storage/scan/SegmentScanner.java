package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ColumnFormat;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.InversionReader;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.TextVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects and decodes the rows of one scan, segment after segment. Not thread-safe. */
final class SegmentScanner {
  // Every so many blocks, the next filter in turn runs first and is measured. A prime, so that it
  // does not follow a pattern in the data.
  private static final int MEASUREMENT_INTERVAL = 13;

  // For fewer rows, page faults cost less than reading whole columns.
  private static final int MAX_BLOCKS_PER_PREFETCHED_ROW = 8;
  // Comparing the columns of one block in this many costs less than reading all inversions.
  private static final int MIN_BLOCKS_PER_SEARCHED_BLOCK = 10;

  // With more rows of its keys, a segment is searched faster by runs, or by its inversions.
  private static final int MAX_CLUSTERED_POSITION_COUNT = 2048;
  private static final int MAX_POSITION_COUNT_WITH_INVERSIONS = 256;
  // For more positions, the bitmap of the deleted rows costs less than a search of the marks for
  // each.
  private static final int MAX_MARK_SEARCH_COUNT = 16;

  private final ScanFilter filter;
  private final Visibility visibility;
  private final ColumnReader[] readers;
  private final ColumnReader[] outputReaders;
  private final ColumnReader versionReader;
  private final ValueSelector selector = new ValueSelector();
  private final List<BlockFilter.CodeSet> valueFilters = new ArrayList<>();
  private final List<BlockFilter.JoinKeys> keyFilters = new ArrayList<>();
  private final List<BlockFilter.Conjunct> conjuncts = new ArrayList<>();
  private final PositionIndexReader indexReader = new PositionIndexReader();
  // The results of lookUpKeys for the candidates that have not been opened, by instance id.
  private final Map<Long, Matches> matchesById = new HashMap<>();
  // The value filters that the keys of a hint do not imply.
  private final Map<KeyHint, List<BlockFilter.CodeSet>> remainingFiltersByHint = new HashMap<>();
  // Not null if no other rows of the open segment match.
  private int @Nullable [] positions;

  private int[] scratch = new int[0];
  private int filteredBlockCount;
  private boolean selectsDeletedRows;
  private final Map<Long, PositionSet> replacedDeletesById = new HashMap<>();

  private final InversionReader inversionReader = new InversionReader();

  private @Nullable StoredSegment stored;
  private @Nullable PositionSet deletedPositions;
  private boolean readsInversions;
  private @Nullable CopiedRowReader copiedRows;

  // The filters that the current segment needs: those that may run in any order on any row, and the
  // others.
  private final List<BlockFilter> pureFilters = new ArrayList<>();
  private final List<BlockFilter.Conjunct> orderedFilters = new ArrayList<>();
  private final List<BlockFilter> pureFiltersByCost = new ArrayList<>();

  /**
   * {@code clusteredKeys} is not null if a {@link KeyDirectory} has found the {@code positions}.
   */
  private record Matches(int[] positions, @Nullable KeyHint clusteredKeys) {}

  SegmentScanner(ScanFilter filter, Visibility visibility) {
    this.filter = filter;
    this.visibility = visibility;
    ScanRequest request = filter.getRequest();
    readers = new ColumnReader[request.columns().size()];
    Arrays.setAll(readers, i -> filter.createReader(filter.getStoredOrdinals()[i]));
    outputReaders = Arrays.copyOf(readers, request.outputCount());
    versionReader = new ColumnReader(SqlType.BIGINT, Segment.VERSION_ORDINAL);
    filter
        .getValueSets()
        .forEach(
            (index, values) ->
                valueFilters.add(new BlockFilter.CodeSet(readers[index], values, selector)));
    request
        .keyFilters()
        .forEach(
            source ->
                keyFilters.add(
                    new BlockFilter.JoinKeys(
                        readers[filter.getColumnIndex(source.column())], source)));
    filter
        .getResiduals()
        .forEach(residual -> conjuncts.add(new BlockFilter.Conjunct(readers, residual)));
  }

  /**
   * Returns false only if {@code candidate} is invisible, or its header or Bloom filters show that
   * no row matches.
   */
  boolean isCandidate(StoredSegment candidate) {
    return mayMatchHeader(candidate) && mayMatchBloomFilters(candidate.segment());
  }

  /** As {@link #isCandidate}, and keeps the positions of the keys for {@link #openSegment}. */
  boolean lookUpKeys(StoredSegment candidate) {
    if (!mayMatchHeader(candidate)) {
      return false;
    }
    WholeKeyHint wholeKeys = filter.getWholeKeyHint();
    int[] found =
        wholeKeys == null ? null : wholeKeys.findPositions(candidate.segment(), indexReader);
    if (found != null) {
      return keepMatches(candidate.segment(), new Matches(found, null));
    }
    int count = 0;
    for (KeyHint hint : filter.getKeyHints()) {
      int[] matches =
          hint.findPositions(
              candidate.segment(), readers[hint.getColumnIndex()].getStoredOrdinal(), indexReader);
      if (matches != null) {
        count =
            found == null
                ? matches.length
                : RowSelection.intersectRows(matches, matches.length, found, count);
        found = matches;
      }
    }
    return found == null
        ? lookUpClusteredKeys(candidate.segment())
        : keepMatches(candidate.segment(), new Matches(Arrays.copyOf(found, count), null));
  }

  private boolean lookUpClusteredKeys(Segment segment) {
    for (KeyHint hint : filter.getKeyHints()) {
      ColumnReader reader = readers[hint.getColumnIndex()];
      int[] found =
          reader.getStoredOrdinal() != segment.getClusteringOrdinal()
              ? null
              : hint.findClusteredPositions(
                  segment, reader.getType(), MAX_CLUSTERED_POSITION_COUNT);
      if (found != null
          && (found.length <= MAX_POSITION_COUNT_WITH_INVERSIONS
              || InversionFilter.find(filter, segment) == null)) {
        return keepMatches(segment, new Matches(found, hint));
      }
    }
    return mayMatchBloomFilters(segment);
  }

  private boolean keepMatches(Segment segment, Matches matches) {
    if (matches.positions().length > 0) {
      matchesById.put(segment.getInstanceId(), matches);
    }
    return matches.positions().length > 0;
  }

  private List<BlockFilter.CodeSet> listRemainingFilters(KeyHint hint) {
    return valueFilters.stream()
        .filter(codes -> !codes.isImpliedBy(readers[hint.getColumnIndex()], hint))
        .toList();
  }

  /** Returns the parts of a candidate of {@link #lookUpKeys} that are worth prefetching. */
  List<Chunk> listPrefetchedRanges(Segment segment, boolean isSearch) {
    Matches found = matchesById.get(segment.getInstanceId());
    // A segment with a key directory is read often, and so is in memory.
    if (found != null
        && (found.clusteredKeys() != null
            || found.positions().length * MAX_BLOCKS_PER_PREFETCHED_ROW
                < segment.getBlockCount())) {
      return List.of();
    }
    return found == null && isSearch
        ? filter.listSearchedRanges(segment)
        : filter.listReadRanges(segment);
  }

  private boolean mayMatchBloomFilters(Segment segment) {
    for (KeyHint hint : filter.getKeyHints()) {
      if (!hint.mayMatch(segment, readers[hint.getColumnIndex()].getStoredOrdinal())) {
        return false;
      }
    }
    return true;
  }

  private boolean mayMatchHeader(StoredSegment candidate) {
    Segment segment = candidate.segment();
    if (!mayMatchRanges(segment)) {
      return false;
    }
    InversionFilter inversions = InversionFilter.find(filter, segment);
    return (inversions == null || inversions.stored().rowCount() > 0)
        && visibility.maySeeRows(candidate);
  }

  /** Returns false only if the column ranges of {@code segment} show that no row matches. */
  boolean mayMatchRanges(Segment segment) {
    for (BlockFilter.CodeSet valueFilter : valueFilters) {
      if (!valueFilter.mayMatchSegment(segment)) {
        return false;
      }
    }
    for (BlockFilter.JoinKeys keyFilter : keyFilters) {
      if (!keyFilter.mayMatchSegment(segment)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Moves to {@code next}, a candidate. Returns a reader of its matching rows, or null if they must
   * be selected by block.
   */
  @Nullable CopiedRowReader openSegment(StoredSegment next) {
    Segment segment = next.segment();
    segment.recordScan();
    stored = next;
    deletedPositions = replacedDeletesById.get(next.id());
    Matches matches = matchesById.remove(segment.getInstanceId());
    positions = matches == null ? null : matches.positions();
    KeyHint clusteredKeys = matches == null ? null : matches.clusteredKeys();
    if (clusteredKeys != null && requireNonNull(positions).length > MAX_MARK_SEARCH_COUNT) {
      deletedPositions = getDeletedPositions();
    }
    for (ColumnReader reader : readers) {
      reader.open(segment);
    }
    versionReader.open(segment);
    scratch = scratch.length == 0 ? new int[Batch.MAX_ROW_COUNT] : scratch;
    pureFilters.clear();
    orderedFilters.clear();
    pureFilters.addAll(
        clusteredKeys == null
            ? valueFilters
            : remainingFiltersByHint.computeIfAbsent(clusteredKeys, this::listRemainingFilters));
    for (KeyHint hint : filter.getKeyHints()) {
      addCodeFilter(readers[hint.getColumnIndex()], hint.findCodes(readers[hint.getColumnIndex()]));
    }
    addCodeFilter(versionReader, visibility.getRowVersions(next));
    // A later row may have an enum label or a width that the types of the snapshot lack.
    boolean hasLaterRows =
        next.isCompactionOutput() && versionReader.getHeader().maximum() > visibility.version();
    pureFilters.addAll(keyFilters);
    // Only one list of positions can start a block's selection.
    InversionFilter inversions =
        selectsDeletedRows || positions != null ? null : InversionFilter.find(filter, segment);
    inversions = inversions != null && hasFewMatchingBlocks(segment) ? null : inversions;
    readsInversions = inversions != null;
    for (BlockFilter.Conjunct conjunct : conjuncts) {
      if (inversions == null || !inversions.residual().equals(conjunct.getResidual())) {
        addConjunct(conjunct, segment, hasLaterRows);
      }
    }
    orderedFilters.sort(Comparator.comparing(conjunct -> !conjunct.getResidual().isPure()));
    pureFilters.removeIf(
        candidate ->
            candidate instanceof BlockFilter.CodeSet codes && codes.matchesSegment(segment));
    sortFilters();
    return inversions == null ? null : openInversions(next, inversions);
  }

  private boolean hasFewMatchingBlocks(Segment segment) {
    int remainingCount = segment.getBlockCount() / MIN_BLOCKS_PER_SEARCHED_BLOCK;
    for (int block = 0; block < segment.getBlockCount() && remainingCount >= 0; block++) {
      remainingCount -= mayMatchBlock(block) ? 1 : 0;
    }
    return remainingCount >= 0;
  }

  private @Nullable CopiedRowReader openInversions(StoredSegment next, InversionFilter inversions) {
    Segment segment = next.segment();
    inversionReader.open(
        segment, inversions.stored(), inversions.includesGreater(), inversions.includesEqual());
    if (CopiedRowReader.canRead(filter, inversions.stored()) && tryExcludeInversions(next)) {
      copiedRows = copiedRows == null ? new CopiedRowReader(filter, inversionReader) : copiedRows;
      copiedRows.open(segment, inversions.stored());
      return copiedRows;
    }
    for (ColumnReader reader : readers) {
      reader.restrictTo(inversionReader);
    }
    return null;
  }

  /**
   * Excludes the deleted rows and the blocks without a match. Returns false if a condition divides
   * a block.
   */
  private boolean tryExcludeInversions(StoredSegment current) {
    if (selectsDeletedRows || !orderedFilters.isEmpty()) {
      return false;
    }
    for (int block = 0; block < current.segment().getBlockCount(); block++) {
      if (!mayMatchBlock(block)) {
        inversionReader.excludeBlock(block);
        continue;
      }
      for (BlockFilter pureFilter : pureFilters) {
        if (!pureFilter.matchesBlock(block)) {
          return false;
        }
      }
    }
    inversionReader.excludeRows(getDeletedPositions());
    return true;
  }

  private void sortFilters() {
    pureFiltersByCost.clear();
    pureFiltersByCost.addAll(pureFilters);
    pureFiltersByCost.sort(Comparator.comparingDouble(BlockFilter::getNanosPerRejectedRow));
  }

  private void addCodeFilter(ColumnReader reader, @Nullable ValueSet codes) {
    if (codes != null && !reader.getHeader().isWithin(codes)) {
      pureFilters.add(new BlockFilter.CodeSet(reader, codes, selector));
    }
  }

  private void addConjunct(BlockFilter.Conjunct conjunct, Segment segment, boolean hasLaterRows) {
    ScanFilter.Residual residual = conjunct.getResidual();
    if (residual.holdsFor(segment)) {
      return;
    }
    if (!residual.isPure() || hasLaterRows) {
      orderedFilters.add(conjunct);
      return;
    }
    if (residual.getColumnIndexes().length == 1) {
      ColumnReader reader = readers[residual.getColumnIndexes()[0]];
      if (reader.getHeader().format() == ColumnFormat.DICTIONARY) {
        addCodeFilter(reader, findMatchingEntries(residual, reader.getDictionary()));
        return;
      }
      if (reader.getHeader().format() == ColumnFormat.TEXT) {
        addCodeFilter(reader, PredicateSets.findPrefixCodes(residual.getPredicate()));
      }
    }
    pureFilters.add(conjunct);
  }

  private ValueSet findMatchingEntries(ScanFilter.Residual residual, TextVector dictionary) {
    int count = residual.selectRows(new Batch(dictionary.getRowCount(), dictionary), scratch);
    ValueSet entries = ValueSet.ofValues(Arrays.stream(scratch, 0, count).asLongStream().toArray());
    return count > 0 && dictionary.isNull(scratch[count - 1])
        ? entries.union(ValueSet.NULL)
        : entries;
  }

  /** Makes {@link #selectRows} select the deleted rows instead of the visible ones. */
  void selectDeletedRows() {
    selectsDeletedRows = true;
  }

  /** Makes exactly the rows at {@code deleted} of one segment count as deleted. */
  void replaceDeletedRows(long segmentId, PositionSet deleted) {
    replacedDeletesById.put(segmentId, deleted);
  }

  /**
   * Returns the first block from {@code firstBlock} on that may have a match, or else the block
   * count.
   */
  int findNextBlock(int firstBlock) {
    Segment segment = requireNonNull(stored).segment();
    for (int block = firstBlock; block < segment.getBlockCount(); block++) {
      if (positions != null) {
        int index = findFirstPosition(block);
        if (index == positions.length) {
          break;
        }
        while (segment.getBlockStart(block + 1) <= positions[index]) {
          block++;
        }
      }
      if (mayMatchBlock(block)) {
        return block;
      }
    }
    return segment.getBlockCount();
  }

  /** Returns false only if the statistics of {@code block} show that no row matches. */
  private boolean mayMatchBlock(int block) {
    for (BlockFilter pureFilter : pureFilters) {
      if (!pureFilter.mayMatchBlock(block)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a position index has selected the rows of the open segment. */
  boolean hasPositions() {
    return positions != null;
  }

  /** Returns the index of the first of {@code positions} that does not precede {@code block}. */
  private int findFirstPosition(int block) {
    int index =
        Arrays.binarySearch(
            requireNonNull(positions), requireNonNull(stored).segment().getBlockStart(block));
    return index < 0 ? -index - 1 : index;
  }

  /** Keeps the rows of the whole {@code block} that are among {@code positions} and visible. */
  private void retainPositions(StoredSegment current, int block, RowSelection selection) {

    int count = 0;
    for (int i = findFirstPosition(block), end = findFirstPosition(block + 1); i < end; i++) {
      int position = requireNonNull(positions)[i];
      boolean isDeleted =
          deletedPositions != null
              ? deletedPositions.contains(position)
              : current.marks().hasMark(position, visibility.seesDelete());
      if (isDeleted == selectsDeletedRows) {
        scratch[count++] = position - current.segment().getBlockStart(block);
      }
    }
    selection.retainRows(scratch, count);
  }

  /** Sets {@code selection} to the visible, matching rows of {@code block}. */
  void selectRows(int block, RowSelection selection) {
    StoredSegment current = requireNonNull(stored);
    selection.selectBlock(block, current.segment().getBlockRowCount(block));
    if (readsInversions) {
      selection.retainRows(scratch, inversionReader.readRows(block, scratch));
      if (selection.getRowCount() == 0) {
        return;
      }
    }
    if (positions != null || selectsDeletedRows) {
      if (positions != null) {
        retainPositions(current, block, selection);
      } else {
        Segment segment = current.segment();
        selection.retainRows(
            scratch,
            getDeletedPositions()
                .findRows(segment.getBlockStart(block), segment.getBlockStart(block + 1), scratch));
      }
      applyFilters(pureFiltersByCost, block, selection);
      applyFilters(orderedFilters, block, selection);
      return;
    }
    List<BlockFilter> filters = pureFiltersByCost;
    if (filters.size() > 1 && ++filteredBlockCount % MEASUREMENT_INTERVAL == 0) {
      BlockFilter measured =
          pureFilters.get(filteredBlockCount / MEASUREMENT_INTERVAL % pureFilters.size());
      measured.filterAndMeasureRows(block, selection, scratch);
      sortFilters();
      filters = new ArrayList<>(pureFiltersByCost);
      filters.remove(measured);
    }
    applyFilters(filters, block, selection);
    if (selection.getRowCount() == 0) {
      return;
    }

    // Deleted rows are removed late, because whole blocks decode fastest, but before they can raise
    // an error.
    selection.removePositions(getDeletedPositions(), current.segment().getBlockStart(block));
    applyFilters(orderedFilters, block, selection);
  }

  private void applyFilters(
      List<? extends BlockFilter> filters, int block, RowSelection selection) {
    for (int i = 0; i < filters.size() && selection.getRowCount() > 0; i++) {
      filters.get(i).filterRows(block, selection, scratch);
    }
  }

  private PositionSet getDeletedPositions() {
    if (deletedPositions == null) {
      deletedPositions =
          VisibleDeletes.collectPositions(requireNonNull(stored), visibility.seesDelete());
    }
    return deletedPositions;
  }

  /** Returns about the size of an output row of the open segment in flat vectors. */
  long estimateRowBytes() {
    long byteCount = 0;
    for (ColumnReader reader : outputReaders) {
      byteCount += reader.estimateValueBytes();
    }
    return byteCount;
  }

  /** Returns the output columns of {@code selection}, valid until the next call of any method. */
  Batch readOutput(RowSelection selection) {
    return ColumnReader.readBatch(outputReaders, selection);
  }
}
