package dev.convoy.cluster.node;

import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Spreads evidence while heartbeats do not. A node without a leader contacts the metadata members
 * that it knows, over the connections that its heartbeats need anyway. The leader contacts silent
 * nodes, whose empty disks may know only founders that have left.
 */
final class Discovery {
  /** The period of {@link #contactPeers}. */
  static final Duration INTERVAL = Duration.ofMillis(250);

  /** A request to any other node may cost a TLS handshake, so it is sent in few rounds. */
  private static final int ROUNDS_PER_RANDOM_PEER = 4;

  private final Transport transport;
  private final HistoryTracker history;
  private final PeerDirectory peers;
  private final HeartbeatSender heartbeats;
  private final MetadataService metadataService;
  private final Set<Integer> pendingIds = ConcurrentHashMap.newKeySet();
  private long roundNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
  private long roundCount;

  Discovery(
      Transport transport,
      HistoryTracker history,
      PeerDirectory peers,
      HeartbeatSender heartbeats,
      MetadataService metadataService) {
    this.transport = transport;
    this.history = history;
    this.peers = peers;
    this.heartbeats = heartbeats;
    this.metadataService = metadataService;
  }

  /** Call from one thread. Does not block. */
  void contactPeers() {
    Topology current = history.getTopology();
    if (System.nanoTime() - roundNanos < Heartbeat.getInterval(current).toNanos()) {
      return;
    }
    roundNanos = System.nanoTime();
    List<Integer> memberIds = current.metadataGroup().listHostIds();
    if (memberIds.contains(transport.getLocalNodeId())) {
      // Followers exchange no messages, and a clean shutdown must know which of them are alive.
      memberIds.forEach(transport::probe);
    }
    contactRandomNode(metadataService.listSilentNodeIds());
    if (heartbeats.isOverdue() || history.hasUnloggedAbandonment()) {
      memberIds.forEach(this::contactNode);
      if (++roundCount % ROUNDS_PER_RANDOM_PEER == 0) {
        contactRandomNode(peers.listNodeIds());
      }
    }
  }

  private void contactRandomNode(List<Integer> nodeIds) {
    List<Integer> reachableIds = nodeIds.stream().filter(transport::isReachable).toList();
    if (!reachableIds.isEmpty()) {
      contactNode(reachableIds.get(ThreadLocalRandom.current().nextInt(reachableIds.size())));
    }
  }

  private void contactNode(int nodeId) {
    if (pendingIds.add(nodeId)) {
      var _ =
          peers.exchangeStates(List.of(nodeId)).whenComplete((_, _) -> pendingIds.remove(nodeId));
    }
  }
}
