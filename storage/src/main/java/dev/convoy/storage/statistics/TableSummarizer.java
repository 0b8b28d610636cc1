package dev.convoy.storage.statistics;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.ScanFilter;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.DistinctSketch;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.ColumnRanges;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.RecentValues;
import dev.convoy.storage.table.SegmentIndex;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Computes a {@link TableSummary} from stored sketches and a sample. */
public final class TableSummarizer {
  // One node merges the samples of all shards.
  private static final int MAX_SAMPLE_BYTES = 1 << 20;
  // A full sample takes at least this many rows from a block, which bounds the reads of a cold
  // table.
  private static final int MIN_ROWS_PER_SAMPLED_BLOCK = 8;

  private final List<SqlType> types;
  private final BatchBuilder sample;
  private final List<ColumnState> columns = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final double samplingRate;
  private final int minBlockSampleSize;
  private double pendingSampleSize;
  private int sampledBlockCount;

  private static final class ColumnState {
    final ColumnReader reader;
    final DistinctSketch sketch = new DistinctSketch();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    double blockRangeSum;

    ColumnState(ColumnReader reader, byte[] storedSketch) {
      sketch.addSketch(storedSketch);
      this.reader = reader;
    }

    void includeRange(long low, long high) {
      minimum = Math.min(minimum, low);
      maximum = Math.max(maximum, high);
    }
  }

  private TableSummarizer(
      TableDescriptor table,
      List<byte[]> sketches,
      long storedRowCount,
      long storedBytes,
      long blockCount,
      int maxSampleSize) {
    types = table.getColumnTypes();
    sample = new BatchBuilder(types);
    for (int storedOrdinal : table.getHistory().storedOrdinals()) {
      columns.add(
          new ColumnState(ColumnReader.create(table, storedOrdinal), sketches.get(storedOrdinal)));
    }
    samplingRate =
        Math.min(
            1,
            Math.min(
                (double) maxSampleSize / storedRowCount, (double) MAX_SAMPLE_BYTES / storedBytes));
    int maxBlockCount = maxSampleSize / MIN_ROWS_PER_SAMPLED_BLOCK;
    minBlockSampleSize =
        blockCount > maxBlockCount
            ? Math.max(1, (int) Math.round(samplingRate * storedRowCount) / maxBlockCount)
            : 1;
  }

  /**
   * Summarizes the rows of {@code table} in {@code scope} that are not aborted, so that a load
   * counts before it is resolved.
   */
  public static TableSummary summarize(
      StoredTable table, TableDescriptor descriptor, SummaryScope scope) {
    ScanFilter filter =
        new ScanFilter(
            ScanRequest.createUnfiltered(
                descriptor, IntStream.range(0, descriptor.columns().size()).boxed().toList()));
    StoredTable.Contents contents;
    SegmentIndex index;
    synchronized (table) {
      contents = table.captureContents(filter, Visibility.PROBABLE_ROWS);
      index = table.getSegmentIndex();
    }
    try (var _ = contents.pin()) {
      List<StoredSegment> selected =
          contents.segments().stream()
              .filter(stored -> stored.id() >= scope.firstSegmentId())
              .toList();
      // The added columns of a pending segment may be other ones.
      List<Segment> segments =
          selected.stream()
              .filter(stored -> descriptor.history() == null || stored.stamp().isCommitted())
              .map(StoredSegment::segment)
              .toList();
      int storedColumnCount = descriptor.getHistory().types().size();
      TableSummarizer summarizer =
          new TableSummarizer(
              descriptor,
              scope.isWholeTable()
                  ? table.getSketchCache().mergeSketches(index, storedColumnCount).sketches()
                  : mergeSketches(segments, storedColumnCount),
              contents.recentRows().getRowCount()
                  + segments.stream().mapToLong(Segment::getRowCount).sum(),
              IntStream.range(0, contents.recentRows().getRowCount())
                      .mapToLong(contents.recentRows()::estimateDecodedBytes)
                      .sum()
                  + segments.stream()
                      .mapToLong(segment -> segment.estimateDecodedBytes(descriptor))
                      .sum(),
              segments.stream().mapToLong(Segment::getBlockCount).sum(),
              scope.maxSampleSize());
      if (scope.isWholeTable() && !segments.isEmpty()) {
        summarizer.addRanges(index.getRanges());
      }
      segments.forEach(summarizer::addSegment);
      summarizer.addRecentRows(contents.recentRows());
      return summarizer.finish(
          contents.recentRows().getRowCount()
              + selected.stream()
                  .mapToLong(
                      stored ->
                          stored.segment().getRowCount()
                              - stored.marks().countMarks(DeleteFilter.NOT_ABORTED))
                  .sum(),
          Math.max(0, index.getTotals().maximumId() + 1));
    }
  }

