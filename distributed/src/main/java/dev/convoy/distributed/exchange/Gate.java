package dev.convoy.distributed.exchange;

import dev.convoy.runtime.TaskContext;
import java.util.concurrent.CompletableFuture;

/** A switch that a task can wait for. Open at first. */
final class Gate {
  private volatile CompletableFuture<Void> opening = CompletableFuture.allOf();

  void setClosed(boolean isClosed) {
    if (!isClosed) {
      // Without the lock, which a woken task may want at once.
      opening.complete(null);
      return;
    }
    synchronized (this) {
      if (opening.isDone()) {
        opening = new CompletableFuture<>();
      }
    }
  }

  void awaitOpen(TaskContext task) {
    task.await(opening);
  }
}
