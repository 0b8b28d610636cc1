package dev.convoy.cluster.raft;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Helpers for futures that fail with a SqlException. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}. An interrupt raises 57014 and keeps the thread's interrupt flag. */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw SqlException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request", e);
    }
  }

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  public static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return future.isDone()
        || future
            .handle((_, _) -> true)
            .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
            .join();
  }

  /** Returns the values of {@code futures} once all are done; fails if any has failed. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Sends {@code request} to all of {@code nodeIds}, and returns the successful replies by id. */
  public static <T> CompletableFuture<Map<Integer, T>> collectSuccesses(
      Collection<Integer> nodeIds, IntFunction<CompletableFuture<T>> request) {
    Map<Integer, T> replies = new ConcurrentHashMap<>();
    return collectAll(
            nodeIds.stream()
                .map(
                    nodeId ->
                        request
                            .apply(nodeId)
                            .thenAccept(reply -> replies.put(nodeId, reply))
                            .handle((_, failure) -> failure == null))
                .toList())
        .thenApply(_ -> replies);
  }

  /** Returns a future that completes after {@code delayMillis}, on the JDK's timer thread. */
  public static CompletableFuture<Void> delay(long delayMillis) {
    return CompletableFuture.runAsync(
        () -> {},
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run));
  }

  /**
   * Returns a future that completes once {@code condition} is false, or after about {@code
   * timeout}. The condition must not block.
   */
  public static CompletableFuture<Void> pollWhile(
      BooleanSupplier condition, Duration interval, Duration timeout) {
    return timeout.isPositive() && condition.getAsBoolean()
        ? delay(interval.toMillis())
            .thenCompose(_ -> pollWhile(condition, interval, timeout.minus(interval)))
        : CompletableFuture.allOf();
  }

  /** Returns the failure that makes a {@link LeaderClient} try another replica. */
  public static SqlException createUnavailable(String message) {
    return new SqlException(SqlState.CANNOT_CONNECT_NOW, message);
  }
}
