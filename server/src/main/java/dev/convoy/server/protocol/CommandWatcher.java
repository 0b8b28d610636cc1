package dev.convoy.server.protocol;

import dev.convoy.server.activity.Canceller;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.session.Session;
import dev.convoy.types.SqlException;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Does for a long command, or a long batch of commands, what the session's thread cannot: it
 * cancels the command if the client has gone, and releases a cancelled command's resources while
 * the client does not read. The monitor hands the socket's input and the session between the two
 * threads.
 */
final class CommandWatcher implements AutoCloseable {
  private static final Duration SWEEP_PERIOD = Duration.ofMillis(250);
  private static final Duration PAUSE_THRESHOLD = Duration.ofSeconds(1);
  private static final Set<CommandWatcher> WATCHERS = ConcurrentHashMap.newKeySet();

  static {
    Thread.ofPlatform()
        .daemon()
        .name("command-watcher")
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(SWEEP_PERIOD.toNanos());
                WATCHERS.forEach(CommandWatcher::startInspection);
              }
            });
  }

  /** An action that uses the socket. */
  interface SocketAction {
    void run() throws IOException;
  }

  private final MessageReader reader;
  private final MessageWriter writer;
  private final Session session;
  private final Canceller canceller;
  private final AtomicBoolean isInspecting = new AtomicBoolean();
  private volatile boolean isRunning;
  private volatile long startNanos;
  private volatile boolean isClientGone;
  private boolean isInBatch;
  private boolean isInputInUse;
  private boolean canUseSession;
  private long writeStartNanos;

  CommandWatcher(MessageReader reader, MessageWriter writer, Session session) {
    this.writer = writer;
    this.reader = reader;
    this.session = session;
    canceller = session.getActivity().getCanceller();
    WATCHERS.add(this);
  }

  /** Runs {@code command}, which must announce its reads with {@link #setInputInUse}. */
  void watchCommand(SocketAction command) throws IOException {
    if (isClientGone) {
      throw new EOFException("the client has closed its connection");
    }
    if (!isInBatch) {
      isInBatch = true;
      startNanos = System.nanoTime();
    }
    isRunning = true;
    try {
      command.run();
    } finally {
      synchronized (this) {
        isRunning = false;
        isInputInUse = false;
      }
    }
  }

  /** Call when the session is ready for a query. */
  void finishBatch() {
    isInBatch = false;
  }

  synchronized void setInputInUse(boolean isInUse) {
    isInputInUse = isInUse;
  }

  /**
   * Runs {@code write}, which must not use the session. Raises the reason if the command is
   * cancelled.
   */
  void watchWrite(SocketAction write) throws IOException {
    setCanUseSession(true);
    try {
      write.run();
    } finally {
      setCanUseSession(false);
    }
    canceller.checkCancellation();
  }

  @Override
  public void close() {
    WATCHERS.remove(this);
  }

  private synchronized void setCanUseSession(boolean canUse) {
    canUseSession = canUse;
    writeStartNanos = System.nanoTime();
  }

  private void startInspection() {
    if (isRunning
        && System.nanoTime() - startNanos > SWEEP_PERIOD.toNanos()
        && !isInspecting.getAndSet(true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              inspectCommand();
            } finally {
              isInspecting.set(false);
            }
          });
    }
  }

  private void probeClient() {
    try {
      writer.sendProbe();
    } catch (IOException _) {
      handleDisconnection();
    }
  }

  private void handleDisconnection() {
    isClientGone = true;
    canceller.cancel(SessionActivity.createDisconnectionFailure());
  }

  private synchronized void inspectCommand() {
    if (isRunning && !isInputInUse) {
      switch (reader.peekInputState()) {
        case OPEN -> {}
        case CLOSED -> handleDisconnection();
        // The write blocks if the client does not read.
        case UNKNOWN -> Thread.startVirtualThread(this::probeClient);
      }
    }
    if (canUseSession && System.nanoTime() - writeStartNanos > PAUSE_THRESHOLD.toNanos()) {
      try {
        session.pauseResults();
      } catch (SqlException failure) {
        canceller.cancel(failure);
      }
    }
    SqlException reason = canceller.getReason();
    if (canUseSession && reason != null) {
      canUseSession = false;
      session.handleFailure(reason);
    }
  }
}
