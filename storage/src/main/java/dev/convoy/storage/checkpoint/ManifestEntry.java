package dev.convoy.storage.checkpoint;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.table.VersionHistogram;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.PreservedRows;
import dev.convoy.storage.write.RejectedWrite;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record of a checkpoint's manifest, which holds a replica's state apart from segment contents. A
 * <em>stamp reference</em> is an outcome, or from {@link #FIRST_PENDING_STAMP} downward the index
 * of a pending {@link Write}.
 */
@Tag("ManifestEntry")
public sealed interface ManifestEntry {
  long FIRST_PENDING_STAMP = -2;

  @Tag("Replica")
  record Replica(
      long resolvedVersion,
      long horizon,
      long nextSegmentId,
      long compactionCount,
      Map<Long, Long> dropVersions,
      ClusterVersion clusterVersion)
      implements ManifestEntry {}

  /** An unfinished compaction. These entries are in log order. */
  @Tag("Job")
  record Job(CompactionJob job) implements ManifestEntry {}

  @Tag("Loss")
  record Loss(PreservedRows.Image image) implements ManifestEntry {}

  /** Precedes its writes, rejections and chunks. */
  @Tag("Transaction")
  record Transaction(
      TransactionId id,
      long version,
      long heapBytes,
      List<ShardCommand.Rollback> rollbacks,
      Map<Long, Long> firstSegmentIds,
      Map<Long, Long> markCounts,
      Map<Integer, Long> rowBytesByStatement)
      implements ManifestEntry {}

  @Tag("Write")
  record Write(
      TransactionId transaction,
      int writeNumber,
      int statementNumber,
      long version,
      @Nullable TableDescriptor widerTable)
      implements ManifestEntry {}

  @Tag("Rejection")
  record Rejection(TransactionId transaction, int writeNumber, RejectedWrite write)
      implements ManifestEntry {}

  @Tag("ContestedPrepare")
  record ContestedPrepare(ShardCommand.Prepare prepare) implements ManifestEntry {}

  /** The transaction has an uncertain write. */
  @Tag("Uncertainty")
  record Uncertainty(TransactionId transaction, Map<Long, Integer> retriableWriteNumbers)
      implements ManifestEntry {}

  /** The transaction has an unverified prepare. */
  @Tag("Unverified")
  record Unverified(TransactionId transaction) implements ManifestEntry {}

  @Tag("Chunk")
  record Chunk(ShardCommand.PayloadChunk chunk) implements ManifestEntry {}

  /** The entries up to the next table belong to this one. */
  @Tag("Table")
  record Table(TableDescriptor descriptor, long lastCommitVersion, int droppedColumnCount)
      implements ManifestEntry {}

  /** The table lacks a committed write. */
  @Tag("Damage")
  record Damage() implements ManifestEntry {}

  @Tag("SegmentFile")
  record SegmentFile(
      long id,
      String checksum,
      long stamp,
      int[] markPositions,
      long[] markStamps,
      List<MarkLayer> markLayers)
      implements ManifestEntry {}

  /**
   * Further marks of the next {@link SegmentFile}. See {@link dev.convoy.storage.table.MarkFile}.
   *
   * @param checksum null if the file is lost
   * @param positions as in a {@link MarkLayer}
   */
  @Tag("SpilledMarks")
  record SpilledMarks(
      long segmentId, @Nullable String checksum, byte[] positions, VersionHistogram histogram)
      implements ManifestEntry {}

  /** {@code positions} has the portable format of Roaring bitmaps. */
  @Tag("MarkLayer")
  record MarkLayer(long stamp, byte[] positions) {}

  /**
   * Some recent rows. The delete stamp of a row without a mark is aborted.
   *
   * @param columnCount the stored columns in {@code rows}; the others have their initial values
   */
  @Tag("Rows")
  record Rows(byte[] rows, long[] insertStamps, long[] deleteStamps, int columnCount)
      implements ManifestEntry {}

  /** The merged distinct-count sketches of the segments before {@code nextSegmentId}. */
  @Tag("Sketches")
  record Sketches(long nextSegmentId, List<byte[]> sketches) implements ManifestEntry {}
}
