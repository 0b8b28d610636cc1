package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.table.RecentValues;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Returns the visible, matching rows of a table's segments, then those of its recent rows. */
public final class TableScan implements SplittableScan {

  private static final BitSet NO_BLOCKS = new BitSet();

  // An estimate precedes the runtime filters, which may exclude nearly all segments.
  private static final int MAX_SAMPLED_SEGMENT_COUNT = 32;

  private final ScanFilter filter;
  private final Visibility visibility;
  private final StoredTable.Contents contents;
  private final ScanTask task;
  private final SegmentScanner scanner;

  private final int[] outputIndexes;
  private final RowSelection blockSelection = new RowSelection();
  private final RowSelection batchSelection = new RowSelection();
  // The blocks that a summary scan has answered, by segment id.
  private final Map<Long, BitSet> skippedBlocksById = new HashMap<>();
  private List<StoredSegment> segments;
  private @Nullable ScanPrefetcher prefetcher;
  private @Nullable Segment currentSegment;
  private @Nullable CopiedRowReader copiedRows;
  private BitSet skippedBlocks = NO_BLOCKS;
  // A search for keys reads only the key columns entirely, until two blocks of one segment match.
  private boolean isSearch;
  private int matchingBlockCount;
  private int nextBlock;
  private int blockCount;
  // The matches of several blocks are combined until a batch has this many rows.
  private int minBatchRowCount = 1;
  private int nextRecentRow;
  private @Nullable MemoryReservation reservation;
  private boolean isClosed;

  public TableScan(
      ScanFilter filter, Visibility visibility, StoredTable.Contents contents, ScanTask task) {
    this.filter = filter;
    this.visibility = visibility;
    this.contents = contents;
    segments = contents.segments();
    this.task = task;
    scanner = new SegmentScanner(filter, visibility);

    if (visibility.selectsDeletedRows()) {
      scanner.selectDeletedRows();
    }

    isSearch = !filter.getKeyHints().isEmpty();

    outputIndexes = IntStream.range(0, filter.getRequest().outputCount()).toArray();
  }

