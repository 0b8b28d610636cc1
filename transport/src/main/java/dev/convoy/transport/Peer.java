package dev.convoy.transport;

import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The outbound connections to one node, and whether it answers. */
final class Peer {
  /** The period of {@link #checkLiveness}. */
  static final long TICK_MILLIS = 50;

  // Counted in ticks, not in time, so that a pause of this process does not condemn its peers.
  private static final int PING_TIMEOUT_TICKS = 20;
  private static final int RECONNECT_TICKS = 120;
  private static final int RETRY_TICKS = 4;
  private static final long RECENT_NANOS = 300_000_000;

  private final InetSocketAddress address;
  private final Function<TrafficClass, Connection> connector;
  private final Map<TrafficClass, Connection> connections = new EnumMap<>(TrafficClass.class);
  private volatile long lastHeardNanos = System.nanoTime() - RECENT_NANOS;
  private volatile long lastAnswerNanos = lastHeardNanos;
  private volatile boolean isReachable = true;
  private volatile boolean isPingPending;
  private volatile int silentTicks;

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
   * Records a frame from the peer. Only an answer, on an outbound connection, shows that both
   * directions work.
   */
  void markHeard(boolean isAnswer) {
    lastHeardNanos = System.nanoTime();
    if (isAnswer) {
      lastAnswerNanos = lastHeardNanos;
      isReachable = true;
      isPingPending = false;
    } else if (!isReachable && !isPingPending) {
      sendPing();
    }
  }

  /** Records that a connection attempt failed. */
  void markRefused() {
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
      if (!isReachable && ++silentTicks >= RETRY_TICKS) {
        sendPing();
      }
      return false;
    }
    int tickCount = ++silentTicks;
    String reason = "no answer within " + tickCount * TICK_MILLIS + " ms";
    if (tickCount >= RECONNECT_TICKS) {
      markRefused();
      getConnections().stream()
          .filter(Connection::isGreeted)
          .forEach(connection -> connection.close(reason));
    } else if (tickCount == PING_TIMEOUT_TICKS && isReachable) {
      isReachable = false;
      getConnections().forEach(connection -> connection.failWaiters(reason));
      return true;
    }
    return false;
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
