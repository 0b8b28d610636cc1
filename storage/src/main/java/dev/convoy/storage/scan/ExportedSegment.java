package dev.convoy.storage.scan;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.RecentValues;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.vector.Batch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A segment file as a snapshot sees it.
 *
 * @param path exists until the scan is closed
 * @param excludedPositions the rows that the snapshot does not see
 */
public record ExportedSegment(
    Path path,
    int byteCount,
    String checksum,
    int visibleRowCount,
    RoaringBitmap excludedPositions) {
  /**
   * Removes all segments from an unread scan without a filter, which then returns only the recent
   * rows.
   */
  public static List<ExportedSegment> detachSegments(SplittableScan scan) {
    List<ExportedSegment> segments = new ArrayList<>();
    for (SplittableScan.Part part : scan.detachParts(0)) {
      Segment segment = ((SegmentPart) part).getStored().segment();
      PositionSet deleted = part.getKey().deletedPositions();
      RoaringBitmap positions = new RoaringBitmap();
      IntStream.iterate(
              deleted.findNext(0),
              position -> position >= 0,
              position -> deleted.findNext(position + 1))
          .forEach(positions::add);
      if (part.hasLaterRows()) {
        ValueSelector.scanColumn(
            segment,
            Segment.VERSION_ORDINAL,
            ValueSet.ofRange(part.getKey().version() + 1, Long.MAX_VALUE),
            (_, position) -> positions.add(position));
      }
      if (positions.getCardinality() < segment.getRowCount()) {
        positions.runOptimize();
        segments.add(
            new ExportedSegment(
                segment.getPath(),
                segment.getByteCount(),
                part.getSegmentChecksum(),
                segment.getRowCount() - positions.getCardinality(),
                positions));
      }
    }
    return segments;
  }

  /**
   * Passes the rows of an exported file to {@code consumer}, with the current columns of {@code
   * table}. Clears {@code temporaryDirectory}.
   */
  public static void readRows(
      byte[] bytes,
      RoaringBitmap excludedPositions,
      TableDescriptor table,
      Path temporaryDirectory,
      Consumer<Batch> consumer) {
    SegmentFiles files = new SegmentFiles(temporaryDirectory, _ -> {}, () -> false);
    Segment segment = files.create(bytes, bytes.length);
    WriteStamp stamp = WriteStamp.ofOutcome(1);
    StoredSegment stored =
        new StoredSegment(
            0,
            segment,
            "",
            stamp,
            DeleteMarks.of(
                List.of(),
                excludedPositions.isEmpty()
                    ? List.of()
                    : List.of(new DeleteMarks.Layer(stamp, excludedPositions))),
            0);
    try (TableScan scan =
        new TableScan(
            new ScanFilter(
                ScanRequest.createUnfiltered(
                    table, IntStream.range(0, table.columns().size()).boxed().toList())),
            Visibility.PROBABLE_ROWS,
            new StoredTable.Contents(
                List.of(stored), RecentValues.EMPTY, () -> files.delete(segment)),
            () -> {})) {
      for (Batch batch; (batch = scan.readBatch()) != null; ) {
        consumer.accept(batch);
      }
    }
  }
}