  /**
   * Returns the columns at the stored {@code ordinals} of all rows of one segment, deleted or not,
   * in stored order.
   */
  public static Batch readSegment(Segment segment, TableDescriptor table, List<Integer> ordinals) {
    segment.loadColumns(ordinals);
    FlatVector[] vectors = new FlatVector[ordinals.size()];
    RowSelection selection = new RowSelection();
    for (int i = 0; i < vectors.length; i++) {
      ColumnReader reader = ColumnReader.create(table, ordinals.get(i));
      reader.open(segment);

      vectors[i] = FlatVector.create(reader.getType());
      vectors[i].reset(segment.getRowCount());
      vectors[i].clear();
      for (int block = 0; block < segment.getBlockCount(); block++) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        vectors[i].appendAll(reader.read(selection));
      }
    }
    return new Batch(segment.getRowCount(), vectors);
  }

  @Override
  public boolean searchesJoinKeys() {
    return filter.getRequest().keyFilters().stream()
        .map(keyFilter -> keyFilter.filter().getKeys())
        .anyMatch(keys -> keys != null && keys.getRowCount() <= KeyHint.MAX_BLOOM_KEY_COUNT);
  }

  @Override
  public void reverseSegments() {
    segments = segments.reversed();
  }

  @Override
  public TableScan openParts(List<Part> parts, boolean appliesKeyFilters) {
    ScanRequest request = filter.getRequest();
    ScanFilter partFilter =
        appliesKeyFilters || request.keyFilters().isEmpty()
            ? filter
            : new ScanFilter(
                new ScanRequest(
                    request.table(),
                    request.columns(),
                    request.ordinals(),
                    request.outputCount(),
                    request.filter(),
                    List.of(),
                    request.context()));
    List<StoredSegment> stored =
        parts.stream().map(part -> ((SegmentPart) part).getStored()).toList();
    // This scan holds the pin.
    return new TableScan(
        partFilter,
        visibility,
        new StoredTable.Contents(stored, RecentValues.EMPTY, () -> {}),
        task);
  }

  @Override
  public TableScan openShare(
      ScanRequest request, ScanTask shareTask, int shareIndex, int shareCount) {
    List<StoredSegment> share =
        Arrays.stream(selectShare(segments.size(), shareIndex, shareCount))
            .mapToObj(segments::get)
            .toList();
    RecentValues recent = contents.recentRows();
    int[] rows = selectShare(recent.getRowCount(), shareIndex, shareCount);
    return new TableScan(
        new ScanFilter(request),
        visibility,
        new StoredTable.Contents(share, recent.copyRows(rows), () -> {}),
        shareTask);
  }

  private static int[] selectShare(int count, int shareIndex, int shareCount) {
    return IntStream.iterate(shareIndex, i -> i < count, i -> i + shareCount).toArray();
  }

  @Override
  public BatchSource openPositions(Map<Part, PositionSet> positions) {
    List<Part> parts =
        positions.keySet().stream()
            .filter(part -> !requireNonNull(positions.get(part)).isEmpty())
            .toList();
    TableScan scan = openParts(parts, false);
    scan.scanner.selectDeletedRows();
    positions.forEach(
        (part, selected) -> scan.scanner.replaceDeletedRows(part.getSegmentId(), selected));
    return scan;
  }

  @Override
  public List<Part> detachParts(int minRowCount) {
    List<Part> parts = new ArrayList<>();
    List<StoredSegment> remaining = new ArrayList<>();
    for (StoredSegment stored : segments) {
      if (stored.segment().getRowCount() < minRowCount) {
        remaining.add(stored);
      } else if (scanner.isCandidate(stored)) {
        parts.add(new SegmentPart(stored, filter, visibility));
      }
    }
    segments = remaining;
    return parts;
  }

  @Override
  public double estimateRowsPerRun(List<Statistic> statistics) {
    SummaryReader summaries = new SummaryReader(filter, visibility, statistics, segments.size());
    double rowCount = 1;
    double runCount = 1;
    int stride = Math.ceilDiv(segments.size(), MAX_SAMPLED_SEGMENT_COUNT);
    for (int index = 0; index < segments.size(); index += stride) {
      Segment segment = segments.get(index).segment();
      if (scanner.mayMatchRanges(segment)) {
        rowCount += segment.getRowCount();
        KeySummary summary = summaries.findSummary(segment);
        runCount += summary == null ? segment.getRowCount() : summary.runCount();
      }
    }
    return rowCount / runCount;
  }

  /**
   * Returns the runs that summaries store. Once all have been read, this unread scan omits their
   * rows.
   */
  Supplier<@Nullable Batch> detachStoredRuns(List<Statistic> statistics) {
    SummaryReader summaries = new SummaryReader(filter, visibility, statistics, segments.size());
    Map<Long, KeySummary> found = new HashMap<>();
    List<StoredSegment> summarized = new ArrayList<>();
    List<StoredSegment> remaining = new ArrayList<>();
    for (StoredSegment stored : segments) {
      KeySummary summary = summaries.findSummary(stored.segment());
      (summary == null ? remaining : summarized).add(stored);
      if (summary != null) {
        found.put(stored.segment().getInstanceId(), summary);
      }
    }
    segments = remaining;
    ScanPrefetcher candidates =
        new ScanPrefetcher(
            summarized,
            scanner::isCandidate,
            segment ->
                summaries.listReadRanges(
                    segment, requireNonNull(found.get(segment.getInstanceId()))),
            task);
    return new Supplier<>() {
      private SummaryReader.@Nullable SegmentRuns current;

      @Override
      public @Nullable Batch get() {
        Batch runs = isClosed || current == null ? null : current.readRuns();
        for (StoredSegment stored;
            !isClosed && runs == null && (stored = candidates.awaitNextSegment()) != null; ) {
          current =
              summaries.openSegment(
                  stored, requireNonNull(found.get(stored.segment().getInstanceId())));
          if (current.getAnsweredBlocks().cardinality() < stored.segment().getBlockCount()) {
            remaining.add(stored);
            skippedBlocksById.put(stored.id(), current.getAnsweredBlocks());
          }
          runs = current.readRuns();
        }
        return runs;
      }
    };
  }

  @Override
  public @Nullable Batch readBatch() {
    if (isClosed) {
      return null;
    }
    do {
      if (copiedRows != null) {
        task.checkpoint();
        Batch copied = copiedRows.readBatch();
        if (copied != null) {
          return copied;
        }
      }
      selectBatch();
      if (batchSelection.getRowCount() > 0) {
        return reserveIfWide(scanner.readOutput(batchSelection));
      }
    } while (openNextSegment());
    return readRecentRows();
  }

  /**
   * Fills {@code batchSelection} from the current segment. A block's rows that do not fit wait in
   * {@code blockSelection}.
   */
  private void selectBatch() {
    batchSelection.clear();
    while (batchSelection.getRowCount() < minBatchRowCount) {
      if (blockSelection.getRowCount() > 0) {
        if (batchSelection.getRowCount() + blockSelection.getRowCount() > Batch.MAX_ROW_COUNT) {
          return;
        }
        batchSelection.append(blockSelection);
        blockSelection.clear();
      } else {
        nextBlock = nextBlock == blockCount ? nextBlock : scanner.findNextBlock(nextBlock);
        if (nextBlock == blockCount) {
          return;
        }
        selectBlock(nextBlock++);
      }
    }
  }

  /** The readers hold the stored block beside its values. Raises 53200. */
  private Batch reserveIfWide(Batch batch) {
    long byteCount = batch.getRetainedBytes();
    if (byteCount > BatchSizes.MAX_BYTES && ValueMemory.hasBudget()) {
      reservation = reservation == null ? ValueMemory.createReservation() : reservation;
      reservation.resize(2 * byteCount);
    }
    return batch;
  }

  private void selectBlock(int block) {
    if (skippedBlocks.get(block)) {
      return;
    }
    task.checkpoint();
    scanner.selectRows(block, blockSelection);
    if (isSearch
        && !scanner.hasPositions()
        && blockSelection.getRowCount() > 0
        && ++matchingBlockCount == 2) {
      isSearch = false;
      requireNonNull(prefetcher)
          .changeRanges(
              segment -> scanner.listPrefetchedRanges(segment, false),
              requireNonNull(currentSegment));
    }
  }

  private boolean openNextSegment() {
    if (prefetcher == null) {
      prefetcher =
          new ScanPrefetcher(
              segments,
              scanner::lookUpKeys,
              segment -> scanner.listPrefetchedRanges(segment, true),
              task);
    }
    StoredSegment stored = prefetcher.awaitNextSegment();
    if (stored == null) {
      return false;
    }
    copiedRows = scanner.openSegment(stored);
    minBatchRowCount = Math.ceilDiv(BatchSizes.getTargetRowCount(scanner.estimateRowBytes()), 2);
    currentSegment = stored.segment();
    skippedBlocks = skippedBlocksById.getOrDefault(stored.id(), NO_BLOCKS);
    matchingBlockCount = 0;
    nextBlock = 0;
    blockCount = copiedRows != null ? 0 : stored.segment().getBlockCount();
    return true;
  }

  private @Nullable Batch readRecentRows() {
    RecentValues recent = contents.recentRows();
    while (nextRecentRow < recent.getRowCount()) {
      int count = Math.min(Batch.MAX_ROW_COUNT, recent.getRowCount() - nextRecentRow);
      int[] rows = new int[count];
      Batch batch = applyRequestedTypes(recent.readRange(nextRecentRow, nextRecentRow + count));
      nextRecentRow += count;
      for (ScanFilter.Residual residual : filter.getResiduals()) {
        batch =
            batch.getRowCount() == 0
                ? batch
                : copyRows(
                    batch,
                    rows,
                    residual.selectRows(batch.selectColumns(residual.getColumnIndexes()), rows));
      }
      if (batch.getRowCount() > 0) {
        return batch.selectColumns(outputIndexes);
      }
    }
    return null;
  }

  /** Recent rows keep the type that their column had before it was widened. */
  private Batch applyRequestedTypes(Batch batch) {
    List<Column> columns = filter.getRequest().columns();
    for (int index = 0; index < columns.size(); index++) {
      if (!batch.getVector(index).getType().equals(columns.get(index).type())) {
        BatchBuilder builder = createBuilder();
        builder.appendAll(batch);
        return builder.toBatch();
      }
    }
    return batch;
  }

  private Batch copyRows(Batch batch, int[] rows, int count) {
    if (count == batch.getRowCount()) {
      return batch;
    }
    BatchBuilder builder = createBuilder();
    builder.appendSelected(batch, rows, 0, count);
    return builder.toBatch();
  }

  private BatchBuilder createBuilder() {
    return new BatchBuilder(filter.getRequest().columns().stream().map(Column::type).toList());
  }

  @Override
  public void close() {
    isClosed = true;
    contents.pin().close();
    if (reservation != null) {
      reservation.close();
    }
  }
}
