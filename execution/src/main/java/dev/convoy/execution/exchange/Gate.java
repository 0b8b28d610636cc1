package dev.convoy.execution.exchange;

import dev.convoy.runtime.TaskContext;
import java.util.concurrent.CompletableFuture;

/** A switch that a task can wait for. Open at first. */
final class Gate {
  private volatile CompletableFuture<Void> opening = CompletableFuture.allOf();

  synchronized void setClosed(boolean isClosed) {
    if (!isClosed) {
      opening.complete(null);
    } else if (opening.isDone()) {
      opening = new CompletableFuture<>();
    }
  }

  void awaitOpen(TaskContext task) {
    task.await(opening);
  }
}
