package dev.convoy.simulation.environment;

import java.util.concurrent.Executor;

/** The executor to which one virtual thread submits its continuation when it can run. */
final class SimulatedThread implements Executor {
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final Thread thread;
  private final long number;
  private Runnable continuation;
  private long nextDelayNanos;

  SimulatedThread(Scheduler scheduler, SimulatedProcess process, Thread thread, long number) {
    if (process == null) {
      throw new IllegalStateException("a thread was created outside every process");
    }
    this.scheduler = scheduler;
    this.process = process;
    this.thread = thread;
    this.number = number;
  }

  @Override
  public void execute(Runnable continuation) {
    this.continuation = continuation;
    if (nextDelayNanos == 0) {
      scheduler.addRunnable(this);
    } else {
      var _ = scheduler.schedule(nextDelayNanos, () -> scheduler.addRunnable(this));
      nextDelayNanos = 0;
    }
  }

  void delayNextStep(long delayNanos) {
    nextDelayNanos = delayNanos;
  }

  void runUntilUnmounted() {
    continuation.run();
  }

  SimulatedProcess getProcess() {
    return process;
  }

  Thread getThread() {
    return thread;
  }

  long getNumber() {
    return number;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(number);
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public String toString() {
    return process + " [" + thread.getName() + "]";
  }
}
