package dev.convoy.distributed.admission;

import dev.convoy.distributed.schedule.PeerReplies;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a coordinator's queries start. In a small cluster each coordinator has its own
 * {@link AdmissionQueue}. In a large one a coordinator sees too few queries to notice an overload,
 * so the queries that read all shards share the queue of one node, the <em>gate</em>. While the
 * gate does not answer, a coordinator uses its own queue.
 */
public final class AdmissionControl {
  private static final Endpoint<Ticket, Decision> REQUEST =
      new Endpoint<>("query.admit", TrafficClass.CONTROL, Ticket.class, Decision.class);
  private static final Endpoint<Ticket, Decision> AWAIT =
      new Endpoint<>("query.await", TrafficClass.CONTROL, Ticket.class, Decision.class);
  private static final Endpoint<Ticket, Void> RELEASE =
      Endpoint.createOneWay("query.leave", TrafficClass.CONTROL, Ticket.class);

  private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 4;
  private static final int MIN_OWN_SLOT_COUNT = 16;
  private static final int MIN_SHARED_SLOT_COUNT = 48;

  private final Transport transport;
  private final Duration gateTimeout;
  private final AdmissionQueue ownQueue;
  private final AdmissionQueue sharedQueue;
  private final LongAdder refusedCount = new LongAdder();

  private final AtomicInteger lastQueryNumber =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());

  /** The high half of {@code queryId} is the id of the coordinator. */
  private record Ticket(long queryId) {}

  /** {@code refusal} is the message of the error, or null. */
  private record Decision(boolean isQueued, @Nullable String refusal) {}

  /** The permission to run a query. */
  public interface Slot extends AutoCloseable {
    @Override
    void close();
  }

  public AdmissionControl(Transport transport, int coreCount, Duration gateTimeout) {
    this.transport = transport;
    this.gateTimeout = gateTimeout;
    ownQueue =
        new AdmissionQueue(
            Math.max(MIN_OWN_SLOT_COUNT, coreCount), Duration.ofSeconds(1), System::nanoTime);
    sharedQueue =
        new AdmissionQueue(
            Math.max(MIN_SHARED_SLOT_COUNT, 4 * coreCount),
            Duration.ofSeconds(4),
            System::nanoTime);
    transport.registerHandler(
        REQUEST, (_, ticket) -> CompletableFuture.completedFuture(decideRequest(ticket)));
    transport.registerHandler(
        AWAIT,
        (_, ticket) ->
            sharedQueue.getAdmission(ticket.queryId()).thenApply(_ -> new Decision(false, null)));
    transport.registerReceiver(RELEASE, (_, ticket) -> sharedQueue.releaseSlot(ticket.queryId()));
    // Each queued query of a lost coordinator would otherwise hold a slot until that expires.
    transport.addDisconnectListener(
        nodeId -> sharedQueue.releaseSlots(queryId -> (queryId >> Integer.SIZE) == nodeId));
  }

  /**
   * Waits until {@code request} may start. Raises 53000 during an overload, or the reason for which
   * {@code waiter} was cancelled. A short query never waits.
   */
  public Slot acquireSlot(QueryRequest request, TaskContext waiter, TrafficCounters counters) {
    if (request.isShort()) {
      return () -> {};
    }
    long queryId =
        ((long) transport.getLocalNodeId() << Integer.SIZE)
            | Integer.toUnsignedLong(lastQueryNumber.incrementAndGet());

    OptionalInt gateId = findGateId(request);
    Slot slot =
        () -> {
          ownQueue.releaseSlot(queryId);
          gateId.ifPresent(nodeId -> transport.send(nodeId, RELEASE, new Ticket(queryId)));
        };
    try {
      if (gateId.isEmpty()
          || !awaitGate(gateId.getAsInt(), new Ticket(queryId), waiter, counters)) {
        waiter.await(ownQueue.requestSlot(queryId));
      }
      return slot;
    } catch (SqlException e) {
      refusedCount.add(e.getState() == SqlState.INSUFFICIENT_RESOURCES ? 1 : 0);
      slot.close();
      throw e;
    }
  }

  /** See {@link AdmissionQueue#expireSlots}. */
  public void expireSlots() {
    ownQueue.expireSlots();
    sharedQueue.expireSlots();
  }

  public int getWaitingCount() {
    return ownQueue.getWaitingCount() + sharedQueue.getWaitingCount();
  }

  public long getRefusedCount() {
    return refusedCount.sum();
  }

  private OptionalInt findGateId(QueryRequest request) {
    if (request.plan().shardIds() != null
        || IntStream.range(0, request.shardCount())
                .mapToObj(request.replicaNodeIds())
                .flatMap(List::stream)
                .distinct()
                .limit(MAX_SMALL_CLUSTER_NODE_COUNT + 1)
                .count()
            <= MAX_SMALL_CLUSTER_NODE_COUNT) {
      return OptionalInt.empty();
    }
    return request.replicaNodeIds().apply(request.shardCount() - 1).stream()
        .mapToInt(Integer::intValue)
        .filter(transport::isReachable)
        .findFirst();
  }

  /** Returns false if the gate did not answer. */
  private boolean awaitGate(
      int gateId, Ticket ticket, TaskContext waiter, TrafficCounters counters) {
    Decision decision =
        waiter
            .await(
                transport
                    .call(gateId, REQUEST, ticket, gateTimeout, counters)
                    .handle((reply, _) -> Optional.ofNullable(reply)))
            .orElse(null);
    if (decision == null) {
      transport.probe(gateId);
      return false;
    }
    String refusal = decision.refusal();
    if (refusal != null) {
      throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, refusal);
    }
    return !decision.isQueued()
        || PeerReplies.awaitAll(
            Map.of(gateId, transport.call(gateId, AWAIT, ticket, null, counters)),
            transport,
            waiter);
  }

  private Decision decideRequest(Ticket ticket) {
    try {
      return new Decision(!sharedQueue.requestSlot(ticket.queryId()).isDone(), null);
    } catch (SqlException e) {
      return new Decision(false, e.getMessage());
    }
  }
}
