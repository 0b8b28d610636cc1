package dev.convoy.cluster.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Comparator;

/**
 * Finds deadlock victims without a wait-for graph. The youngest transaction of a cycle waits for an
 * older one while an older one waits for it, so every transaction in that position fails. A waiter
 * tells the gateway of a younger holder about itself at each retry.
 */
final class DeadlockBreaker {
  private static final Endpoint<TransactionId, Void> OLDER_WAITS =
      Endpoint.createOneWay("gateway.olderWaits", TrafficClass.CONTROL, TransactionId.class);
  private static final Comparator<TransactionId> OLDEST_FIRST =
      Comparator.comparingLong(TransactionId::sequence).thenComparingLong(TransactionId::epoch);

  /** Several retry intervals, after which the older transaction no longer counts as waiting. */
  private static final Duration NOTICE_LIFETIME = Duration.ofMillis(500);

  private final Transport transport;
  private final Cache<TransactionId, Boolean> awaitedByOlder =
      CacheBuilder.newBuilder().expireAfterWrite(NOTICE_LIFETIME).build();

  DeadlockBreaker(Transport transport) {
    this.transport = transport;
    transport.registerReceiver(OLDER_WAITS, (_, holder) -> awaitedByOlder.put(holder, true));
  }

  /** Returns whether {@code waiter}, a transaction of this node, must give up. */
  boolean reportWait(TransactionId waiter, TransactionId holder) {
    if (OLDEST_FIRST.compare(waiter, holder) < 0) {
      transport.send(Epochs.getNodeId(holder.epoch()), OLDER_WAITS, holder);
      return false;
    }
    return awaitedByOlder.asMap().remove(waiter) != null;
  }
}
