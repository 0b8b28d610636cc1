package dev.convoy.transport;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes messages between handlers and connections. */
final class NettyTransport implements Transport, Connection.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);

  private static final int IDLE_SCAN_PERIOD_TICKS = 20;

  private final TransportConfiguration configuration;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final HandlerRegistry handlers;
  private final List<IntConsumer> disconnectListeners = new CopyOnWriteArrayList<>();
  private final TrafficCounters totals = new TrafficCounters();
  private final AtomicLong nextRequestId = new AtomicLong();
  private final Set<Deadline> deadlines = ConcurrentHashMap.newKeySet();
  private final Admission admission;
  private final Sockets sockets;
  private int connectionScanDelayTicks;

  private record Deadline(CompletableFuture<?> response, long nanos) {}

  NettyTransport(TransportConfiguration configuration) {
    this.configuration = configuration;
    handlers = new HandlerRegistry(configuration.nodeId());
    admission = new Admission(configuration.nodeId());
    sockets =
        new Sockets(
            configuration,
            () -> new Connection(this, Connection.UNKNOWN_PEER, TrafficClass.CONTROL));
    sockets.schedule(this::runPeriodicTasks, Peer.TICK_MILLIS);
  }

  /** Also expires requests: a timer per request would wake a thread twice for each. */
  private void runPeriodicTasks() {
    if (!admission.isProcessFenced()) {
      peers.forEach(this::checkLiveness);
      openMissingConnection();
    }
    long now = System.nanoTime();
    for (Deadline deadline : deadlines) {
      if (now - deadline.nanos() >= 0) {
        deadline.response().completeExceptionally(new TimeoutException());
      }
    }
  }

  /**
   * Connects before any query needs it, with one TLS handshake per tick. The random order keeps all
   * nodes from connecting to the same peer at once.
   */
  private void openMissingConnection() {
    if (--connectionScanDelayTicks > 0) {
      return;
    }
    List<Peer> candidates =
        peers.values().stream().filter(peer -> peer.findMissingClass().isPresent()).toList();
    connectionScanDelayTicks = candidates.isEmpty() ? IDLE_SCAN_PERIOD_TICKS : 0;
    if (!candidates.isEmpty()) {
      Peer peer = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
      peer.findMissingClass().ifPresent(peer::getConnection);
    }
  }

  @Override
  public int getLocalNodeId() {
    return configuration.nodeId();
  }

  @Override
  public InetSocketAddress getListenAddress() {
    return sockets.getListenAddress();
  }

  @Override
  public Admission getAdmission() {
    return admission;
  }

  @Override
  public ProcessTable getProcessTable() {
    return admission.getTable();
  }

  @Override
  public synchronized void setPeer(int nodeId, InetSocketAddress address) {
    Peer known = peers.get(nodeId);
    if (nodeId != getLocalNodeId() && (known == null || !known.getAddress().equals(address))) {
      peers.put(nodeId, new Peer(address, trafficClass -> connect(nodeId, address, trafficClass)));
      if (known != null) {
        known.closeConnections("its address changed");
      }
    }
  }

  @Override
  public void removePeer(int nodeId) {
    Peer removed = peers.remove(nodeId);
    if (removed != null) {
      removed.closeConnections("it was removed");
    }
  }

  @Override
  public <Q, R> void registerHandler(
      Endpoint<Q, R> endpoint, BiFunction<Integer, Q, CompletableFuture<R>> handler) {
    handlers.registerHandler(endpoint, handler);
  }

  @Override
  public <M> void registerReceiver(Endpoint<M, Void> endpoint, BiConsumer<Integer, M> receiver) {
    registerHandler(
        endpoint,
        (senderId, message) -> {
          receiver.accept(senderId, message);
          return CompletableFuture.allOf();
        });
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      int nodeId,
      Endpoint<Q, R> endpoint,
      Q request,
      @Nullable Duration timeout,
      @Nullable TrafficCounters counters) {
    count(counters, TrafficCounters::roundTrips, 1);
    CompletableFuture<?> response = sendRequest(nodeId, endpoint, request, counters);
    if (timeout != null && !response.isDone()) {
      Deadline deadline = new Deadline(response, System.nanoTime() + timeout.toNanos());
      deadlines.add(deadline);
      var _ = response.whenComplete((_, _) -> deadlines.remove(deadline));
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    var _ =
        response.whenComplete(
            (value, failure) -> {
              try {
                if (failure instanceof TimeoutException) {
                  probe(nodeId);
                  result.completeExceptionally(
                      new SqlException(
                          SqlState.CONNECTION_FAILURE,
                          "node "
                              + nodeId
                              + " did not answer "
                              + endpoint.name()
                              + " within "
                              + requireNonNull(timeout).toMillis()
                              + " ms"));
                } else if (failure != null) {
                  result.completeExceptionally(SqlException.from(failure));
                } else if (value instanceof ByteReader payload) {
                  result.complete(
                      payload.getRemaining() == 0
                          ? null
                          : RecordCodec.read(payload, endpoint.responseType()));
                } else {
                  result.complete(endpoint.responseType().cast(value));
                }
              } catch (RuntimeException e) {
                result.completeExceptionally(SqlException.from(e));
              }
            });
    return result;
  }

  @Override
  public <M> void send(int nodeId, Endpoint<M, Void> endpoint, M message) {
    var _ = sendMessage(nodeId, endpoint, message, null);
  }

  @Override
  public <M> MessageStream<M> openStream(
      int nodeId, Endpoint<M, Void> endpoint, TrafficCounters counters) {
    count(counters, TrafficCounters::roundTrips, 1);
    return message -> sendMessage(nodeId, endpoint, message, counters);
  }

  @Override
  public boolean isReachable(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? nodeId == getLocalNodeId() : peer.isReachable();
  }

  @Override
  public void probe(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.probe();
    }
  }

  @Override
  public void probeOverdue(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.probeOverdue();
    }
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public TrafficCounters getCounters() {
    return totals;
  }

  @Override
  public void close() {
    List.copyOf(peers.keySet()).forEach(this::removePeer);
    sockets.close();
    deadlines.forEach(
        deadline -> deadline.response().completeExceptionally(new TimeoutException()));
  }

  @Override
  public void handleFrame(Connection connection, Frame frame) {
    if (frame.kind() == Frame.Kind.REFUSAL) {
      Frame.Refusal refusal = RecordCodec.read(frame.payload(), Frame.Refusal.class);
      admission.handleRefusal(connection, refusal);
      connection.close("it refused this node's greeting: " + refusal.handshakeResult());
    } else if (!connection.isHandshakeComplete()) {
      acceptHello(connection, frame);
    } else if (admission.acceptFrame(connection)) {
      dispatchFrame(connection, frame);
    } else {
      connection.close("one of the two processes was replaced");
    }
  }

  private void markHeard(Connection connection, boolean isAnswer) {
    Peer peer = peers.get(connection.getPeerId());
    if (peer != null) {
      peer.markHeard(isAnswer);
    }
  }

  private void dispatchFrame(Connection connection, Frame frame) {
    markHeard(
        connection,
        switch (frame.kind()) {
          case PONG, RESPONSE, FAILURE -> true;
          case HELLO, REFUSAL, PROCESSES, PING, REQUEST, MESSAGE -> false;
        });
    switch (frame.kind()) {
      case HELLO, REFUSAL -> {}
      case PROCESSES ->
          admission.mergeChanges(connection, RecordCodec.read(frame.payload(), ProcessTable.class));
      case PING -> {
        var _ = connection.write(Frame.encode(Frame.Kind.PONG, 0, frame.requestId(), null));
      }
      case MESSAGE -> {
        CompletableFuture<?> handled =
            handlers.dispatch(connection.getPeerId(), frame.endpointId(), frame.payload());
        if (handled.isCompletedExceptionally()) {
          connection.close("message not handled: " + handled.exceptionNow());
        }
      }
      case REQUEST -> {
        var _ =
            handlers
                .dispatch(connection.getPeerId(), frame.endpointId(), frame.payload())
                .thenApply(value -> Frame.encode(Frame.Kind.RESPONSE, 0, frame.requestId(), value))
                .exceptionally(
                    failure -> encodeFailure(frame.requestId(), SqlException.from(failure)))
                .thenCompose(connection::write);
      }
      case PONG, RESPONSE, FAILURE -> completeRequest(connection, frame);
    }
  }

  @Override
  public void handleClose(Connection connection) {
    admission.removeConnection(connection);
    Peer peer = peers.get(connection.getPeerId());
    if (peer != null && connection.isOutbound() && !connection.isHandshakeComplete()) {
      peer.markRefused();
    } else if (peer != null
        && connection.isOutbound()
        && connection.getTrafficClass() == TrafficClass.CONTROL) {
      peer.markPingLost();
    }
    if (connection.isOutbound() || connection.isHandshakeComplete()) {
      probe(connection.getPeerId());
      reportDisconnect(connection.getPeerId());
    }
  }

  private void checkLiveness(int nodeId, Peer peer) {
    if (peer.checkLiveness()) {
      reportDisconnect(nodeId);
    }
  }

  private void reportDisconnect(int nodeId) {
    for (IntConsumer listener : disconnectListeners) {
      try {
        listener.accept(nodeId);
      } catch (RuntimeException e) {
        // An exception that left the tick would cancel it, and with it all timeouts.
        LOGGER.error("A disconnect listener failed for node {}", nodeId, e);
      }
    }
  }

  private Connection connect(int nodeId, InetSocketAddress address, TrafficClass trafficClass) {
    Connection connection = new Connection(this, nodeId, trafficClass);
    // On another thread, so that an immediate failure calls no listener under the caller's locks.
    Thread.startVirtualThread(
        () ->
            sockets.connect(
                address.isUnresolved()
                    ? new InetSocketAddress(address.getHostString(), address.getPort())
                    : address,
                connection));
    return connection;
  }

  @Override
  public ByteBuf encodeHello(Connection connection) {
    return Frame.encode(
        Frame.Kind.HELLO,
        0,
        0,
        new Frame.Hello(
            ClusterVersion.LATEST.number(),
            configuration.clusterName(),
            getLocalNodeId(),
            ClusterVersion.MIN_SUPPORTED.number(),
            connection.getPeerId(),
            connection.getTrafficClass(),
            admission.describeLocalProcess()));
  }

  private void acceptHello(Connection connection, Frame frame) {
    Frame.Hello hello = RecordCodec.read(frame.payload(), Frame.Hello.class);
    hello.requireCommonVersion();
    if (!hello.clusterName().equals(configuration.clusterName())
        || hello.receiverId() != getLocalNodeId()) {
      throw new IllegalArgumentException(
          "node "
              + getLocalNodeId()
              + " of cluster "
              + configuration.clusterName()
              + " refuses "
              + hello);
    }
    Admission.HandshakeResult handshakeResult =
        admission.admit(connection, hello.senderId(), requireNonNull(hello.origin()));
    if (handshakeResult != Admission.HandshakeResult.ADMITTED) {
      connection.refuse(admission.describeRefusal(handshakeResult, hello.senderId()));
      return;
    }
    connection.acceptHello(hello);
    // The peer sends nothing more before it has the reply, so the connection can change loops
    // safely.
    if (!connection.isOutbound() && hello.trafficClass() == TrafficClass.CONTROL) {
      sockets.moveToControlLoop(connection.getChannel(), connection::startWriting);
    } else {
      connection.startWriting();
    }
    Peer peer = peers.get(hello.senderId());
    if (peer != null && hello.trafficClass() == TrafficClass.INTERACTIVE) {
      peer.adoptConnection(connection);
    }
    markHeard(connection, connection.isOutbound());
    if (connection.isClosed()) {
      // Another thread has closed it before it was admitted.
      admission.removeConnection(connection);
    }
  }

  private static void completeRequest(Connection connection, Frame frame) {
    CompletableFuture<ByteReader> response = connection.findRequest(frame.requestId());
    if (response != null && frame.kind() != Frame.Kind.FAILURE) {
      response.complete(frame.payload());
    } else if (response != null) {
      Frame.Failure failure = RecordCodec.read(frame.payload(), Frame.Failure.class);
      response.completeExceptionally(
          translateFailure(connection.getPeerId(), failure.toException()));
    }
  }

  /**
   * 57P01 tells a caller that its own node stops. A peer that stops or is fenced is equivalent to a
   * lost one: the outcome of the request is unknown, and another node may serve it.
   */
  private static SqlException translateFailure(int peerId, SqlException failure) {
    return failure.getState() == SqlState.ADMIN_SHUTDOWN
        ? new SqlException(
            SqlState.CONNECTION_FAILURE,
            "node " + peerId + " is unavailable: " + failure.getMessage())
        : failure;
  }

  private static ByteBuf encodeFailure(long requestId, SqlException failure) {
    if (failure.getState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("A request handler failed", failure);
    }
    return Frame.encode(Frame.Kind.FAILURE, 0, requestId, Frame.Failure.describe(failure));
  }

  private <Q> CompletableFuture<?> sendRequest(
      int nodeId, Endpoint<Q, ?> endpoint, Q request, @Nullable TrafficCounters counters) {
    try {
      admission.requireUnfenced();
      if (nodeId == getLocalNodeId()) {
        return handlers.dispatch(nodeId, endpoint.name().hashCode(), request).copy();
      }
      long requestId = nextRequestId.incrementAndGet();
      ByteBuf frame =
          Frame.encode(Frame.Kind.REQUEST, endpoint.name().hashCode(), requestId, request);
      count(counters, TrafficCounters::bytes, frame.readableBytes());
      return getConnection(nodeId, endpoint).writeRequest(requestId, frame);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private <M> CompletableFuture<Void> sendMessage(
      int nodeId, Endpoint<M, Void> endpoint, M message, @Nullable TrafficCounters counters) {
    count(counters, TrafficCounters::frames, 1);
    if (nodeId == getLocalNodeId()) {
      return CompletableFuture.allOf(
          handlers.dispatch(nodeId, endpoint.name().hashCode(), message));
    }
    try {
      ByteBuf frame = Frame.encode(Frame.Kind.MESSAGE, endpoint.name().hashCode(), 0, message);
      count(counters, TrafficCounters::bytes, frame.readableBytes());
      return getConnection(nodeId, endpoint).write(frame);
    } catch (SqlException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Connection getConnection(int nodeId, Endpoint<?, ?> endpoint) {
    Peer peer = peers.get(nodeId);
    if (peer == null) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE, "the address of node " + nodeId + " is unknown");
    }
    if (!peer.isReachable()) {
      throw Connection.createFailure(
          nodeId,
          admission.getForeignClusterId(nodeId) == 0
              ? "it is unreachable"
              : "the process at its address belongs to another cluster");
    }
    return peer.getConnection(endpoint.trafficClass());
  }

  private void count(
      @Nullable TrafficCounters counters,
      Function<TrafficCounters, LongAdder> counter,
      long amount) {
    counter.apply(totals).add(amount);
    if (counters != null) {
      counter.apply(counters).add(amount);
    }
  }
}
