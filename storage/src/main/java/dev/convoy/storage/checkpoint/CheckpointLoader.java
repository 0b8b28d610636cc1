package dev.convoy.storage.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.SketchCache;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.UnreadableSegment;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.TransactionState;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Fills an empty {@link ReplicaState} from a checkpoint, whose segments it links. */
public final class CheckpointLoader {
  // Opening a segment waits for one disk read, so many run at once.
  private static final int OPENING_THREAD_COUNT = 8;
  private static final int SEGMENTS_PER_TASK = 256;

  private final Path directory;
  private final ReplicaState state;
  private final MarkLoader marks;
  private final List<WriteStamp> pendingStamps = new ArrayList<>();
  private final Map<StoredTable, List<UnopenedSegment>> segmentsByTable = new LinkedHashMap<>();
  private @Nullable StoredTable currentTable;
  private WriteStamp lastDecidedStamp = WriteStamp.MERGED;

  private record UnopenedSegment(long id, String checksum, WriteStamp stamp, DeleteMarks marks) {}

  /** Beyond {@code markLimitBytes} of heap, the versions of delete marks move to disk at once. */
  public CheckpointLoader(Path directory, ReplicaState state, long markLimitBytes) {
    marks = new MarkLoader(directory, state, markLimitBytes);
    this.directory = directory;
    this.state = state;
  }

