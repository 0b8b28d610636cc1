package dev.convoy.bench.client;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs tasks on a fixed number of threads. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /** Runs all {@code tasks}, or cancels the remaining ones and throws as soon as one fails. */
  public static void runAll(int threadCount, List<Callable<?>> tasks)
      throws ExecutionException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      var completions = new java.util.concurrent.ExecutorCompletionService<Object>(executor);
      List<Future<Object>> futures =
          tasks.stream().map(task -> completions.submit(task::call)).toList();
      try {
        for (int index = 0; index < tasks.size(); index++) {
          completions.take().get();
        }
      } finally {
        futures.forEach(future -> future.cancel(true));
      }
    }
  }
}
