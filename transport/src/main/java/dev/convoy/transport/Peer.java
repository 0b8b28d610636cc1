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
  private static final int RETRY_TICKS = 4;
  private static final long RECENT_NANOS = 300_000_000;

  private final InetSocketAddress address;
  private final Function<TrafficClass, Connection> connector;
  private final Map<TrafficClass, Connection> connections = new EnumMap<>(TrafficClass.class);
  private volatile long lastHeardNanos = System.nanoTime() - RECENT_NANOS;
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
      isReachable = true;
      isPingPending = false;
    }
  }

  void markUnreachable() {
    isReachable = false;
    isPingPending = false;
    silentTicks = 0;
  }

  void probe() {
    if (isReachable && !isPingPending && System.nanoTime() - lastHeardNanos > RECENT_NANOS) {
      sendPing();
    }
  }

  @SuppressWarnings(
      "NonAtomicVolatileUpdate") // A lost reset or increment moves a timeout by ticks.
  void checkLiveness() {
    if (isPingPending && ++silentTicks >= PING_TIMEOUT_TICKS) {
      markUnreachable();
      closeConnections("no answer within " + PING_TIMEOUT_TICKS * TICK_MILLIS + " ms");
    } else if (!isReachable && !isPingPending && ++silentTicks >= RETRY_TICKS) {
      sendPing();
    }
  }

  void closeConnections(String reason) {
    List<Connection> open;
    synchronized (this) {
      open = List.copyOf(connections.values());
    }
    open.forEach(connection -> connection.close(reason));
  }

  private void sendPing() {
    silentTicks = 0;
    isPingPending = true;
    var _ = getConnection(TrafficClass.CONTROL).write(Frame.encode(Frame.Kind.PING, 0, 0, null));
  }
}
