package dev.convoy.simulation.environment;

import java.util.concurrent.FutureTask;

/**
 * A task with a deadline in virtual time. Equal deadlines expire in the order of their creation.
 */
final class Timer extends FutureTask<Void> implements Comparable<Timer> {
  private final long deadlineNanos;
  private final long sequenceNumber;

  Timer(long deadlineNanos, long sequenceNumber, Runnable task) {
    super(task, null);
    this.deadlineNanos = deadlineNanos;
    this.sequenceNumber = sequenceNumber;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  protected void setException(Throwable failure) {
    throw new IllegalStateException("a timer failed", failure);
  }

  @Override
  public int compareTo(Timer other) {
    return deadlineNanos == other.deadlineNanos
        ? Long.compare(sequenceNumber, other.sequenceNumber)
        : Long.compare(deadlineNanos, other.deadlineNanos);
  }
}
