package dev.convoy.server.protocol;

import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.FileDescriptors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts SQL clients. */
public final class SqlListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlListener.class);
  private static final int BACKLOG = 1024;
  private static final Duration POLL_PERIOD = Duration.ofMillis(10);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final ServerSocket serverSocket = new ServerSocket();
  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();

  private final InetSocketAddress address;

  /**
   * Checks that {@code address} is free. Clients are refused until {@link #startAccepting}, and so
   * try their next host.
   */
  public SqlListener(InetSocketAddress address) throws IOException {
    this.address = address;
    try (ServerSocket probe = new ServerSocket()) {
      bindSocket(probe);
    }
  }

  private void bindSocket(ServerSocket socket) throws IOException {
    socket.setReuseAddress(true);
    socket.bind(address, BACKLOG);
  }

  /** Returns the port that the system has chosen, after {@link #startAccepting}. */
  public int getLocalPort() {
    return serverSocket.getLocalPort();
  }

  public boolean isBound() {
    return serverSocket.isBound();
  }

  public synchronized void startAccepting(
      NodeServices node, AccessPolicy policy, int maxConnectionCount) throws IOException {
    if (serverSocket.isClosed()) {
      return;
    }
    bindSocket(serverSocket);
    ConnectionLimits limits = new ConnectionLimits(maxConnectionCount, FileDescriptors.readLimit());
    Semaphore socketSlots = new Semaphore(limits.getMaxSocketCount());
    Thread.ofPlatform()
        .daemon()
        .name("sql-listener")
        .start(
            () -> {
              while (!serverSocket.isClosed()) {
                socketSlots.acquireUninterruptibly();
                try {
                  startConnection(
                      new ClientConnection(serverSocket.accept(), node, policy, limits),
                      socketSlots);
                } catch (IOException failure) {
                  socketSlots.release();
                  if (!serverSocket.isClosed()) {
                    LOGGER.warn("Could not accept a client", failure);
                    LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
                  }
                }
              }
            });
  }

  /**
   * Stops accepting clients, and ends each session with 57P01 after its current transaction. The
   * statements that still run after {@code timeout} are cancelled.
   */
  public void drainSessions(SessionRegistry sessions, Duration timeout) throws IOException {
    close();
    connections.forEach(ClientConnection::drain);
    waitUntil(connections::isEmpty, timeout);
    sessions.terminateAll();
    waitUntil(() -> sessions.getSessionCount() == 0, ConnectionTerminator.GRACE_PERIOD);
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  private void startConnection(ClientConnection connection, Semaphore socketSlots) {
    connections.add(connection);
    if (serverSocket.isClosed()) {
      connection.drain();
    }
    Thread.ofVirtual()
        .name("sql-client")
        .start(
            () -> {
              try {
                connection.serve();
              } finally {
                connections.remove(connection);
                socketSlots.release();
              }
            });
  }

  @Override
  public synchronized void close() throws IOException {
    serverSocket.close();
  }
}
