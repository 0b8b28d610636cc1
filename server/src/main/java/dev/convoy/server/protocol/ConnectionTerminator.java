package dev.convoy.server.protocol;

import dev.convoy.server.session.TransactionStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a connection from another thread. The client is told between two commands, so that it has
 * the outcome of every statement that it has sent. Thread-safe.
 */
final class ConnectionTerminator {
  /** The time that a terminated session has for its last replies. */
  static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private final Runnable notifier;
  private final Runnable disconnector;
  private boolean isDraining;
  private boolean isTerminated;
  // Null while the session's thread may write.
  private @Nullable TransactionStatus idleStatus;
  private @Nullable CompletableFuture<?> notification;

  /**
   * {@code notifier} sends the last error and may block. {@code disconnector} closes the socket at
   * once.
   */
  ConnectionTerminator(Runnable notifier, Runnable disconnector) {
    this.notifier = notifier;
    this.disconnector = disconnector;
  }

  /** Ends the connection after its current transaction. */
  synchronized void drainConnection() {
    isDraining = true;
    notifyIfIdle();
  }

  /** Ends the connection after its current command, and after the grace period at the latest. */
  synchronized void terminateConnection() {
    isTerminated = true;
    notifyIfIdle();
    CompletableFuture.delayedExecutor(
            GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(disconnector);
  }

  /** Call after ReadyForQuery has been sent. */
  synchronized void enterIdleState(TransactionStatus status) {
    idleStatus = status;
    notifyIfIdle();
  }

  /**
   * Returns false, once the client has been told, if the session must process no further message.
   */
  boolean tryLeaveIdleState() {
    CompletableFuture<?> started;
    synchronized (this) {
      idleStatus = null;
      started = notification;
    }
    if (started != null) {
      started.join();
    }
    return started == null;
  }

  private void notifyIfIdle() {
    if (notification == null
        && idleStatus != null
        && (isTerminated || (isDraining && idleStatus == TransactionStatus.IDLE))) {
      notification =
          CompletableFuture.runAsync(notifier, Thread::startVirtualThread).thenRun(disconnector);
    }
  }
}
