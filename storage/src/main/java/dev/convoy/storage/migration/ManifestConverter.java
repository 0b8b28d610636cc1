package dev.convoy.storage.migration;

import static java.util.Objects.requireNonNullElse;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.ManifestEntry;
import dev.convoy.storage.checkpoint.ManifestFiles;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Decodes one manifest of any format version into the entries of the current one. */
public final class ManifestConverter implements ManifestFiles.Decoder {
  /** They precede the tables on which their conversion depends. */
  private final List<LegacyManifestEntry.CompactionJob> jobs = new ArrayList<>();

  private final Map<Long, Integer> originalColumnCounts = new HashMap<>();

  /** The stored columns of the table that the entries belong to. */
  private int columnCount;

  @Override
  public boolean decodePart(int formatVersion, ByteReader input, Consumer<ManifestEntry> consumer) {
    if (formatVersion == ManifestFiles.FORMAT_VERSION) {
      return ManifestFiles.decodeEntries(input, ManifestEntry.class, consumer);
    }
    Consumer<LegacyManifestEntry> converter = entry -> emitEntries(entry, consumer);
    if (formatVersion == Manifest.FORMAT_VERSION) {
      RecordCodec.read(input, Manifest.class).drainEntries(converter);
    } else if (ManifestFiles.decodeEntries(input, LegacyManifestEntry.class, converter)) {
      return true;
    }
    jobs.forEach(job -> consumer.accept(convertJob(job)));
    return false;
  }

  private void emitEntries(LegacyManifestEntry entry, Consumer<ManifestEntry> consumer) {
    consumer.accept(convertEntry(entry));
    if (entry instanceof LegacyManifestEntry.Transaction transaction
        && transaction.rowBytesByStatement() == null) {
      // The replicas of data formats 1 and 2 could disagree about a delete.
      consumer.accept(new ManifestEntry.Unverified(transaction.id()));
      consumer.accept(new ManifestEntry.Uncertainty(transaction.id(), Map.of()));
    }
  }

  private ManifestEntry convertEntry(LegacyManifestEntry entry) {
    return switch (entry) {
      case LegacyManifestEntry.Replica replica -> {
        jobs.addAll(replica.compactionJobs());
        yield new ManifestEntry.Replica(
            replica.resolvedVersion(),
            replica.horizon(),
            replica.nextSegmentId(),
            replica.compactionCount(),
            replica.dropVersions(),
            ClusterVersion.UNVERSIONED);
      }
      case LegacyManifestEntry.Transaction transaction ->
          new ManifestEntry.Transaction(
              transaction.id(),
              transaction.version(),
              transaction.heapBytes(),
              transaction.rollbacks().stream().map(LegacyCommand.Rollback::toCurrent).toList(),
              transaction.firstSegmentIds(),
              transaction.markCounts(),
              requireNonNullElse(transaction.rowBytesByStatement(), Map.of()));
      case LegacyManifestEntry.Write write ->
          new ManifestEntry.Write(
              write.transaction(),
              write.writeNumber(),
              write.statementNumber(),
              write.version(),
              write.widerTable());
      case LegacyManifestEntry.Rejection(var transaction, int writeNumber, var write) ->
          new ManifestEntry.Rejection(transaction, writeNumber, write);
      case LegacyManifestEntry.ContestedPrepare(var prepare) ->
          new ManifestEntry.ContestedPrepare(prepare.toCurrent());
      case LegacyManifestEntry.Uncertainty(var transaction, var writeNumbers) ->
          new ManifestEntry.Uncertainty(transaction, writeNumbers);
      case LegacyManifestEntry.EarlierRelease(var transaction) ->
          new ManifestEntry.Unverified(transaction);
      case LegacyManifestEntry.Chunk(var chunk) -> new ManifestEntry.Chunk(chunk.toCurrent());
      case LegacyManifestEntry.Table(TableDescriptor table, Long lastCommitVersion) -> {
        columnCount = table.columns().size();
        originalColumnCounts.put(table.tableId(), table.getHistory().getOriginalCount());
        yield new ManifestEntry.Table(table, requireNonNullElse(lastCommitVersion, 0L), 0);
      }
      case LegacyManifestEntry.Damage _ -> new ManifestEntry.Damage();
      case LegacyManifestEntry.SegmentFile file ->
          new ManifestEntry.SegmentFile(
              file.id(),
              file.checksum(),
              file.stamp(),
              file.markPositions(),
              file.markStamps(),
              file.markLayers());
      case LegacyManifestEntry.Rows rows ->
          new ManifestEntry.Rows(
              rows.rows(),
              rows.insertStamps(),
              rows.deleteStamps(),
              requireNonNullElse(rows.columnCount(), columnCount));
      case LegacyManifestEntry.Sketches(long nextSegmentId, var sketches) ->
          new ManifestEntry.Sketches(nextSegmentId, sketches);
    };
  }

  private ManifestEntry convertJob(LegacyManifestEntry.CompactionJob job) {
    int originalCount = originalColumnCounts.getOrDefault(job.command().tableId(), 0);
    return new ManifestEntry.Job(
        new CompactionJob(
            job.command().toCurrent(),
            job.horizon(),
            job.outputSegmentId(),
            requireNonNullElse(job.columnCount(), originalCount),
            ClusterVersion.UNVERSIONED));
  }
}
