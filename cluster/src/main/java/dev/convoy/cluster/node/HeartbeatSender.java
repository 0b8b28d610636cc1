package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.NodeHealth;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node registered with the metadata group, with one heartbeat in flight at a time. */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Gateway gateway;
  private final TopologyCache topology;
  private final PeerDirectory peers;
  private CompletableFuture<Void> heartbeat = CompletableFuture.allOf();
  private long heartbeatNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
  private long discoveryNanos = heartbeatNanos;
  private boolean isFailing;

  HeartbeatSender(Gateway gateway, TopologyCache topology, PeerDirectory peers) {
    this.gateway = gateway;
    this.topology = topology;
    this.peers = peers;
  }

  /** Call from one thread, more often than heartbeats are due. Does not block. */
  void tick(Supplier<NodeHealth> health) {
    long now = System.nanoTime();
    if (!gateway.isInContact() && now - discoveryNanos >= DISCOVERY_INTERVAL_NANOS) {
      discoveryNanos = now;
      peers.refreshTopology();
    }
    if (heartbeat.isDone()
        && now - heartbeatNanos >= Heartbeat.getInterval(topology.getTopology()).toNanos()) {
      if (heartbeat.isCompletedExceptionally() && !isFailing) {
        LOG.warn("Waiting for the metadata group: {}", heartbeat.exceptionNow().getMessage());
      } else if (isFailing && !heartbeat.isCompletedExceptionally()) {
        LOG.info("Reached the metadata group");
      }
      isFailing = heartbeat.isCompletedExceptionally();
      heartbeatNanos = now;
      heartbeat = gateway.sendHeartbeat(health.get());
    }
  }
}
