package dev.convoy.cluster.migration;

import com.google.common.collect.Streams;
import dev.convoy.cluster.migration.shard.LegacyShardLog;
import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * A sample of the log of one shard replica.
 *
 * @param entries keyed by log index
 * @param commitIndex the index of the last prepare whose commit the log records, or 0
 * @param columnTypes by table id, as the prepares state them
 */
@Tag("LogFingerprint")
record LogFingerprint(
    Map<Long, Entry> entries, long commitIndex, Map<Long, List<SqlType>> columnTypes) {
  /** The stride doubles with the distance from the end, so logs of any lengths share indexes. */
  private static final int SAMPLES_PER_STRIDE = 256;

  /** {@code checksum} is 0 for an entry without a command. */
  @Tag("Entry")
  record Entry(long term, int checksum, long resolvedVersion, List<TransactionId> writers) {}

  static LogFingerprint readFrom(Path replicaDirectory) throws IOException {
    NavigableMap<Long, Entry> entries = new TreeMap<>();
    Map<TransactionId, Long> prepareIndexes = new HashMap<>();
    Map<Long, List<SqlType>> columnTypes = new TreeMap<>();
    LongAccumulator commitIndex = new LongAccumulator(Math::max, 0);
    StoredReplica replica = new StoredReplica(replicaDirectory);
    replica.readRetainedEntries(
        (bytes, position) -> {
          LegacyShardLog.ShardEntry entry =
              bytes.length == 0 ? null : LegacyShardLog.tryDecodeEntry(bytes).orElse(null);
          List<TransactionId> writers = new ArrayList<>();
          entries.put(
              position.index(),
              new Entry(
                  position.term(),
                  DurableFiles.computeChecksum(bytes, 0, bytes.length),
                  entry == null ? 0 : entry.resolution().version(),
                  writers));
          if (entry == null) {
            return;
          }
          for (Outcome outcome : entry.resolution().outcomes()) {
            Long prepareIndex = prepareIndexes.remove(outcome.transaction());
            if (prepareIndex != null) {
              commitIndex.accumulate(prepareIndex);
            }
          }
          for (LegacyCommand command : entry.commands()) {
            switch (command) {
              case LegacyCommand.Prepare prepare -> {
                prepareIndexes.putIfAbsent(prepare.transaction(), position.index());
                columnTypes.put(prepare.table().tableId(), prepare.table().getColumnTypes());
                writers.add(prepare.transaction());
              }
              case LegacyCommand.PayloadChunk chunk -> writers.add(chunk.transaction());
              case LegacyCommand.Rollback rollback -> writers.add(rollback.transaction());
              default -> {}
            }
          }
        });
    long lastIndex = entries.isEmpty() ? 0 : entries.lastKey();
    entries
        .keySet()
        .removeIf(index -> (lastIndex - index) / SAMPLES_PER_STRIDE >= Long.lowestOneBit(index));
    return new LogFingerprint(entries, commitIndex.get(), columnTypes);
  }

  boolean contradictsReference(StoredCommitLog.EntryReference reference) {
    Entry entry = entries.get(reference.position().index());
    if (entry == null) {
      return false;
    }
    if (entry.term() != reference.position().term()) {
      return reference.position().index() <= commitIndex;
    }
    return entry.resolvedVersion() < reference.minVersion()
        || entry.resolvedVersion() > reference.maxVersion()
        || (reference.transaction() != null && !entry.writers().contains(reference.transaction()));
  }

  /** In data format 1, a table id keeps the types of its columns. */
  boolean contradictsTypes(Map<Long, List<SqlType>> catalogTypes) {
    return columnTypes.entrySet().stream()
        .anyMatch(
            table ->
                Streams.zip(
                        table.getValue().stream(),
                        catalogTypes.getOrDefault(table.getKey(), List.of()).stream(),
                        SqlType::equals)
                    .anyMatch(isEqual -> !isEqual));
  }

  boolean sharesWriteWith(LogFingerprint other) {
    return entries.entrySet().stream()
        .filter(sample -> !sample.getValue().writers().isEmpty())
        .anyMatch(other.entries.entrySet()::contains);
  }

  /** Returns whether one Raft group cannot have written both logs. */
  boolean conflictsWith(LogFingerprint other) {
    return hasConflictingEntry(other) || other.hasConflictingEntry(this);
  }

  /** A position identifies an entry, and the terms of committed entries never decrease. */
  private boolean hasConflictingEntry(LogFingerprint other) {
    NavigableMap<Long, Entry> otherCommitted =
        new TreeMap<>(other.entries).headMap(other.commitIndex, true);
    for (Map.Entry<Long, Entry> sample : entries.entrySet()) {
      Entry entry = sample.getValue();
      Entry counterpart = other.entries.getOrDefault(sample.getKey(), entry);
      Map.Entry<Long, Entry> next = otherCommitted.ceilingEntry(sample.getKey());
      if ((counterpart.term() == entry.term() && counterpart.checksum() != entry.checksum())
          || (sample.getKey() <= commitIndex
              && next != null
              && next.getValue().term() < entry.term())) {
        return true;
      }
    }
    return false;
  }
}