  /**
   * After a failure, the state lists the segments that were linked, so that discarding it deletes
   * them.
   */
  public void loadState(ManifestFiles.Decoder decoder) throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(OPENING_THREAD_COUNT)) {
      ManifestFiles.readEntries(directory, decoder, this::loadEntry);
      segmentsByTable.forEach(
          (table, segments) ->
              openSegments(
                  table, segments, segments.size() > SEGMENTS_PER_TASK ? executor : Runnable::run));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    } finally {
      marks.deleteUnusedFiles();
    }
  }

  private void loadEntry(ManifestEntry entry) {
    switch (entry) {
      case ManifestEntry.Replica replica -> {
        state.resolvedVersion = replica.resolvedVersion();
        state.horizon = replica.horizon();
        state.nextSegmentId = replica.nextSegmentId();
        state.compactionCount = replica.compactionCount();
        state.dropVersions.putAll(replica.dropVersions());
        state.clusterVersion = replica.clusterVersion().requireKnown();
      }
      case ManifestEntry.Job(CompactionJob job) -> state.compactionJobs.add(job);
      case ManifestEntry.Loss loss -> state.preservedRows.restoreImage(loss.image());
      case ManifestEntry.Transaction stored -> {
        TransactionState transaction = state.getOrCreateTransaction(stored.id());
        transaction.version = stored.version();
        transaction.heapBytes = stored.heapBytes();
        transaction.rollbacks.addAll(stored.rollbacks());
        transaction.firstSegmentIds.putAll(stored.firstSegmentIds());
        transaction.markCounts.putAll(stored.markCounts());
        transaction.rowBytesByStatement.putAll(stored.rowBytesByStatement());
      }
      case ManifestEntry.Unverified marker ->
          state.unverifiedTransactions.add(marker.transaction());
      case ManifestEntry.Uncertainty uncertainty -> {
        TransactionState transaction = state.getOrCreateTransaction(uncertainty.transaction());
        transaction.hasUncertainWrite = true;
        transaction.retriableWriteNumbers.putAll(uncertainty.retriableWriteNumbers());
      }
      case ManifestEntry.ContestedPrepare(ShardCommand.Prepare prepare) ->
          state.addContestedPrepare(prepare);
      case ManifestEntry.Write write -> {
        WriteStamp stamp =
            new WriteStamp(write.transaction(), write.statementNumber(), write.version());
        TransactionState transaction = state.getOrCreateTransaction(write.transaction());
        transaction.stampsByWriteNumber.put(write.writeNumber(), stamp);
        if (write.widerTable() != null && !stamp.isAborted()) {
          transaction.addWiderTable(write.writeNumber(), write.widerTable());
        }
        if (stamp.isPending()) {
          pendingStamps.add(stamp);
        }
      }
      case ManifestEntry.Rejection rejection ->
          state
              .getOrCreateTransaction(rejection.transaction())
              .rejectedWrites
              .put(rejection.writeNumber(), rejection.write());
      case ManifestEntry.Damage _ -> requireNonNull(currentTable).markDamaged();
      case ManifestEntry.Chunk(ShardCommand.PayloadChunk chunk) ->
          state.getOrCreateTransaction(chunk.transaction()).addChunk(chunk);
      case ManifestEntry.Table(
              TableDescriptor descriptor,
              long lastCommitVersion,
              int droppedColumnCount) -> {
        currentTable = new StoredTable(descriptor, state.files);
        currentTable.widenTo(descriptor);
        currentTable.recordCommit(lastCommitVersion);
        currentTable.recordDroppedColumns(droppedColumnCount);
        state.tables.put(descriptor.tableId(), currentTable);
        segmentsByTable.put(currentTable, new ArrayList<>());
      }
      case ManifestEntry.SpilledMarks spilled -> marks.linkFile(spilled);
      case ManifestEntry.SegmentFile file ->
          requireNonNull(segmentsByTable.get(currentTable))
              .add(
                  new UnopenedSegment(
                      file.id(),
                      file.checksum(),
                      getStamp(file.stamp()),
                      marks.loadMarks(file, this::getStamp)));
      case ManifestEntry.Rows rows -> loadRows(requireNonNull(currentTable), rows);
      case ManifestEntry.Sketches sketches ->
          requireNonNull(currentTable)
              .getSketchCache()
              .restoreSketches(
                  new SketchCache.Merged(sketches.nextSegmentId(), sketches.sketches()));
    }
  }

  private WriteStamp getStamp(long reference) {
    if (reference <= ManifestEntry.FIRST_PENDING_STAMP) {
      return pendingStamps.get((int) (ManifestEntry.FIRST_PENDING_STAMP - reference));
    }
    if (lastDecidedStamp.getVersion() != reference) {
      lastDecidedStamp = WriteStamp.ofOutcome(reference);
    }
    return lastDecidedStamp;
  }

  private void loadRows(StoredTable table, ManifestEntry.Rows entry) {
    TableDescriptor columns =
        entry.columnCount() == table.getDescriptor().columns().size()
            ? table.getDescriptor()
            : StoredColumns.describe(table.getDescriptor(), entry.columnCount());
    Batch rows = PayloadEncoder.readRowList(entry.rows(), StoredTable.getTypesWithRowId(columns));
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (entry.insertStamps()[row] == Outcome.ABORTED) {
        continue;
      }
      long deleteStamp = entry.deleteStamps()[row];
      table
          .getRecentRows()
          .appendRows(
              rows,
              row,
              1,
              getStamp(entry.insertStamps()[row]),
              deleteStamp == Outcome.ABORTED ? null : getStamp(deleteStamp));
    }
  }

  private void openSegments(StoredTable table, List<UnopenedSegment> segments, Executor executor) {
    List<StoredSegment> opened = Collections.synchronizedList(new ArrayList<>());
    try {
      CompletableFuture.allOf(
              segments.stream()
                  .gather(Gatherers.windowFixed(SEGMENTS_PER_TASK))
                  .map(
                      task ->
                          CompletableFuture.runAsync(
                              () ->
                                  task.forEach(
                                      segment ->
                                          openSegment(table, segment).ifPresent(opened::add)),
                              executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      table.finishRestore(opened);
    }
  }

  private Optional<StoredSegment> openSegment(StoredTable table, UnopenedSegment entry) {
    try {
      return linkSegment(table, entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a corrupt file that no peer can replace to {@code table} as unreadable instead. */
  private Optional<StoredSegment> linkSegment(StoredTable table, UnopenedSegment entry)
      throws IOException {
    Path source = directory.resolve(Checkpoint.getSegmentFileName(entry.id()));
    try {
      return Optional.of(
          new StoredSegment(
              entry.id(),
              state.files.link(source),
              entry.checksum(),
              entry.stamp(),
              entry.marks(),
              System.nanoTime()));
    } catch (SqlException e) {
      if (!state.files.isPermanentCorruption(e)) {
        throw e;
      }
      if (!entry.stamp().isAborted()) {
        table.addUnreadableSegment(
            new UnreadableSegment(
                entry.id(),
                state.files.linkUnreadable(source),
                entry.checksum(),
                entry.stamp(),
                entry.marks(),
                e.getMessage()));
      }
      return Optional.empty();
    }
  }
}
