package dev.convoy.storage.migration;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.ManifestEntry;
import dev.convoy.storage.write.RejectedWrite;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link ManifestEntry} of manifest format 2. Data format 2 lacks the appended components. */
@Tag("ManifestEntry")
sealed interface LegacyManifestEntry {
  record Replica(
      long resolvedVersion,
      long horizon,
      long nextSegmentId,
      long compactionCount,
      Map<Long, Long> dropVersions,
      List<CompactionJob> compactionJobs)
      implements LegacyManifestEntry {}

  /** Without {@code columnCount}, the output has the table's original columns. */
  record CompactionJob(
      LegacyCommand.Compact command,
      long horizon,
      long outputSegmentId,
      @Appended @Nullable Integer columnCount) {}

  record Transaction(
      TransactionId id,
      long version,
      long heapBytes,
      List<LegacyCommand.Rollback> rollbacks,
      Map<Long, Long> firstSegmentIds,
      Map<Long, Long> markCounts,
      @Appended @Nullable Map<Integer, Long> rowBytesByStatement)
      implements LegacyManifestEntry {}

  record Write(
      TransactionId transaction,
      int writeNumber,
      int statementNumber,
      long version,
      @Appended @Nullable TableDescriptor widerTable)
      implements LegacyManifestEntry {}

  record Rejection(TransactionId transaction, int writeNumber, RejectedWrite write)
      implements LegacyManifestEntry {}

  record ContestedPrepare(LegacyCommand.Prepare prepare) implements LegacyManifestEntry {}

  record Uncertainty(TransactionId transaction, Map<Long, Integer> retriableWriteNumbers)
      implements LegacyManifestEntry {}

  record EarlierRelease(TransactionId transaction) implements LegacyManifestEntry {}

  record Chunk(LegacyCommand.PayloadChunk chunk) implements LegacyManifestEntry {}

  record Table(TableDescriptor descriptor, @Appended @Nullable Long lastCommitVersion)
      implements LegacyManifestEntry {}

  record Damage() implements LegacyManifestEntry {}

  record SegmentFile(
      long id,
      String checksum,
      long stamp,
      int[] markPositions,
      long[] markStamps,
      List<ManifestEntry.MarkLayer> markLayers)
      implements LegacyManifestEntry {}

  /** Without {@code columnCount}, {@code rows} has all stored columns. */
  record Rows(
      byte[] rows,
      long[] insertStamps,
      long[] deleteStamps,
      @Appended @Nullable Integer columnCount)
      implements LegacyManifestEntry {}

  record Sketches(long nextSegmentId, List<byte[]> sketches) implements LegacyManifestEntry {}
}
