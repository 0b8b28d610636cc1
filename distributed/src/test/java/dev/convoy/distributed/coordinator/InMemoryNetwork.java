package dev.convoy.distributed.coordinator;

import dev.convoy.transport.Admission;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.MessageStream;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;

/**
 * Connects transports in one process. A message is encoded, counted, decoded and handled on the
 * sender's thread, unless one of its ends is paused. Timeouts never expire.
 */
final class InMemoryNetwork {
  private final Map<Integer, NodeTransport> transports = new ConcurrentHashMap<>();
  private final Map<String, Long> messageCounts = new ConcurrentHashMap<>();
  private final Set<Integer> pausedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lostNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Runnable> pendingCallChecks = ConcurrentHashMap.newKeySet();
  private final AtomicInteger deliveryCount = new AtomicInteger();
  private volatile BiConsumer<Transport, TrafficCounters> streamListener = (_, _) -> {};

  Transport getTransport(int nodeId) {
    return transports.computeIfAbsent(nodeId, NodeTransport::new);
  }

  /** Silently drops the messages from and to {@code nodeId}. */
  void pauseNode(int nodeId) {
    pausedNodeIds.add(nodeId);
  }

  /** Makes {@code nodeId} unreachable, and tells the other nodes. */
  void disconnectNode(int nodeId) {
    pauseNode(nodeId);
    lostNodeIds.add(nodeId);
    pendingCallChecks.forEach(Runnable::run);
    transports.values().forEach(peer -> peer.listeners.forEach(each -> each.accept(nodeId)));
  }

  /** Calls {@code listener} for each stream that is opened. */
  void setStreamListener(BiConsumer<Transport, TrafficCounters> listener) {
    streamListener = listener;
  }

  /** Returns the requests and one-way messages between nodes since the last call, by endpoint. */
  Map<String, Long> takeMessageCounts() {
    SimulatedCluster.waitUntil(() -> deliveryCount.get() == 0);
    Map<String, Long> counts = new TreeMap<>();
    List.copyOf(messageCounts.keySet())
        .forEach(name -> counts.put(name, messageCounts.remove(name)));
    return counts;
  }

  private void failIfLost(CompletableFuture<?> reply, int receiverId) {
    if (lostNodeIds.contains(receiverId)) {
      reply.completeExceptionally(
          new SqlException(SqlState.CONNECTION_FAILURE, "node " + receiverId + " is unreachable"));
    }
  }

  private record Handler<Q>(
      Class<Q> type, BiFunction<Integer, Q, ? extends CompletableFuture<?>> function) {
    CompletableFuture<?> handleMessage(int senderId, Object message) {
      try {
        return function.apply(senderId, RecordCodec.decode(RecordCodec.encode(message), type));
      } catch (SqlException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  private final class NodeTransport implements Transport {
    private final int localId;
    private final Map<String, Handler<?>> handlers = new ConcurrentHashMap<>();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    NodeTransport(int localId) {
      this.localId = localId;
    }

    private CompletableFuture<?> deliverMessage(
        int nodeId, Endpoint<?, ?> endpoint, Object message) {
      deliveryCount.incrementAndGet();
      CompletableFuture<?> reply =
          pausedNodeIds.contains(nodeId) || pausedNodeIds.contains(localId)
              ? new CompletableFuture<>()
              : transports
                  .get(nodeId)
                  .handlers
                  .get(endpoint.name())
                  .handleMessage(localId, message);
      if (nodeId != localId) {
        messageCounts.merge(endpoint.name(), 1L, Long::sum);
      }
      deliveryCount.decrementAndGet();
      return reply;
    }

    @Override
    public Admission getAdmission() {
      throw new UnsupportedOperationException("the in-memory network has no handshake");
    }

    @Override
    public int getLocalNodeId() {
      return localId;
    }

    @Override
    public <Q, R> void registerHandler(
        Endpoint<Q, R> endpoint, BiFunction<Integer, Q, CompletableFuture<R>> handler) {
      handlers.put(endpoint.name(), new Handler<>(endpoint.requestType(), handler));
    }

    @Override
    public <M> void registerReceiver(Endpoint<M, Void> endpoint, BiConsumer<Integer, M> receiver) {
      registerHandler(
          endpoint,
          (senderId, message) ->
              CompletableFuture.runAsync(() -> receiver.accept(senderId, message), Runnable::run));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        int nodeId,
        Endpoint<Q, R> endpoint,
        Q request,
        Duration timeout,
        TrafficCounters counters) {
      if (counters != null) {
        counters.roundTrips().increment();
      }
      CompletableFuture<R> reply =
          deliverMessage(nodeId, endpoint, request)
              .thenApply(
                  value -> RecordCodec.decode(RecordCodec.encode(value), endpoint.responseType()));
      Runnable check = () -> failIfLost(reply, nodeId);
      pendingCallChecks.add(check);
      check.run();
      return reply.whenComplete((_, _) -> pendingCallChecks.remove(check));
    }

    @Override
    public <M> void send(int nodeId, Endpoint<M, Void> endpoint, M message) {
      var _ = deliverMessage(nodeId, endpoint, message);
    }

    @Override
    public <M> MessageStream<M> openStream(
        int nodeId, Endpoint<M, Void> endpoint, TrafficCounters counters) {
      counters.roundTrips().increment();
      streamListener.accept(this, counters);
      return message -> {
        send(nodeId, endpoint, message);
        return CompletableFuture.allOf();
      };
    }

    @Override
    public boolean isReachable(int nodeId) {
      return !lostNodeIds.contains(nodeId);
    }

    @Override
    public void addDisconnectListener(IntConsumer listener) {
      listeners.add(listener);
    }

    @Override
    public InetSocketAddress getListenAddress() {
      throw new UnsupportedOperationException("an in-memory transport has no address");
    }

    @Override
    public TrafficCounters getCounters() {
      throw new UnsupportedOperationException("the network counts the messages");
    }

    @Override
    public void setPeer(int nodeId, InetSocketAddress address) {}

    @Override
    public void removePeer(int nodeId) {}

    @Override
    public void probe(int nodeId) {}

    @Override
    public void probeOverdue(int nodeId) {}

    @Override
    public void close() {}
  }
}
