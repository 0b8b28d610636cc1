package dev.convoy.storage.migration;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.ManifestEntry;
import dev.convoy.storage.write.RejectedWrite;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link ManifestEntry} of manifest format 2. Data format 2 lacks the appended components. */
@Tag("ManifestEntry")
sealed interface LegacyManifestEntry {
  @Tag("Replica")
  record Replica(
      long resolvedVersion,
      long horizon,
      long nextSegmentId,
      long compactionCount,
      Map<Long, Long> dropVersions,
      List<CompactionJob> compactionJobs)
      implements LegacyManifestEntry {}

  /** Without {@code columnCount}, the output has the table's original columns. */
  @Tag("CompactionJob")
  record CompactionJob(
      LegacyCommand.Compact command,
      long horizon,
      long outputSegmentId,
      @Appended @Nullable Integer columnCount) {}

  @Tag("Transaction")
  record Transaction(
      TransactionId id,
      long version,
      long heapBytes,
      List<LegacyCommand.Rollback> rollbacks,
      Map<Long, Long> firstSegmentIds,
      Map<Long, Long> markCounts,
      @Appended @Nullable Map<Integer, Long> rowBytesByStatement)
      implements LegacyManifestEntry {}

  @Tag("Write")
  record Write(
      TransactionId transaction,
      int writeNumber,
      int statementNumber,
      long version,
      @Appended @Nullable TableDescriptor widerTable)
      implements LegacyManifestEntry {}

  @Tag("Rejection")
  record Rejection(TransactionId transaction, int writeNumber, RejectedWrite write)
      implements LegacyManifestEntry {}

  @Tag("ContestedPrepare")
  record ContestedPrepare(LegacyCommand.Prepare prepare) implements LegacyManifestEntry {}

  @Tag("Uncertainty")
  record Uncertainty(TransactionId transaction, Map<Long, Integer> retriableWriteNumbers)
      implements LegacyManifestEntry {}

  @Tag("EarlierRelease")
  record EarlierRelease(TransactionId transaction) implements LegacyManifestEntry {}

  @Tag("Chunk")
  record Chunk(LegacyCommand.PayloadChunk chunk) implements LegacyManifestEntry {}

  @Tag("Table")
  record Table(TableDescriptor descriptor, @Appended @Nullable Long lastCommitVersion)
      implements LegacyManifestEntry {}

  @Tag("Damage")
  record Damage() implements LegacyManifestEntry {}

  @Tag("SegmentFile")
  record SegmentFile(
      long id,
      String checksum,
      long stamp,
      int[] markPositions,
      long[] markStamps,
      List<ManifestEntry.MarkLayer> markLayers)
      implements LegacyManifestEntry {}

  /** Without {@code columnCount}, {@code rows} has all stored columns. */
  @Tag("Rows")
  record Rows(
      byte[] rows,
      long[] insertStamps,
      long[] deleteStamps,
      @Appended @Nullable Integer columnCount)
      implements LegacyManifestEntry {}

  @Tag("Sketches")
  record Sketches(long nextSegmentId, List<byte[]> sketches) implements LegacyManifestEntry {}
}
