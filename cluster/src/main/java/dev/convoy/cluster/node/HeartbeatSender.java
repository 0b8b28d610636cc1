package dev.convoy.cluster.node;

import com.google.common.util.concurrent.RateLimiter;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.NodeHealth;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node registered with the metadata group, with one heartbeat in flight at a time. */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);

  private final Gateway gateway;
  private final TopologyCache topology;

  private CompletableFuture<Void> heartbeat = CompletableFuture.allOf();
  private long heartbeatNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
  private volatile long replyNanos = heartbeatNanos;
  private final RateLimiter warnings = RateLimiter.create(0.1);
  private boolean isFailing;
  private volatile boolean isRefused;

  HeartbeatSender(Gateway gateway, TopologyCache topology) {
    this.gateway = gateway;
    this.topology = topology;
  }

  /** Returns whether the last two heartbeats have had no reply. */
  boolean isOverdue() {
    return System.nanoTime() - replyNanos
        > 2 * Heartbeat.getInterval(topology.getTopology()).toNanos();
  }

  /** Returns whether the last heartbeat failed for another cause than a missing leader. */
  boolean isRefused() {
    return isRefused;
  }

  /** Call from one thread, more often than heartbeats are due. Does not block. */
  void sendHeartbeatIfDue(Supplier<NodeHealth> health) {
    long now = System.nanoTime();

    if (heartbeat.isDone()
        && now - heartbeatNanos >= Heartbeat.getInterval(topology.getTopology()).toNanos()) {
      if (heartbeat.isCompletedExceptionally() && (warnings.tryAcquire() || !isFailing)) {
        LOG.warn(
            "Waiting for the metadata group: {}{}",
            heartbeat.exceptionNow().getMessage(),
            topology.getTopology().version() == 0
                ? ". To join a cluster whose founders have all left, name running nodes in --peers"
                : "");
      } else if (isFailing && !heartbeat.isCompletedExceptionally()) {
        LOG.info("Reached the metadata group");
      }
      isFailing = heartbeat.isCompletedExceptionally();
      heartbeatNanos = now;
      heartbeat =
          gateway.sendHeartbeat(health.get()).whenComplete((_, failure) -> recordResult(failure));
    }
  }

  private void recordResult(@Nullable Throwable failure) {
    isRefused =
        failure != null && SqlException.from(failure).getState() != SqlState.CANNOT_CONNECT_NOW;
    if (failure == null) {
      replyNanos = System.nanoTime();
    }
  }
}
