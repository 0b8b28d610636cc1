package dev.convoy.cluster.migration;

import dev.convoy.cluster.migration.shard.LegacyShardLog;
import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.types.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * A sample of the log of one shard replica.
 *
 * @param entries keyed by log index
 * @param commitIndex the index of the last prepare whose commit the log records, or 0
 */
@Tag("LogFingerprint")
record LogFingerprint(Map<Long, Entry> entries, long commitIndex) {
  /** The stride doubles with the distance from the end, so logs of any lengths share indexes. */
  private static final int SAMPLES_PER_STRIDE = 256;

  /** {@code checksum} is 0 for an entry without a command. */
  @Tag("Entry")
  record Entry(long term, int checksum) {}

  static LogFingerprint readFrom(Path replicaDirectory) throws IOException {
    NavigableMap<Long, Entry> entries = new TreeMap<>();
    Map<TransactionId, Long> prepareIndexes = new HashMap<>();
    LongAccumulator commitIndex = new LongAccumulator(Math::max, 0);
    StoredReplica replica = new StoredReplica(replicaDirectory);
    replica.readRetainedEntries(
        (bytes, position) -> {
          entries.put(
              position.index(),
              new Entry(position.term(), DurableFiles.computeChecksum(bytes, 0, bytes.length)));
          LegacyShardLog.ShardEntry entry =
              bytes.length == 0 ? null : LegacyShardLog.tryDecodeEntry(bytes).orElse(null);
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
            if (command instanceof LegacyCommand.Prepare prepare) {
              prepareIndexes.putIfAbsent(prepare.transaction(), position.index());
            }
          }
        });
    long lastIndex = entries.isEmpty() ? 0 : entries.lastKey();
    entries
        .keySet()
        .removeIf(index -> (lastIndex - index) / SAMPLES_PER_STRIDE >= Long.lowestOneBit(index));
    return new LogFingerprint(entries, commitIndex.get());
  }

  boolean endsBefore(long index) {
    return !entries.isEmpty() && Collections.max(entries.keySet()) < index;
  }

  boolean sharesCommandWith(LogFingerprint other) {
    return entries.entrySet().stream()
        .filter(sample -> sample.getValue().checksum() != 0)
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
