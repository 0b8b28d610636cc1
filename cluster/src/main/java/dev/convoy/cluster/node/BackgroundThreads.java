package dev.convoy.cluster.node;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.runtime.ThreadPriorities;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one node. They are platform threads, so that busy queries cannot delay them. */
final class BackgroundThreads implements AutoCloseable {
  /** The interval of the most frequent tasks. */
  static final Duration TICK = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);

  private final List<ExecutorService> loops = new ArrayList<>();
  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<ExecutorService> computingPools = new ArrayList<>();

  /** Returns an executor for tasks that block. */
  Executor createCachedPool(String name) {
    pools.add(Executors.newCachedThreadPool(createFactory(name)));
    return pools.getLast();
  }

  /** Returns an executor for tasks that compute. */
  Executor createFixedPool(String name, int threadCount) {
    return createFixedPool(threadCount, createFactory(name));
  }

  /** As {@link #createFixedPool(String, int)}, for tasks that should yield to queries. */
  Executor createLowPriorityPool(String name, int threadCount) {
    ThreadFactory factory = createFactory(name);
    return createFixedPool(
        threadCount,
        worker ->
            factory.newThread(
                () -> {
                  ThreadPriorities.lowerCurrentThread();
                  worker.run();
                }));
  }

  private Executor createFixedPool(int threadCount, ThreadFactory factory) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    computingPools.add(pool);
    return pool;
  }

  /** Repeats {@code task} on a thread of its own. A failure is logged, and the task runs again. */
  void repeat(String name, Duration delay, Runnable task) {
    ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor(createFactory(name));
    loops.add(loop);
    var _ =
        loop.scheduleWithFixedDelay(
            () -> runLogged(name, task), 0, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Interrupts the repeated tasks and waits for them. */
  void stopLoops() {
    loops.forEach(ExecutorService::shutdownNow);
    loops.forEach(loop -> MoreExecutors.shutdownAndAwaitTermination(loop, 10, TimeUnit.SECONDS));
  }

  @Override
  public void close() {
    stopLoops();
    pools.forEach(ExecutorService::shutdown);
    // A running compaction job still changes files, and the directory is unlocked next.
    computingPools.forEach(
        pool -> {
          var _ = Uninterruptibles.awaitTerminationUninterruptibly(pool, Duration.ofSeconds(5));
        });
  }

  private static void runLogged(String name, Runnable task) {
    try {
      task.run();
    } catch (SqlException e) {
      if (!Thread.currentThread().isInterrupted()) {
        LOG.warn("The {} task will retry: {}", name, e.getMessage());
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("The {} task failed and will retry", name, e);
    }
  }

  private static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
  }
}
