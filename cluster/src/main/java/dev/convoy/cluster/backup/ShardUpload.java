package dev.convoy.cluster.backup;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.ShardWriter;
import dev.convoy.runtime.ThreadPriorities;
import dev.convoy.storage.scan.ExportedSegment;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.write.RestoredPayload;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Uploads what a snapshot sees of a local replica. It links the files, so that compaction can
 * proceed meanwhile.
 */
final class ShardUpload implements PolledJobs.Body {
  private final ShardTask.Upload task;
  private final TransferResources resources;
  private final Map<TableDescriptor, SplittableScan> scans = new LinkedHashMap<>();

  private record CapturedSegment(
      ShardWriter.FileIdentity identity,
      Supplier<byte[]> reader,
      int rowCount,
      RoaringBitmap excludedPositions) {}

  /** Captures the tables, after which the snapshot of {@code reader} may be closed. */
  ShardUpload(ShardTask.Upload task, TableReader reader, TransferResources resources) {
    this.task = task;
    this.resources = resources;
    try {
      for (TableDescriptor table : task.tables()) {
        List<Integer> ordinals =
            IntStream.concat(
                    IntStream.range(0, table.columns().size()),
                    IntStream.of(TableDescriptor.ROW_ID_ORDINAL))
                .boxed()
                .toList();
        scans.put(
            table, (SplittableScan) reader.scan(ScanRequest.createUnfiltered(table, ordinals)));
      }
    } catch (RuntimeException failure) {
      closeScans();
      throw Futures.createUnavailable(
          "cannot read shard " + task.shardIndex() + ": " + failure.getMessage());
    }
  }

  @Override
  public JobStatus.Result runJob(AtomicLong byteCount) {
    try (Repository repository = Repository.open(task.location())) {
      ShardWriter writer =
          new ShardWriter(
              repository,
              task.backupNumber(),
              task.shardIndex(),
              task.previousManifest(),
              TransferResources.PACK_BYTES);
      return resources.callInTemporaryDirectory(
          directory -> {
            List<CapturedSegment> segments = captureSegments(directory);
            closeScans();
            ThreadPriorities.lowerCurrentThread();
            return resources.callWithPermit(() -> uploadSegments(writer, segments, byteCount));
          });
    } finally {
      closeScans();
    }
  }

  private void closeScans() {
    scans.values().forEach(SplittableScan::close);
    scans.clear();
  }

  private List<CapturedSegment> captureSegments(Path directory) throws IOException {
    List<CapturedSegment> segments = new ArrayList<>();
    for (Map.Entry<TableDescriptor, SplittableScan> scan : scans.entrySet()) {
      TableDescriptor table = scan.getKey();
      for (ExportedSegment segment : ExportedSegment.detachSegments(scan.getValue())) {
        ShardWriter.FileIdentity identity =
            new ShardWriter.FileIdentity(table.tableId(), segment.checksum(), segment.byteCount());
        Path link = Segment.getPath(directory, segments.size());
        Files.createLink(link, segment.path());
        segments.add(
            new CapturedSegment(
                identity,
                () -> readIntactFile(link, segment),
                segment.visibleRowCount(),
                segment.excludedPositions()));
      }
      for (Batch recentRows; (recentRows = scan.getValue().readBatch()) != null; ) {
        byte[] bytes = RestoredPayload.createSegmentFile(table, recentRows);
        segments.add(
            new CapturedSegment(
                new ShardWriter.FileIdentity(
                    table.tableId(),
                    SegmentFiles.computeChecksum(bytes, bytes.length),
                    bytes.length),
                () -> bytes,
                recentRows.getRowCount(),
                new RoaringBitmap()));
      }
    }
    return segments;
  }

  /** A failure makes the next attempt choose another replica. */
  private static byte[] readIntactFile(Path link, ExportedSegment segment) {
    try {
      byte[] bytes = Files.readAllBytes(link);
      if (!SegmentFiles.computeChecksum(bytes, bytes.length).equals(segment.checksum())) {
        throw new IOException("it has a wrong checksum");
      }
      return bytes;
    } catch (IOException failure) {
      throw Futures.createUnavailable(
          "cannot read segment " + segment.path() + ": " + failure.getMessage());
    }
  }

  private static JobStatus.Result uploadSegments(
      ShardWriter writer, List<CapturedSegment> segments, AtomicLong byteCount) {
    for (CapturedSegment segment : segments) {
      TransferResources.checkCancellation();
      ByteBuffer positions =
          ByteBuffer.allocate(segment.excludedPositions().serializedSizeInBytes());
      segment.excludedPositions().serialize(positions);
      writer.addSegment(
          segment.identity(), segment.reader(), segment.rowCount(), positions.array());
      byteCount.addAndGet(segment.identity().length());
    }
    return new JobStatus.UploadedShard(writer.finishShard(), writer.getAddedBytes());
  }
}
