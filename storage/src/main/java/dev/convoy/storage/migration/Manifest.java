package dev.convoy.storage.migration;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.ManifestEntry;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The manifest of format version 1, which is one record. Stamps are referenced by index. */
@Tag("Manifest")
record Manifest(
    long resolvedVersion,
    long horizon,
    long nextSegmentId,
    long compactionCount,
    List<StampEntry> stamps,
    List<TransactionEntry> transactions,
    List<TableEntry> tables,
    Map<Long, Long> dropVersions,
    List<LegacyManifestEntry.CompactionJob> compactionJobs) {
  static final int FORMAT_VERSION = 1;
  private static final int NO_STAMP = -1;

  @Tag("StampEntry")
  record StampEntry(TransactionId transaction, int statementNumber, long version) {}

  @Tag("TransactionEntry")
  record TransactionEntry(
      TransactionId id,
      long version,
      long heapBytes,
      Map<Integer, Integer> stampsByWriteNumber,
      List<LegacyCommand.Rollback> rollbacks,
      List<LegacyCommand.PayloadChunk> chunks,
      List<Long> segmentTableIds) {}

  @Tag("TableEntry")
  record TableEntry(
      TableDescriptor descriptor,
      List<SegmentEntry> segments,
      byte[] recentRows,
      int[] insertStamps,
      int[] deleteStamps) {}

  @Tag("SegmentEntry")
  record SegmentEntry(long id, String checksum, int stamp, int[] markPositions, int[] markStamps) {}

  /**
   * Passes the equivalent entries to {@code consumer}, and removes each table once it is passed.
   */
  void drainEntries(Consumer<LegacyManifestEntry> consumer) {
    consumer.accept(
        new LegacyManifestEntry.Replica(
            resolvedVersion,
            horizon,
            nextSegmentId,
            compactionCount,
            dropVersions,
            compactionJobs));
    long[] references = stamps.stream().mapToLong(StampEntry::version).toArray();
    long nextReference = ManifestEntry.FIRST_PENDING_STAMP;
    // Any table may have many marks of a transaction.
    Map<Long, Long> markCounts =
        tables.stream()
            .collect(
                Collectors.toMap(
                    table -> table.descriptor().tableId(), _ -> (long) Integer.MAX_VALUE));
    for (TransactionEntry entry : transactions) {
      consumer.accept(
          new LegacyManifestEntry.Transaction(
              entry.id(),
              entry.version(),
              entry.heapBytes(),
              entry.rollbacks(),
              entry.segmentTableIds().stream().collect(Collectors.toMap(id -> id, _ -> 0L)),
              markCounts,
              null));
      entry.chunks().forEach(chunk -> consumer.accept(new LegacyManifestEntry.Chunk(chunk)));
      for (Map.Entry<Integer, Integer> write : entry.stampsByWriteNumber().entrySet()) {
        StampEntry stamp = stamps.get(write.getValue());
        consumer.accept(
            new LegacyManifestEntry.Write(
                entry.id(), write.getKey(), stamp.statementNumber(), stamp.version(), null));
        if (stamp.version() == WriteStamp.PENDING) {
          references[write.getValue()] = nextReference--;
        }
      }
    }
    while (!tables.isEmpty()) {
      TableEntry table = tables.removeLast();
      consumer.accept(new LegacyManifestEntry.Table(table.descriptor(), null));
      for (SegmentEntry segment : table.segments()) {
        consumer.accept(
            new LegacyManifestEntry.SegmentFile(
                segment.id(),
                segment.checksum(),
                references[segment.stamp()],
                segment.markPositions(),
                translateStamps(segment.markStamps(), references),
                List.of()));
      }
      consumer.accept(
          new LegacyManifestEntry.Rows(
              table.recentRows(),
              translateStamps(table.insertStamps(), references),
              translateStamps(table.deleteStamps(), references),
              null));
    }
  }

  private static long[] translateStamps(int[] indexes, long[] references) {
    return Arrays.stream(indexes)
        .mapToLong(index -> index == NO_STAMP ? Outcome.ABORTED : references[index])
        .toArray();
  }
}
