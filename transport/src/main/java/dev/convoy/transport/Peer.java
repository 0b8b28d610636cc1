package dev.convoy.transport;

import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** The connections on which this node sends to one peer, and whether it answers. */
final class Peer {
  /** The period of {@link #checkLiveness}. */
  static final long TICK_MILLIS = 50;

  // Counted in ticks, not in time, so that a pause of this process does not condemn its peers.
  private static final int PING_TIMEOUT_TICKS = 20;
  // A peer that still sends is busy, or cannot receive. Only a longer wait tells which.
  private static final int BUSY_PING_TIMEOUT_TICKS = 40;
  private static final int RECONNECT_TICKS = 120;
  private static final int RETRY_TICKS = 4;
  // Every node retries a dead peer, so the period grows with the number of refusals.
  private static final int MAX_RETRY_TICKS = 20;
  private static final long RECENT_NANOS = 300_000_000;
  private static final List<TrafficClass> QUERY_CLASSES =
      List.of(TrafficClass.CONTROL, TrafficClass.INTERACTIVE);

  private final InetSocketAddress address;
  private final Function<TrafficClass, Connection> connector;
  private final Map<TrafficClass, Connection> connections = new EnumMap<>(TrafficClass.class);
  private volatile long lastHeardNanos = System.nanoTime() - RECENT_NANOS;
  private volatile long lastAnswerNanos = lastHeardNanos;
  private volatile boolean isReachable = true;
  private volatile boolean isPingPending;
  private volatile int silentTicks;
  private final AtomicInteger refusalCount = new AtomicInteger();

  Peer(InetSocketAddress address, Function<TrafficClass, Connection> connector) {
    this.address = address;
    this.connector = connector;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  boolean isReachable() {
    return isReachable;
  }

  synchronized Connection getConnection(TrafficClass trafficClass) {
    Connection connection = connections.get(trafficClass);
    if (connection == null || connection.isClosed()) {
      connection = connector.apply(trafficClass);
      connections.put(trafficClass, connection);
    }
    return connection;
  }

  /**
   * Returns a traffic class that queries need and that has no connection, if the peer is reachable.
   */
  Optional<TrafficClass> findMissingClass() {
    for (TrafficClass trafficClass : QUERY_CLASSES) {
      if (isReachable && !isOpen(trafficClass)) {
        return Optional.of(trafficClass);
      }
    }
    return Optional.empty();
  }

  /**
   * Sends on a connection that the peer opened, unless another is in use. With one connection for
   * both directions, a reply and the rows before it share a packet, and packets carry each other's
   * acknowledgements.
   */
  synchronized void adoptConnection(Connection inbound) {
    if (!isOpen(inbound.getTrafficClass())) {
      connections.put(inbound.getTrafficClass(), inbound);
    }
  }

  private synchronized boolean isOpen(TrafficClass trafficClass) {
    Connection connection = connections.get(trafficClass);
    return connection != null && !connection.isClosed();
  }

  /** Records a frame from the peer. Only an answer shows that both directions work. */
  void markHeard(boolean isAnswer) {
    lastHeardNanos = System.nanoTime();
    if (isAnswer) {
      lastAnswerNanos = lastHeardNanos;
      isReachable = true;
      refusalCount.set(0);
      isPingPending = false;
    } else if (!isReachable && !isPingPending) {
      sendPing();
    }
  }

  /** Records that a connection attempt failed. */
  void markRefused() {
    refusalCount.incrementAndGet();
    isReachable = false;
    isPingPending = false;
    silentTicks = 0;
  }

  /** Records that the control connection closed, so that a pending ping gets no answer. */
  void markPingLost() {
    isPingPending = false;
  }

  void probe() {
    pingUnlessRecent(lastHeardNanos);
  }

  void probeOverdue() {
    pingUnlessRecent(lastAnswerNanos);
  }

  private void pingUnlessRecent(long evidenceNanos) {
    if (isReachable && !isPingPending && System.nanoTime() - evidenceNanos > RECENT_NANOS) {
      sendPing();
    }
  }

  /**
   * Returns whether the peer has just become unreachable. Its connections stay open for much
   * longer: an overloaded node would never recover if every peer answered its delay with a new TLS
   * handshake.
   */
  @SuppressWarnings(
      "NonAtomicVolatileUpdate") // A lost reset or increment moves a timeout by ticks.
  boolean checkLiveness() {
    if (!isPingPending) {
      if (!isReachable
          && ++silentTicks >= Math.clamp(refusalCount.get() / 4, RETRY_TICKS, MAX_RETRY_TICKS)) {
        sendPing();
      }
      return false;
    }
    int tickCount = ++silentTicks;
    String reason = "no answer within " + tickCount * TICK_MILLIS + " ms";
    if (tickCount >= RECONNECT_TICKS) {
      markRefused();
      getConnections().stream()
          .filter(Connection::isHandshakeComplete)
          .forEach(connection -> connection.close(reason));
    } else if (isReachable && tickCount >= getPingTimeoutTicks()) {
      isReachable = false;
      getConnections().forEach(connection -> connection.failWaiters(reason));
      return true;
    }
    return false;
  }

  private int getPingTimeoutTicks() {
    long silentMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastHeardNanos);
    return silentMillis < PING_TIMEOUT_TICKS * TICK_MILLIS
        ? BUSY_PING_TIMEOUT_TICKS
        : PING_TIMEOUT_TICKS;
  }

  void closeConnections(String reason) {
    getConnections().forEach(connection -> connection.close(reason));
  }

  private synchronized List<Connection> getConnections() {
    return List.copyOf(connections.values());
  }

  private void sendPing() {
    silentTicks = 0;
    isPingPending = true;
    var _ = getConnection(TrafficClass.CONTROL).write(Frame.encode(Frame.Kind.PING, 0, 0, null));
  }
}
