package dev.convoy.server.activity;

import dev.convoy.cluster.Transaction;
import dev.convoy.distributed.coordinator.QueryExecution;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cancels the command that a session is running. A request that arrives between commands has no
 * effect. Thread-safe.
 */
public final class Canceller {
  private static final java.util.concurrent.ScheduledThreadPoolExecutor TIMER = createTimer();

  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private long commandNumber;
  private boolean isRunning;
  private long preparationNanos;
  private volatile long commandTimeoutMillis;
  private @Nullable ScheduledFuture<?> timeout;
  private @Nullable QueryExecution execution;
  private @Nullable Transaction transaction;
  private volatile @Nullable SqlException reason;

  /**
   * Starts a command, which is cancelled after {@code timeoutMillis} unless that is 0. The time for
   * parsing and binding its statement counts too.
   */
  public synchronized void startCommand(long timeoutMillis) {
    long number = ++commandNumber;
    commandTimeoutMillis = timeoutMillis;
    isRunning = true;
    if (timeoutMillis > 0) {
      timeout =
          TIMER.schedule(
              () -> expireCommand(number),
              TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - preparationNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  public synchronized void finishCommand() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    isRunning = false;
    preparationNanos = 0;
    timeout = null;
    execution = null;
    transaction = null;
    reason = null;
  }

  public synchronized void cancel(SqlException cause) {
    if (isRunning && reason == null) {
      reason = cause;
      if (transaction != null) {
        transaction.cancelWrites(cause);
      }
      if (execution != null) {
        execution.cancel(cause);
      }
    }
  }

  /**
   * Calls {@code action} as part of the running command, or else as a command with {@code
   * timeoutMillis}, so that {@link Cancellation} polls this canceller.
   */
  public <T> T callInCommand(long timeoutMillis, Supplier<T> action) {
    boolean startsCommand;
    long startNanos;
    synchronized (this) {
      startNanos = System.nanoTime() - preparationNanos;
      startsCommand = !isRunning;
      if (startsCommand) {
        startCommand(timeoutMillis);
      }
    }
    try {
      return Cancellation.callWithCheck(this::checkCancellation, action);
    } finally {
      if (startsCommand) {
        finishPreparation(System.nanoTime() - startNanos);
      }
    }
  }

  private synchronized void finishPreparation(long totalNanos) {
    finishCommand();
    preparationNanos = totalNanos;
  }

  /** Makes a cancellation of this command stop the writes of {@code writer}. */
  public synchronized void watchWrites(Transaction writer) {
    transaction = writer;
  }

  /**
   * Undoes {@link #watchWrites}, and raises a cancellation that has stopped the writes. A later one
   * leaves the transaction usable.
   */
  public synchronized void finishWrites() {
    transaction = null;
    checkCancellation();
  }

  /**
   * Runs {@code action} as between {@link #watchWrites} and {@link #finishWrites}. Calls may nest.
   */
  public void runWatchingWrites(Transaction writer, Runnable action) {
    boolean wasWatching;
    synchronized (this) {
      wasWatching = transaction != null;
      transaction = writer;
    }
    checkCancellation();
    action.run();
    if (!wasWatching) {
      finishWrites();
    }
  }

  /** Returns null unless the running command is cancelled. */
  public @Nullable SqlException getReason() {
    return reason;
  }

  /**
   * Runs {@code action} on another thread. A cancellation ends the wait for it, and interrupts that
   * thread.
   */
  public void runInterruptibly(Runnable action) {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    Thread.startVirtualThread(task);
    while (!task.isDone() && reason == null) {
      LockSupport.parkNanos(POLL_PERIOD_NANOS);
    }
    task.cancel(true);
    checkCancellation();
    if (task.state() == Future.State.FAILED) {
      throw SqlException.from(task.exceptionNow());
    }
  }

  /** Raises the reason if the command is cancelled. */
  public void checkCancellation() {
    SqlException cause = reason;
    if (cause != null) {
      throw cause;
    }
  }

  /**
   * Reads from {@code source}, such that a cancellation interrupts the read. The command's timeout
   * also bounds what its workers compute until the next read.
   */
  public @Nullable Batch readBatch(QueryExecution source) {
    synchronized (this) {
      execution = source;
    }
    try {
      checkCancellation();
      source.setReadAheadTimeout(0);
      Batch batch = source.readBatch();
      source.setReadAheadTimeout(commandTimeoutMillis);
      return batch;
    } finally {
      synchronized (this) {
        execution = null;
      }
    }
  }

  private synchronized void expireCommand(long number) {
    if (number == commandNumber) {
      cancel(
          new SqlException(
              SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"));
    }
  }

  private static java.util.concurrent.ScheduledThreadPoolExecutor createTimer() {
    var timer =
        new java.util.concurrent.ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("statement-timer").factory());
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
