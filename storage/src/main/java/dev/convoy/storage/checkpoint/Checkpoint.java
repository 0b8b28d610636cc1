package dev.convoy.storage.checkpoint;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.MarkFile;
import dev.convoy.storage.table.RecentRows;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.SegmentIndex;
import dev.convoy.storage.table.SketchCache;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.UnreadableSegment;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.TransactionState;
import dev.convoy.types.io.ByteWriter;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The state of a replica after one command. Capturing it copies no rows and visits no segment. It
 * pins its segments until it is closed.
 */
public final class Checkpoint implements AutoCloseable {
  private static final String SEGMENT_SUFFIX = ".segment";

  private static final int ROWS_PER_ENTRY = 64;

  private final List<ManifestEntry> leadingEntries = new ArrayList<>();
  // These stamps may be decided later. All others are final.
  private final IdentityHashMap<WriteStamp, Long> pendingReferences = new IdentityHashMap<>();
  private final List<TableCapture> tables;
  private final SegmentFiles.Pin pin;
  private final boolean needsLogReplay;

  /** A file of a checkpoint. Files with equal names and checksums are identical, on any replica. */
  public record File(String name, String checksum) {}

  /** Later commands only append to {@code recentRows}, and change their delete stamps. */
  private record TableCapture(
      StoredTable table,
      TableDescriptor descriptor,
      long lastCommitVersion,
      int droppedColumnCount,
      boolean isDamaged,
      List<UnreadableSegment> unreadableSegments,
      SegmentIndex segments,
      RecentRows recentRows,
      List<@Nullable WriteStamp> deleteStamps) {}

  public Checkpoint(ReplicaState state) {
    leadingEntries.add(
        new ManifestEntry.Replica(
            state.resolvedVersion,
            state.horizon,
            state.nextSegmentId,
            state.compactionCount,
            new TreeMap<>(state.dropVersions),
            state.clusterVersion));
    state.compactionJobs.forEach(job -> leadingEntries.add(new ManifestEntry.Job(job)));
    leadingEntries.add(new ManifestEntry.Loss(state.preservedRows.captureImage()));
    state.transactions.forEach(this::captureTransaction);
    state.unverifiedTransactions.forEach(
        id -> leadingEntries.add(new ManifestEntry.Unverified(id)));
    tables =
        state.tables.values().stream()
            .map(
                table ->
                    new TableCapture(
                        table,
                        table.getDescriptor(),
                        table.getLastCommitVersion(),
                        table.getDroppedColumnCount(),
                        table.isDamaged(),
                        table.getUnreadableSegments(),
                        table.getSegmentIndex(),
                        table.getRecentRows(),
                        table.getRecentRows().copyDeleteStamps()))
            .toList();
    needsLogReplay = state.needsLogReplay();
    pin = state.files.pin();
  }

  private void captureTransaction(TransactionId id, TransactionState transaction) {
    leadingEntries.add(
        new ManifestEntry.Transaction(
            id,
            transaction.version,
            transaction.heapBytes,
            List.copyOf(transaction.rollbacks),
            new TreeMap<>(transaction.firstSegmentIds),
            new TreeMap<>(transaction.markCounts),
            new TreeMap<>(transaction.rowBytesByStatement)));
    transaction
        .chunksByWriteNumber
        .values()
        .forEach(
            chunks ->
                chunks
                    .values()
                    .forEach(chunk -> leadingEntries.add(new ManifestEntry.Chunk(chunk))));
    transaction
        .contestedPrepares
        .values()
        .forEach(prepare -> leadingEntries.add(new ManifestEntry.ContestedPrepare(prepare)));
    if (transaction.hasUncertainWrite) {
      leadingEntries.add(
          new ManifestEntry.Uncertainty(id, new TreeMap<>(transaction.retriableWriteNumbers)));
    }
    transaction.rejectedWrites.forEach(
        (writeNumber, write) ->
            leadingEntries.add(new ManifestEntry.Rejection(id, writeNumber, write)));
    transaction.stampsByWriteNumber.forEach(
        (writeNumber, stamp) -> {
          leadingEntries.add(
              new ManifestEntry.Write(
                  id,
                  writeNumber,
                  stamp.getStatementNumber(),
                  stamp.getVersion(),
                  transaction.widerTables.get(writeNumber)));
          if (stamp.isPending()) {
            pendingReferences.put(
                stamp, ManifestEntry.FIRST_PENDING_STAMP - pendingReferences.size());
          }
        });
  }

  static String getSegmentFileName(long segmentId) {
    return segmentId + SEGMENT_SUFFIX;
  }

  /** Like the manifest, this file differs between replicas. */
  static String getMarkFileName(long segmentId) {
    return segmentId + ".marks" + SEGMENT_SUFFIX;
  }

  public static boolean isSegmentFile(String name) {
    return name.endsWith(SEGMENT_SUFFIX);
  }

