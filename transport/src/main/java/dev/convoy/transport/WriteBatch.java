package dev.convoy.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Delays all but {@link TrafficClass#BULK} messages until {@link #flush}, so that those for one
 * node share a packet, and all share one wake-up of the event loop. Messages keep their order, and
 * may leave earlier with another message on their connection. Thread-safe.
 */
public final class WriteBatch {
  private static final ScopedValue<WriteBatch> CURRENT = ScopedValue.newInstance();

  private Map<EventLoop, List<Runnable>> flushesByLoop = new HashMap<>();

  /** The tasks of {@link #runAtFlush}. */
  private static final ScopedValue<List<Runnable>> DEFERRED_TASKS = ScopedValue.newInstance();

  /** Runs {@code action}, which must not wait for a reply, and flushes its messages too. */
  public void flushWith(Runnable action) {
    List<Runnable> tasks = new ArrayList<>();
    try {
      ScopedValue.where(CURRENT, this).where(DEFERRED_TASKS, tasks).run(action);
    } finally {
      tasks.forEach(Runnable::run);
      flush();
    }
  }

  /**
   * Runs {@code task} at the end of this thread's {@link #flushWith}, or else now. A thread that it
   * wakes then finds the work of all messages in the batch.
   */
  public static void runAtFlush(Runnable task) {
    if (DEFERRED_TASKS.isBound()) {
      DEFERRED_TASKS.get().add(task);
    } else {
      task.run();
    }
  }

  /** Adds the messages that {@code action} sends on this thread. It must not wait for a reply. */
  public <T> T collectMessages(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  public void flush() {
    Map<EventLoop, List<Runnable>> pending;
    synchronized (this) {
      if (flushesByLoop.isEmpty()) {
        return;
      }
      pending = flushesByLoop;
      flushesByLoop = new HashMap<>();
    }
    pending.forEach(
        (loop, flushes) -> {
          // A loop that shuts down closes its connections, and then rejects tasks.
          if (!loop.isShuttingDown()) {
            loop.execute(() -> flushes.forEach(Runnable::run));
          }
        });
  }

  /** Returns false if this thread collects no batch. Otherwise {@code loop} will run the flush. */
  static boolean tryDeferFlush(EventLoop loop, Runnable flush) {
    if (!CURRENT.isBound()) {
      return false;
    }
    WriteBatch batch = CURRENT.get();
    synchronized (batch) {
      batch.flushesByLoop.computeIfAbsent(loop, _ -> new ArrayList<>()).add(flush);
    }
    return true;
  }
}
