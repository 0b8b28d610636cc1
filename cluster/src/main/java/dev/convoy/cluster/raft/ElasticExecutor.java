package dev.convoy.cluster.raft;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of many groups on few threads. A wake-up costs more than a short task, so a
 * further thread starts only for enough queued work. A task may also wait for the disk or a lock of
 * its group, so the thread count doubles while the oldest task is overdue. Idle threads end, so it
 * needs no shutdown.
 */
final class ElasticExecutor implements Executor {
  private static final long WORK_NANOS_PER_THREAD = 250_000;
  private static final long MAX_DELAY_NANOS = 10_000_000;
  private static final long KEEP_ALIVE_SECONDS = 10;
  private static final int SMOOTHING_DIVISOR = 8;

  private final int parallelism;
  private final Executor threads;
  private final Queue<QueuedTask> queue = new ArrayDeque<>();
  private int threadCount;
  private int maxThreadCount;
  private long meanTaskNanos;
  private long lastStartNanos;
  private boolean isMonitored;

  private record QueuedTask(Runnable action, long submitNanos) {}

  /** {@code parallelism} limits the threads while no task is overdue. */
  ElasticExecutor(String name, int parallelism) {
    this.parallelism = parallelism;
    maxThreadCount = parallelism;
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            KEEP_ALIVE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  @Override
  public void execute(Runnable task) {
    int addedCount;
    synchronized (this) {
      queue.add(new QueuedTask(task, System.nanoTime()));
      addedCount = reserveThreads(needsThread() ? 1 : 0);
    }
    startThreads(addedCount);
  }

  private boolean needsThread() {
    return queue.size() * meanTaskNanos >= threadCount * WORK_NANOS_PER_THREAD
        || System.nanoTime() - lastStartNanos > WORK_NANOS_PER_THREAD;
  }

  /** Returns how many threads the caller must start. */
  private int reserveThreads(int requestedCount) {
    int count = Math.clamp(maxThreadCount - threadCount, 0, Math.min(requestedCount, queue.size()));
    threadCount += count;
    if (count > 0) {
      lastStartNanos = System.nanoTime();
    }
    if (queue.size() > count && !isMonitored) {
      isMonitored = true;
      CompletableFuture.delayedExecutor(MAX_DELAY_NANOS, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::checkBacklog);
    }
    return count;
  }

  private void startThreads(int count) {
    for (int index = 0; index < count; index++) {
      threads.execute(this::runTasks);
    }
  }

  private void checkBacklog() {
    int addedCount;
    synchronized (this) {
      isMonitored = false;
      boolean isOverdue =
          !queue.isEmpty() && System.nanoTime() - queue.element().submitNanos() >= MAX_DELAY_NANOS;
      maxThreadCount = Math.max(parallelism, isOverdue ? 2 * threadCount : 0);
      addedCount = reserveThreads(Math.max(1, threadCount));
    }
    startThreads(addedCount);
  }

  private void runTasks() {
    for (Runnable task = takeTask(-1); task != null; ) {
      long startNanos = System.nanoTime();
      try {
        task.run();
      } catch (Throwable e) {
        Thread.currentThread()
            .getUncaughtExceptionHandler()
            .uncaughtException(Thread.currentThread(), e);
      }
      // The cancellation of this task must not reach the next.
      var _ = Thread.interrupted();
      task = takeTask(System.nanoTime() - startNanos);
    }
  }

  /**
   * Returns null if the thread must end. {@code previousTaskNanos} is negative for its first task.
   */
  private synchronized @Nullable Runnable takeTask(long previousTaskNanos) {
    if (previousTaskNanos >= 0) {
      meanTaskNanos +=
          (Math.min(previousTaskNanos, 4 * WORK_NANOS_PER_THREAD) - meanTaskNanos)
              / SMOOTHING_DIVISOR;
    }
    if (queue.isEmpty()) {
      threadCount--;
      // The remaining threads may be blocked, so this one may return at once.
      maxThreadCount = Math.max(parallelism, threadCount + 1);
      return null;
    }
    lastStartNanos = System.nanoTime();
    return queue.remove().action();
  }
}
