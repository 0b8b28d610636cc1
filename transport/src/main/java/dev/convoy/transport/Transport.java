package dev.convoy.transport;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's connections. Handlers and completions run on an event loop (for the local node: on the
 * caller's thread), and must not block. Messages to the local node are not encoded. Futures fail
 * with a {@link SqlException}: the handler's, or 08006 if the peer is unreachable, has no such
 * handler yet, or exceeds the timeout; in that case the request may or may not have been handled.
 * The requests of a process that {@link Admission} has fenced fail with 57P01.
 */
public interface Transport extends AutoCloseable {
  /** The size limit of one encoded message. It has room for a batch that ends with 256 MiB. */
  int MAX_MESSAGE_BYTES = 264 << 20;

  /** Binds the listen address. Peers are refused until {@link Admission#open}. */
  static Transport bind(TransportConfiguration configuration) {
    return new NettyTransport(configuration);
  }

  /** Binds the listen address and admits peers, for a process without stored state. */
  static Transport start(TransportConfiguration configuration) {
    Transport transport = bind(configuration);
    transport.getAdmission().open(ProcessTable.EMPTY);
    return transport;
  }

  Admission getAdmission();

  int getLocalNodeId();

  InetSocketAddress getListenAddress();

  /**
   * Adds a peer or changes its address. An unresolved address is resolved at each connection
   * attempt.
   */
  void setPeer(int nodeId, InetSocketAddress address);

  void removePeer(int nodeId);

  /**
   * Registers the handler of a request endpoint. It receives the sender's node id and the request.
   */
  <Q, R> void registerHandler(
      Endpoint<Q, R> endpoint, BiFunction<Integer, Q, CompletableFuture<R>> handler);

  /** Registers the receiver of a one-way endpoint. */
  <M> void registerReceiver(Endpoint<M, Void> endpoint, BiConsumer<Integer, M> receiver);

  default <Q, R> CompletableFuture<R> call(
      int nodeId, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
    return call(nodeId, endpoint, request, timeout, null);
  }

  /**
   * Sends a request, which also counts in {@code counters}. With a null {@code timeout} it waits
   * until the connection breaks.
   */
  <Q, R> CompletableFuture<R> call(
      int nodeId,
      Endpoint<Q, R> endpoint,
      Q request,
      @Nullable Duration timeout,
      @Nullable TrafficCounters counters);

  /** Sends a one-way message. A failure is not reported. */
  <M> void send(int nodeId, Endpoint<M, Void> endpoint, M message);

  /** Opens a stream, which counts as one round trip; its messages count as frames. */
  <M> MessageStream<M> openStream(int nodeId, Endpoint<M, Void> endpoint, TrafficCounters counters);

  /** Returns false from when a connection attempt or a probe fails until the node answers again. */
  boolean isReachable(int nodeId);

  /**
   * Pings {@code nodeId} unless it was heard from just now. A ping unanswered for a second marks it
   * unreachable and fails what waits for it. Cheap enough to call for every node that a slow
   * operation waits for.
   */
  void probe(int nodeId);

  /**
   * As {@link #probe}, but only a recent answer omits the ping: a node that cannot receive may
   * still send.
   */
  void probeOverdue(int nodeId);

  /**
   * Registers a listener for the id of a node that became unreachable or with which a connection
   * broke, so that messages may have been lost.
   */
  void addDisconnectListener(IntConsumer listener);

  /** Returns the totals of everything that this node has sent. */
  TrafficCounters getCounters();

  @Override
  void close();
}