  /** Writes and syncs the files into the existing {@code directory}. Segments are hard links. */
  public List<File> writeTo(Path directory) throws IOException {
    if (needsLogReplay) {
      throw new IOException("the checkpoint lacks a write that only the log holds");
    }
    List<File> files = new ArrayList<>();
    ManifestFiles manifest = new ManifestFiles(directory);
    for (ManifestEntry entry : leadingEntries) {
      manifest.writeEntry(entry);
    }
    for (TableCapture table : tables) {
      manifest.writeEntry(
          new ManifestEntry.Table(
              table.descriptor(), table.lastCommitVersion(), table.droppedColumnCount()));
      if (table.isDamaged()) {
        manifest.writeEntry(new ManifestEntry.Damage());
      }
      for (StoredSegment stored : table.segments().listSegments()) {
        files.add(
            linkFile(
                stored.segment(),
                new File(getSegmentFileName(stored.id()), stored.checksum()),
                directory));
        writeMarkFile(stored.id(), stored.marks().getFile(), directory, manifest)
            .ifPresent(files::add);
        manifest.writeEntry(
            encodeSegment(stored.id(), stored.checksum(), stored.stamp(), stored.marks()));
      }
      for (UnreadableSegment kept : table.unreadableSegments()) {
        File file = new File(getSegmentFileName(kept.id()), kept.checksum());
        Files.createLink(directory.resolve(file.name()), kept.path());
        files.add(file);
        writeMarkFile(kept.id(), kept.marks().getFile(), directory, manifest).ifPresent(files::add);
        manifest.writeEntry(encodeSegment(kept.id(), kept.checksum(), kept.stamp(), kept.marks()));
      }
      for (int start = 0; start < table.deleteStamps().size(); ) {
        ManifestEntry.Rows rows = encodeRows(table, start);
        manifest.writeEntry(rows);
        start += rows.insertStamps().length;
      }
      if (table.segments().getTotals().segmentCount() > SketchCache.MAX_REBUILT_SEGMENT_COUNT) {
        SketchCache.Merged merged =
            table
                .table()
                .getSketchCache()
                .mergeReadableSketches(table.segments(), table.descriptor().columns().size());
        manifest.writeEntry(new ManifestEntry.Sketches(merged.nextSegmentId(), merged.sketches()));
      }
    }
    files.addAll(manifest.finishParts());
    DurableFiles.syncPath(directory);
    return files;
  }

  private static File linkFile(Segment segment, File file, Path directory) throws IOException {
    if (Files.notExists(segment.getPath())) {
      // The replica restarts, and links the file of its snapshot or writes it from its log.
      throw new SyncFailedException(segment.getPath() + " is missing");
    }
    segment.sync(path -> hasChecksum(path, file.checksum()));
    Files.createLink(directory.resolve(file.name()), segment.getPath());
    return file;
  }

  private static Optional<File> writeMarkFile(
      long segmentId, @Nullable MarkFile marks, Path directory, ManifestFiles manifest)
      throws IOException {
    if (marks == null) {
      return Optional.empty();
    }
    MarkFile.Versions versions = marks.versions();
    manifest.writeEntry(
        new ManifestEntry.SpilledMarks(
            segmentId,
            versions == null ? null : versions.checksum(),
            encodePositions(marks.positions()),
            marks.histogram()));
    return versions == null
        ? Optional.empty()
        : Optional.of(
            linkFile(
                versions.segment(),
                new File(getMarkFileName(segmentId), versions.checksum()),
                directory));
  }

  private long getReference(@Nullable WriteStamp stamp) {
    if (stamp == null) {
      return Outcome.ABORTED;
    }
    // Most stamps of marks are temporary objects, whose first identity hash is slow.
    return stamp.getTransaction().equals(WriteStamp.MERGED.getTransaction())
        ? stamp.getVersion()
        : pendingReferences.getOrDefault(stamp, stamp.getVersion());
  }

  private ManifestEntry encodeSegment(
      long id, String checksum, WriteStamp stamp, DeleteMarks marks) {
    DeleteMarks.EncodedMarks listed = marks.encodeListedMarks(this::getReference);
    return new ManifestEntry.SegmentFile(
        id,
        checksum,
        getReference(stamp),
        listed.positions(),
        listed.stamps(),
        marks.getLayers().stream().map(this::encodeLayer).toList());
  }

  private ManifestEntry.MarkLayer encodeLayer(DeleteMarks.Layer layer) {
    return new ManifestEntry.MarkLayer(
        getReference(layer.stamp()), encodePositions(layer.positions()));
  }

  private static byte[] encodePositions(RoaringBitmap positions) {
    byte[] bytes = new byte[positions.serializedSizeInBytes()];
    positions.serialize(ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Encodes some rows from {@code start} on, without the initial values of their last columns. */
  private ManifestEntry.Rows encodeRows(TableCapture capture, int start) {
    ByteWriter output = new ByteWriter();
    int maxEnd = Math.min(start + ROWS_PER_ENTRY, capture.deleteStamps().size());
    synchronized (capture.table()) {
      RecentRows recent = capture.recentRows();
      int columnCount = recent.countSignificantColumns(start);
      int end =
          IntStream.range(start, maxEnd)
              .filter(row -> recent.countSignificantColumns(row) != columnCount)
              .findFirst()
              .orElse(maxEnd);
      PayloadEncoder.writeRowList(recent.getValues(columnCount).readRange(start, end), output);
      return new ManifestEntry.Rows(
          output.toByteArray(),
          IntStream.range(start, end)
              .mapToLong(row -> getReference(recent.getInsertStamp(row)))
              .toArray(),
          IntStream.range(start, end)
              .mapToLong(row -> getReference(capture.deleteStamps().get(row)))
              .toArray(),
          columnCount);
    }
  }

  /**
   * Reads all of {@code file} in {@code directory}, and returns whether it exists and has its
   * checksum.
   */
  public static boolean isIntact(Path directory, File file) {
    return hasChecksum(directory.resolve(file.name()), file.checksum());
  }

  private static boolean hasChecksum(Path path, String checksum) {
    try {
      byte[] bytes = Files.readAllBytes(path);
      return checksum.equals(SegmentFiles.computeChecksum(bytes, bytes.length));
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    pin.close();
  }
}
