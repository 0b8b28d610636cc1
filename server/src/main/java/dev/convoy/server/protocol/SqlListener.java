package dev.convoy.server.protocol;

import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.statement.NodeServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts SQL clients. */
public final class SqlListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlListener.class);
  private static final int BACKLOG = 1024;
  // Sockets beyond the session limit, which are authenticating, cancelling or being refused.
  private static final int EXTRA_SOCKET_COUNT = 256;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final ServerSocket serverSocket = new ServerSocket();

  /** Binds {@code address}. Clients wait until {@link #startAccepting}. */
  public SqlListener(InetSocketAddress address) throws IOException {
    serverSocket.setReuseAddress(true);
    serverSocket.bind(address, BACKLOG);
  }

  public void startAccepting(NodeServices node, AccessPolicy policy, int maxConnectionCount) {
    Semaphore sessionSlots = new Semaphore(maxConnectionCount);
    Semaphore socketSlots = new Semaphore(maxConnectionCount + EXTRA_SOCKET_COUNT);
    Thread.ofPlatform()
        .daemon()
        .name("sql-listener")
        .start(
            () -> {
              while (!serverSocket.isClosed()) {
                socketSlots.acquireUninterruptibly();
                try {
                  ClientConnection connection =
                      new ClientConnection(serverSocket.accept(), node, policy, sessionSlots);
                  Thread.ofVirtual()
                      .name("sql-client")
                      .start(
                          () -> {
                            try {
                              connection.serve();
                            } finally {
                              socketSlots.release();
                            }
                          });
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

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }
}
