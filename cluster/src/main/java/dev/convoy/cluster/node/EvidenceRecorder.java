package dev.convoy.cluster.node;

import com.google.common.util.concurrent.RateLimiter;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;

/**
 * Tells the other metadata members what this one has synced, and saves this node's evidence. Each
 * happens at once after a quiet period, and once a second under load.
 */
final class EvidenceRecorder {
  private final PeerStateExchange exchange;
  private final HistoryTracker history;
  private final NodeDirectory directory;
  private final PeerDirectory peers;
  private final LocalReplicas replicas;
  private final RateLimiter announcements = RateLimiter.create(1);
  private final RateLimiter saves = RateLimiter.create(1);
  private LogPosition announcedPosition = LogPosition.START;

  EvidenceRecorder(
      PeerStateExchange exchange,
      NodeDirectory directory,
      PeerDirectory peers,
      LocalReplicas replicas) {
    this.exchange = exchange;
    history = exchange.getHistory();
    this.directory = directory;
    this.peers = peers;
    this.replicas = replicas;
  }

  /** Call from one thread, several times a second. Blocks. */
  void recordEvidence() {
    LogPosition position = replicas.findStoredMetadataPosition().orElse(LogPosition.START);
    if (announcedPosition.isBefore(position) && announcements.tryAcquire()) {
      announcedPosition = position;
      history.recordStoredPosition(peers.getLocalNodeId(), position);
      var _ = peers.exchangeStates(peers.listMemberIds(Topology.METADATA_GROUP_ID));
    }
    if (!directory.hasSavedEvidence(exchange) && saves.tryAcquire()) {
      directory.saveEvidence(exchange);
    }
  }
}
