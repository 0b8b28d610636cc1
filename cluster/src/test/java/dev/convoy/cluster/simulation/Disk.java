package dev.convoy.cluster.simulation;

import dev.convoy.cluster.membership.Evidence;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CleanShutdown;
import dev.convoy.cluster.raft.DiskOrigin;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.SyncRecord;
import dev.convoy.cluster.raft.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A data directory. Every change is durable at once. */
final class Disk {
  final Map<Integer, Log> logs = new TreeMap<>();
  final Map<Integer, ReplicaStatus.Successors> successors = new TreeMap<>();
  Evidence evidence = Evidence.NONE;
  Topology topology;

  /**
   * A log entry.
   *
   * @param voters the configuration in force from this entry on
   * @param payload a metadata command, the id of a prepared transaction, or null
   */
  record Entry(LogPosition position, Voters voters, @Nullable Object payload) {}

  /** The files of one replica. The entry at index 0 is a sentinel. */
  static final class Log {
    final List<Entry> entries =
        new ArrayList<>(List.of(new Entry(LogPosition.START, Voters.NONE, null)));
    long term;
    int votedNodeId;
    long diskToken;
    @Nullable CleanShutdown shutdown;
    DiskOrigin origin = DiskOrigin.UNKNOWN;

    LogPosition getLastPosition() {
      return entries.getLast().position();
    }

    SyncRecord toSyncRecord() {
      return new SyncRecord(diskToken, term, votedNodeId, getLastPosition());
    }

    boolean hasPosition(LogPosition position) {
      return position.index() < entries.size()
          && entries.get((int) position.index()).position().equals(position);
    }

    /**
     * Returns the last index at which both logs have the same term, which is all that Raft
     * compares.
     */
    int findMatchIndex(Log other) {
      int index = entries.size() - 1;
      while (!other.hasPosition(entries.get(index).position())) {
        index--;
      }
      return index;
    }

    void copyEntriesAfter(int matchIndex, Log source) {
      entries.subList(matchIndex + 1, entries.size()).clear();
      entries.addAll(source.entries.subList(matchIndex + 1, source.entries.size()));
    }

    void forbidVotesThrough(long termFloor, int localNodeId) {
      if (termFloor > term || (termFloor == term && votedNodeId == 0)) {
        term = termFloor;
        votedNodeId = localNodeId;
      }
    }

    Log copy() {
      Log copy = new Log();
      copy.copyEntriesAfter(0, this);
      copy.term = term;
      copy.votedNodeId = votedNodeId;
      copy.shutdown = shutdown;
      copy.origin = origin;
      copy.diskToken = diskToken;
      return copy;
    }
  }

  Disk(Topology topology) {
    this.topology = topology;
  }

  /** Returns a copy of the files, which the product can tell from the original. */
  Disk copyFiles() {
    Disk copy = copy();
    copy.logs.values().stream()
        .filter(log -> log.origin == DiskOrigin.ORIGINAL)
        .forEach(log -> log.origin = DiskOrigin.COPY);
    return copy;
  }

  /** Returns an image of the volume, which the product takes for the original. */
  Disk copy() {
    Disk copy = new Disk(topology);
    logs.forEach((groupId, log) -> copy.logs.put(groupId, log.copy()));
    copy.successors.putAll(successors);
    copy.evidence = evidence;
    return copy;
  }
}
