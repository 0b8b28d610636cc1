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
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds deadlocks by edge chasing. At each retry, a waiter sends the holder's gateway a probe for
 * itself and for those that wait for it. A probe passes only to transactions older than its
 * initiator, so it returns only to the youngest member of a cycle, which gives up.
 *
 * <p>A wait for a reservation can end without a failure. So its probes pass to all transactions,
 * and no others pass through it.
 */
final class DeadlockBreaker {
  private static final Endpoint<Probes, Void> PROBES =
      Endpoint.createOneWay("gateway.deadlockProbes", TrafficClass.CONTROL, Probes.class);
  private static final Comparator<TransactionId> OLDEST_FIRST =
      Comparator.comparingLong(TransactionId::sequence).thenComparingLong(TransactionId::epoch);

  /** Several retry intervals, after which an initiator no longer counts as waiting. */
  private static final Duration PROBE_LIFETIME = Duration.ofMillis(300);

  private final Transport transport;
  private final Supplier<List<Integer>> nodeIds;

  /** By transaction of this node: the initiators that wait for it, and when each last said so. */
  private final Cache<TransactionId, Map<Initiator, Long>> receivedProbes =
      CacheBuilder.newBuilder().expireAfterAccess(PROBE_LIFETIME).build();

  private record Initiator(TransactionId transaction, boolean awaitsReservation) {}

  private record Probes(TransactionId holder, List<Initiator> initiators) {
    int getTargetId() {
      return Epochs.getNodeId(holder.epoch());
    }
  }

  /** {@code nodeIds} supplies the nodes that may forward a probe around a failed link. */
  DeadlockBreaker(Transport transport, Supplier<List<Integer>> nodeIds) {
    this.transport = transport;
    this.nodeIds = nodeIds;
    transport.registerReceiver(PROBES, (_, probes) -> receiveProbes(probes));
  }

  private void receiveProbes(Probes probes) {
    if (probes.getTargetId() == transport.getLocalNodeId()) {
      Map<Initiator, Long> received = getReceivedProbes(probes.holder());
      probes.initiators().forEach(initiator -> received.put(initiator, System.nanoTime()));
    } else if (transport.isReachable(probes.getTargetId())) {
      transport.send(probes.getTargetId(), PROBES, probes);
    }
  }

  /** Returns whether {@code waiter}, a transaction of this node that awaits a lock, must fail. */
  boolean reportWait(TransactionId waiter, TransactionId holder) {
    return exchangeProbes(
        new Initiator(waiter, false),
        holder,
        initiator ->
            initiator.awaitsReservation()
                || OLDEST_FIRST.compare(holder, initiator.transaction()) <= 0);
  }

  /** Returns whether {@code waiter} must ignore the reservation of {@code holder}. */
  boolean reportReservationWait(TransactionId waiter, TransactionId holder) {
    return exchangeProbes(new Initiator(waiter, true), holder, Initiator::awaitsReservation);
  }

  /** Returns whether the probe of {@code waiter} has returned. Otherwise sends probes on. */
  private boolean exchangeProbes(
      Initiator waiter, TransactionId holder, Predicate<Initiator> isPassed) {
    Map<Initiator, Long> received = getReceivedProbes(waiter.transaction());
    received.values().removeIf(nanos -> System.nanoTime() - nanos > PROBE_LIFETIME.toNanos());
    if (received.remove(waiter) != null) {
      return true;
    }
    List<Initiator> initiators =
        Stream.concat(Stream.of(waiter), received.keySet().stream()).filter(isPassed).toList();
    if (!initiators.isEmpty()) {
      sendProbes(new Probes(holder, initiators));
    }
    return false;
  }

  private void sendProbes(Probes probes) {
    // A message without a reply would not reveal a failed link.
    transport.probeOverdue(probes.getTargetId());
    List<Integer> receiverIds =
        transport.isReachable(probes.getTargetId())
            ? List.of(probes.getTargetId())
            : nodeIds.get().stream()
                .filter(id -> id != transport.getLocalNodeId() && transport.isReachable(id))
                .toList();
    if (!receiverIds.isEmpty()) {
      transport.send(
          receiverIds.get(ThreadLocalRandom.current().nextInt(receiverIds.size())), PROBES, probes);
    }
  }

  private Map<Initiator, Long> getReceivedProbes(TransactionId transaction) {
    return receivedProbes.asMap().computeIfAbsent(transaction, _ -> new ConcurrentHashMap<>());
  }
}
