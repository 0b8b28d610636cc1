package dev.convoy.cluster.raft;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks one at a time, in order. A short task can skip the hand-off to another thread. */
final class OrderedExecutor implements Executor {
  private final Executor delegate;
  private final AtomicInteger queuedCount = new AtomicInteger();

  OrderedExecutor(Executor pool) {
    delegate = MoreExecutors.newSequentialExecutor(pool);
  }

  @Override
  public void execute(Runnable task) {
    queuedCount.incrementAndGet();
    delegate.execute(
        () -> {
          try {
            task.run();
          } finally {
            queuedCount.decrementAndGet();
          }
        });
  }

  /** Runs {@code task} on this thread unless that would overtake the caller's earlier tasks. */
  void executeInlineIfIdle(Runnable task) {
    if (isIdle()) {
      task.run();
    } else {
      execute(task);
    }
  }

  boolean isIdle() {
    return queuedCount.get() == 0;
  }
}
