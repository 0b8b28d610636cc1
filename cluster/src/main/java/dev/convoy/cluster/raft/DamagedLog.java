package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log that lacks a synced entry. Its directory is renamed and never changed: the replica rebuilds
 * its log from it, and peers read the entries that they lack themselves.
 *
 * <p>The <em>anchor</em> of an index is the first position at or after it that this log is known to
 * have had. By Raft's log matching, any log with the anchor has the same entry at that index.
 */
final class DamagedLog {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedLog.class);
  private static final String PREFIX = "damaged-log-";
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final StoredLog stored;
  private final long lastIndex;
  private final Map<Long, StoredLog.Location> recordsByIndex = new HashMap<>();
  private final NavigableMap<Long, Long> termsByIndex = new ConcurrentSkipListMap<>();

  /** Supplies the entries whose local records are corrupt. */
  interface EntrySource {
    EntrySource NONE = (_, _) -> null;

    /** Returns the entry at {@code index} of a log that has {@code anchor}, or null. */
    @Nullable LogEntry findEntry(long index, LogPosition anchor);
  }

  private DamagedLog(Path directory, boolean hasPeers) throws IOException {
    stored = new StoredLog(directory, hasPeers);
    lastIndex = stored.getLastIndex();
    recordPosition(stored.getMarkedPosition());
    for (StoredLog.Location record : stored.getRecords()) {
      recordsByIndex.put(record.position().index(), record);
      recordPosition(record.position());
    }
  }

  /** Renames {@code logDirectory}, so that {@link #openAll} finds it. */
  static void renameDirectory(Path logDirectory) throws IOException {
    DurableFiles.publishFile(logDirectory, logDirectory.resolveSibling(PREFIX + UUID.randomUUID()));
  }

  /** There are several if a log was damaged again before its repair had ended. */
  static List<DamagedLog> openAll(Path replicaDirectory, boolean hasPeers) throws IOException {
    List<DamagedLog> logs = new ArrayList<>();
    for (Path directory : DurableFiles.listDirectory(replicaDirectory)) {
      if (directory.getFileName().toString().startsWith(PREFIX)) {
        logs.add(new DamagedLog(directory, hasPeers));
      }
    }
    return logs;
  }

  private void recordPosition(LogPosition position) {
    termsByIndex.put(position.index(), position.term());
  }

  private @Nullable LogPosition findAnchor(long index) {
    Map.Entry<Long, Long> previous = termsByIndex.floorEntry(index);
    Map.Entry<Long, Long> next = termsByIndex.ceilingEntry(index);
    if (next == null) {
      return null;
    }
    boolean isInsideTerm = previous != null && previous.getValue().equals(next.getValue());
    return new LogPosition(next.getValue(), isInsideTerm ? index : next.getKey());
  }

  /** Implements {@link EntrySource}. Thread-safe. */
  @Nullable LogEntry findEntry(long index, LogPosition anchor) {
    StoredLog.Location record = recordsByIndex.get(index);
    if (record == null || !anchor.equals(findAnchor(anchor.index()))) {
      return null;
    }
    try {
      return stored.readEntry(record);
    } catch (IOException e) {
      LOG.warn("Cannot read entry {} in {}: {}", index, stored.getDirectory(), e.toString());
      return null;
    }
  }

  /** Returns whether this log's entries after the committed position {@code snapshot} follow it. */
  boolean continuesSnapshot(LogPosition snapshot) {
    LogPosition anchor = findAnchor(snapshot.index());
    // The leader of the anchor's term had every entry that was committed in an earlier one.
    return anchor != null
        && (anchor.index() == snapshot.index()
            ? anchor.equals(snapshot)
            : anchor.term() >= snapshot.term());
  }

  /** Returns whether a peer's {@code snapshot} has every entry up to it that this log committed. */
  boolean acceptsSnapshot(LogPosition snapshot) {
    LogPosition anchor = findAnchor(snapshot.index());
    return snapshot.getEra()
        == Eras.getEra(anchor == null ? termsByIndex.lastEntry().getValue() : anchor.term());
  }

  /**
   * Appends this log's next entries to {@code log}, which follows {@code snapshot}, as far as they
   * are intact here or in {@code peers}. Returns whether this log is no longer needed.
   */
  boolean restoreEntries(RaftLog log, LogPosition snapshot, EntrySource peers) throws IOException {
    if (continuesSnapshot(snapshot)) {
      recordPosition(snapshot);
    } else {
      // Unless this log's end is unknown, the snapshot has replaced it.
      return snapshot.index() >= lastIndex || findAnchor(snapshot.index()) != null;
    }
    LogPosition end = log.getLastPosition().max(snapshot);
    if (!hasPosition(end, peers)) {
      return false;
    }
    List<LogEntry> batch = new ArrayList<>();
    long batchBytes = 0;
    for (long index = end.index() + 1; index <= lastIndex; index++) {
      LogEntry entry = recoverEntry(index, peers);
      if (entry == null) {
        break;
      }
      batch.add(entry);
      batchBytes += entry.estimatedSize();
      if (batchBytes >= MAX_BATCH_BYTES) {
        log.writeBatch(batch);
        batch.clear();
        batchBytes = 0;
      }
    }
    log.writeBatch(batch);
    return log.getLastLogIndex() >= lastIndex;
  }

  private boolean hasPosition(LogPosition position, EntrySource peers) {
    LogPosition anchor = findAnchor(position.index());
    if (anchor != null && anchor.index() > position.index()) {
      var _ = recoverEntry(position.index(), peers);
    }
    return position.equals(findAnchor(position.index()));
  }

  private @Nullable LogEntry recoverEntry(long index, EntrySource peers) {
    LogPosition anchor = findAnchor(index);
    if (anchor == null) {
      return null;
    }
    LogEntry local = findEntry(index, anchor);
    LogEntry entry = local == null ? peers.findEntry(index, anchor) : local;
    if (entry != null) {
      recordPosition(StoredLog.getPosition(entry));
    }
    return entry;
  }

  /** Returns whether an intact entry of this log comes after {@code position}. */
  boolean hasEntryAfter(LogPosition position) {
    return !stored.getRecords().isEmpty()
        && position.isBefore(stored.getRecords().getLast().position());
  }

  /** Keeps the files for an operator, under a name that no later repair reads. */
  void archiveFiles() throws IOException {
    Path directory = stored.getDirectory();
    Path target = directory.resolveSibling("archived-" + directory.getFileName());
    DurableFiles.publishFile(directory, target);
    LOG.warn("The group continues without the last entries of {}, which may be deleted", target);
  }

  void deleteFiles() throws IOException {
    Path target = stored.getDirectory().resolveSibling("deleted-log");
    DurableFiles.deleteDirectory(target);
    DurableFiles.publishFile(stored.getDirectory(), target);
    DurableFiles.deleteDirectory(target);
  }
}
