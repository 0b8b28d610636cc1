package dev.convoy.server.protocol;

import dev.convoy.server.activity.Canceller;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Cancels a long read whose client has gone. The session's thread does not use the socket's input
 * while it runs a query, so another thread does, from the query's second sweep on.
 */
final class DisconnectWatcher {
  private static final int POLL_TIMEOUT_MILLIS = 200;
  private static final Duration SWEEP_PERIOD = Duration.ofMillis(500);
  private static final Set<DisconnectWatcher> RUNNING_QUERIES = ConcurrentHashMap.newKeySet();

  static {
    Thread.ofPlatform()
        .daemon()
        .name("disconnect-watcher")
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(SWEEP_PERIOD.toNanos());
                RUNNING_QUERIES.forEach(DisconnectWatcher::sweep);
              }
            });
  }

  private final Socket socket;
  private final MessageReader reader;
  private final Canceller canceller;
  private volatile boolean isQueryRunning;
  private int sweepCount;
  private CompletableFuture<?> poller = CompletableFuture.completedFuture(true);

  DisconnectWatcher(Socket socket, MessageReader reader, Canceller canceller) {
    this.socket = socket;
    this.reader = reader;
    this.canceller = canceller;
  }

  synchronized void startQuery() {
    isQueryRunning = true;
    sweepCount = 0;
    RUNNING_QUERIES.add(this);
  }

  synchronized void finishQuery() {
    isQueryRunning = false;
    RUNNING_QUERIES.remove(this);
  }

  /** Call before reading. Returns at once when the client's next message has arrived. */
  void awaitInput() {
    CompletableFuture<?> current;
    synchronized (this) {
      current = poller;
    }
    current.join();
  }

  private synchronized void sweep() {
    if (isQueryRunning && ++sweepCount == 2 && poller.isDone()) {
      poller = CompletableFuture.runAsync(this::pollSocket, Thread::startVirtualThread);
    }
  }

  private void pollSocket() {
    while (isQueryRunning) {
      try {
        socket.setSoTimeout(POLL_TIMEOUT_MILLIS);
        if (reader.peekPastSync() == 'X') {
          cancelQuery();
        }
        return;
      } catch (SocketTimeoutException _) {
        // The client is still waiting.
      } catch (IOException _) {
        cancelQuery();
        return;
      }
    }
  }

  private synchronized void cancelQuery() {
    if (isQueryRunning) {
      canceller.cancel(new SqlException(SqlState.CONNECTION_FAILURE, "connection to client lost"));
    }
  }
}
