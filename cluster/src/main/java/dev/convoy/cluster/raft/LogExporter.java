package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.Utils;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/** Serves a replica's log and snapshot to peers that are in their recovery gate. */
final class LogExporter {
  private static final int MAX_REPLY_BYTES = 2 << 20;

  /** A peer whose copy has failed may finish it from another source, and sends no release. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  /** The snapshot that each peer is copying. An open reader keeps its files. */
  private final Map<Integer, SnapshotReader> readers = new ConcurrentHashMap<>();

  /** When each peer last requested entries or a snapshot file of any group on this node. */
  private final Map<Integer, Long> contactNanos = new ConcurrentHashMap<>();

  RaftProtocol.FetchReply fetchAfter(
      int peerId, LogPosition previous, LogView log, SnapshotDirectory snapshots) {
    releaseSnapshots(nodeId -> nodeId == peerId);
    long lastIndex = log.getLastPosition().index();
    if (previous.index() > lastIndex) {
      return new RaftProtocol.Mismatch(lastIndex);
    }
    long previousTerm = log.getTerm(previous.index());
    if (previous.index() + 1 < log.getFirstIndex() || (previousTerm == 0 && previous.index() > 0)) {
      return offerSnapshot(peerId, snapshots);
    }
    if (previousTerm != previous.term()) {
      return new RaftProtocol.Mismatch(previous.index() - 1);
    }
    List<byte[]> encodedEntries = new ArrayList<>();
    List<LogPosition> positions = new ArrayList<>(List.of(previous));
    long byteCount = 0;
    for (long index = previous.index() + 1;
        index <= lastIndex && byteCount < MAX_REPLY_BYTES;
        index++) {
      LogEntry entry = log.findEntry(index);
      if (entry == null) {
        break;
      }
      encodedEntries.add(V2Encoder.INSTANCE.encode(entry));
      positions.add(new LogPosition(entry.getId().getTerm(), index));
      byteCount += encodedEntries.getLast().length;
    }
    // A new leader may have replaced a suffix meanwhile, which would mix entries of two logs.
    if (positions.stream().anyMatch(position -> log.getTerm(position.index()) != position.term())) {
      return new RaftProtocol.Mismatch(previous.index());
    }
    return new RaftProtocol.Entries(encodedEntries);
  }

  void recordCatchUpRequest(int peerId) {
    contactNanos.put(peerId, System.nanoTime());
  }

  /** Releases the snapshots of the peers that have stopped copying them. Call often. */
  void releaseSilentPeers() {
    long now = System.nanoTime();
    releaseSnapshots(
        peerId -> now - contactNanos.getOrDefault(peerId, now) > SILENCE_TIMEOUT.toNanos());
  }

  /** Releases the snapshots of the peers that {@code isFinished} accepts. */
  void releaseSnapshots(IntPredicate isFinished) {
    for (int peerId : List.copyOf(readers.keySet())) {
      if (isFinished.test(peerId)) {
        Utils.closeQuietly(readers.remove(peerId));
      }
    }
  }

  private RaftProtocol.SnapshotOffer offerSnapshot(int peerId, SnapshotDirectory snapshots) {
    SnapshotReader reader = snapshots.open();
    if (reader == null) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the source replica has no snapshot");
    }
    contactNanos.put(peerId, System.nanoTime());
    Utils.closeQuietly(readers.put(peerId, reader));
    return new RaftProtocol.SnapshotOffer(reader.generateURIForCopy());
  }
}
