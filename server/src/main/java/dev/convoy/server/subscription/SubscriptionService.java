package dev.convoy.server.subscription;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's subscribers. On the metadata leader it also assigns each subscription to a node.
 * No guarantee depends on the assignment: see {@link PositionWriter}.
 */
public final class SubscriptionService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * After this many consecutive failures another node tries, which may be able to reach the source.
   */
  private static final int MAX_FAILURE_COUNT = 16;

  private final NodeServices node;
  private final SubscriberSession.Factory sessions;
  private final Map<String, Subscriber> subscribers = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  public SubscriptionService(
      NodeServices node, Transport transport, SubscriberSession.Factory sessions) {
    this.node = node;
    this.sessions = sessions;
    transport.registerHandler(
        SubscriptionMonitor.PROGRESS,
        (_, request) -> CompletableFuture.completedFuture(handleRequest(request)));
    transport.registerHandler(
        SubscriptionMonitor.SOURCE_CHECK,
        (_, request) ->
            CompletableFuture.supplyAsync(() -> checkSource(request), Thread::startVirtualThread));
    Thread.ofVirtual().name("subscription-service").start(this::runPolls);
  }

  private boolean checkSource(SubscriptionMonitor.ProgressRequest request) {
    Subscriber subscriber = subscribers.get(request.name());
    return subscriber != null
        && subscriber.getRevision() == request.revision()
        && subscriber.getProgress().probeCheckedConnection();
  }

  private synchronized SubscriptionMonitor.Progress handleRequest(
      SubscriptionMonitor.ProgressRequest request) {
    Subscriber subscriber = subscribers.get(request.name());
    if (subscriber != null
        && subscriber.isRunning()
        && subscriber.getRevision() == request.revision()) {
      return subscriber.getProgress().createReport(request.position());
    }
    if (request.startsSubscriber() && !isClosed) {
      if (subscriber != null) {
        subscriber.stop();
      }
      subscribers.put(request.name(), new Subscriber(node, sessions, request));
    }
    return SubscriptionMonitor.Progress.NONE;
  }

  private void runPolls() {
    while (!isClosed) {
      try {
        subscribers.values().removeIf(subscriber -> !subscriber.isRunning());
        List<Subscriber> running = List.copyOf(subscribers.values());
        boolean isLeader = node.cluster().isMetadataLeader();
        if (isLeader || !running.isEmpty()) {
          CatalogContents contents = AccessCatalog.readLatest(node.cluster()).contents();
          running.stream()
              .filter(subscriber -> subscriber.findSubscription(contents).isEmpty())
              .forEach(Subscriber::stop);
          if (isLeader) {
            contents.getMap(CatalogMap.SUBSCRIPTIONS).values().stream()
                .filter(Subscription::isRunnable)
                .forEach(
                    subscription ->
                        assignSubscription(subscription, subscription.getPosition(contents)));
          }
        }
      } catch (RuntimeException failure) {
        LOGGER.debug("Could not assign the subscriptions", failure);
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Data nodes can look up some keys in their own replicas. */
  private void assignSubscription(Subscription subscription, SubscriptionPosition position) {
    List<Integer> nodeIds =
        node.cluster().getStatus().nodes().stream()
            .filter(
                status -> status.state() == NodeState.UP && status.node().hasRole(NodeRole.DATA))
            .map(status -> status.node().nodeId())
            .toList();
    if (nodeIds.isEmpty()) {
      return;
    }
    int index =
        nodeIds.contains(position.nodeId())
            ? nodeIds.indexOf(position.nodeId())
            : Math.floorMod(subscription.name().hashCode(), nodeIds.size());
    var _ =
        node.subscriptions()
            .requestProgress(nodeIds.get(index), subscription, position, true)
            .thenAccept(
                progress -> {
                  if (progress.failureCount() >= MAX_FAILURE_COUNT) {
                    var _ =
                        node.subscriptions()
                            .requestProgress(
                                nodeIds.get((index + 1) % nodeIds.size()),
                                subscription,
                                position,
                                true);
                  }
                });
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    subscribers.values().forEach(Subscriber::stop);
  }
}