  private static List<byte[]> mergeSketches(List<Segment> segments, int columnCount) {
    List<byte[]> merged = new ArrayList<>();
    for (int ordinal = 0; ordinal < columnCount; ordinal++) {
      DistinctSketch sketch = new DistinctSketch();
      for (Segment segment : segments) {
        if (ordinal < segment.getColumnCount()) {
          sketch.addSketch(segment.readDistinctSketch(ordinal));
        }
      }
      merged.add(sketch.toByteArray());
    }
    return merged;
  }

  private void addRanges(ColumnRanges ranges) {
    for (ColumnState column : columns) {
      int ordinal = column.reader.getStoredOrdinal();
      if (ranges.isBounded(ordinal)) {
        column.includeRange(ranges.getMinimum(ordinal), ranges.getMaximum(ordinal));
      }
    }
  }

  private void addSegment(Segment segment) {
    if (pendingSampleSize + segment.getRowCount() * samplingRate < minBlockSampleSize) {
      pendingSampleSize += segment.getRowCount() * samplingRate;
      return;
    }
    columns.forEach(column -> column.reader.open(segment));
    RowSelection selection = new RowSelection();
    for (int block = 0; block < segment.getBlockCount(); block++) {
      int[] rows = drawRows(segment.getBlockRowCount(block));
      if (rows.length > 0) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        selection.retainRows(rows, rows.length);
        sample.appendAll(
            new Batch(
                rows.length,
                columns.stream()
                    .map(column -> column.reader.read(selection))
                    .toArray(Vector[]::new)));
        sampledBlockCount++;
        for (ColumnState column : columns) {
          column.includeRange(column.reader.getMinimum(block), column.reader.getMaximum(block));
          column.blockRangeSum +=
              Math.max(
                  0, (double) column.reader.getMaximum(block) - column.reader.getMinimum(block));
        }
      }
    }
  }

  /** Returns ascending indexes below {@code rowCount}: one at random from each of equal strata. */
  private int[] drawRows(int rowCount) {
    pendingSampleSize += rowCount * samplingRate;
    int count =
        pendingSampleSize < minBlockSampleSize ? 0 : Math.min(rowCount, (int) pendingSampleSize);
    pendingSampleSize -= count;
    return IntStream.range(0, count)
        .map(
            i ->
                random.nextInt(
                    (int) ((long) i * rowCount / count), (int) ((i + 1L) * rowCount / count)))
        .toArray();
  }

  private void addRecentRows(RecentValues recent) {
    for (int start = 0; start < recent.getRowCount(); start += Batch.MAX_ROW_COUNT) {
      addBatch(
          recent.readRange(start, Math.min(recent.getRowCount(), start + Batch.MAX_ROW_COUNT)));
    }
  }

  private void addBatch(Batch recent) {
    long[] hashes = new long[recent.getRowCount()];
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      ColumnState column = columns.get(ordinal);
      VectorHasher.hashVector(recent.getVector(ordinal), hashes);
      column.sketch.addHashes(hashes, hashes.length);
      for (int row = 0;
          row < hashes.length && recent.getVector(ordinal) instanceof LongVector longs;
          row++) {
        if (!longs.isNull(row)) {
          column.includeRange(longs.getValues()[row], longs.getValues()[row]);
        }
      }
    }
    int[] rows = drawRows(recent.getRowCount());
    sample.appendSelected(recent, rows, 0, rows.length);
  }

  private TableSummary finish(long rowCount, long nextSegmentId) {
    List<TableSummary.ColumnSummary> summaries = new ArrayList<>();
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      ColumnState column = columns.get(ordinal);
      boolean hasRanges =
          types.get(ordinal).getPhysicalType() == PhysicalType.LONG
              && sampledBlockCount > 0
              && column.maximum > column.minimum;
      double blockRangeFraction =
          hasRanges
              ? column.blockRangeSum
                  / sampledBlockCount
                  / ((double) column.maximum - column.minimum)
              : 1;
      summaries.add(
          new TableSummary.ColumnSummary(
              column.sketch.toByteArray(), column.minimum, column.maximum, blockRangeFraction));
    }
    ByteWriter output = new ByteWriter();
    BatchCodec.write(sample.toBatch(), output);
    return new TableSummary(rowCount, summaries, output.toByteArray(), nextSegmentId);
  }
}
