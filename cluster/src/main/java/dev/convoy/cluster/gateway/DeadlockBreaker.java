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
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds deadlocks by edge chasing. At each retry, a waiter sends the holder's gateway a probe for
 * itself and for those that wait for it. A probe passes only to transactions older than its
 * initiator, so it returns only to the youngest member of a cycle, which gives up.
 */
final class DeadlockBreaker {
  private static final Endpoint<Probes, Void> PROBES =
      Endpoint.createOneWay("gateway.deadlockProbes", TrafficClass.CONTROL, Probes.class);
  private static final Comparator<TransactionId> OLDEST_FIRST =
      Comparator.comparingLong(TransactionId::sequence).thenComparingLong(TransactionId::epoch);

  /** Several retry intervals, after which an initiator no longer counts as waiting. */
  private static final Duration PROBE_LIFETIME = Duration.ofMillis(300);

  private final Transport transport;

  /** By transaction of this node: the initiators that wait for it, and when each last said so. */
  private final Cache<TransactionId, Map<TransactionId, Long>> receivedProbes =
      CacheBuilder.newBuilder().expireAfterAccess(PROBE_LIFETIME).build();

  private record Probes(TransactionId holder, List<TransactionId> initiators) {}

  DeadlockBreaker(Transport transport) {
    this.transport = transport;
    transport.registerReceiver(
        PROBES,
        (_, probes) -> {
          Map<TransactionId, Long> received = getReceivedProbes(probes.holder());
          probes.initiators().forEach(initiator -> received.put(initiator, System.nanoTime()));
        });
  }

  /** Returns whether {@code waiter}, a transaction of this node, must give up. */
  boolean reportWait(TransactionId waiter, TransactionId holder) {
    Map<TransactionId, Long> received = getReceivedProbes(waiter);
    received.values().removeIf(nanos -> System.nanoTime() - nanos > PROBE_LIFETIME.toNanos());
    if (received.remove(waiter) != null) {
      return true;
    }
    List<TransactionId> initiators =
        Stream.concat(Stream.of(waiter), received.keySet().stream())
            .filter(initiator -> OLDEST_FIRST.compare(holder, initiator) <= 0)
            .toList();
    if (!initiators.isEmpty()) {
      transport.send(Epochs.getNodeId(holder.epoch()), PROBES, new Probes(holder, initiators));
    }
    return false;
  }

  private Map<TransactionId, Long> getReceivedProbes(TransactionId transaction) {
    return receivedProbes.asMap().computeIfAbsent(transaction, _ -> new ConcurrentHashMap<>());
  }
}
