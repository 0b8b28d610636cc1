package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The prepares and rollbacks of one transaction that await a reply. Thread-safe. */
final class PendingRequests {
  /**
   * How long requests may still take after a failure. One that is abandoned may hold its locks
   * until the cleanup of orphans, if it reaches the shard after the abort.
   */
  private static final long ABANDONMENT_DELAY_MILLIS = 500;

  private final Set<Request> requests = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();

  /** Only the first call of {@link #succeed} or {@link #fail} has an effect. */
  final class Request {
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    CompletableFuture<Void> getResult() {
      return result;
    }

    /** Runs {@code recordReply} before the result completes, so no rollback can overtake it. */
    void succeed(Runnable recordReply) {
      if (requests.remove(this)) {
        recordReply.run();
        result.complete(null);
      }
    }

    /** Returns whether the request may be sent. Ends it after a failure of any other. */
    boolean mayContinue() {
      SqlException cause = failure.get();
      if (cause != null) {
        fail(cause);
      }
      return requests.contains(this);
    }

    void fail(Throwable cause) {
      if (requests.remove(this)) {
        result.completeExceptionally(cause);
      }
    }
  }

  /** Returns a request that a later failure abandons. After an earlier one, it has failed. */
  Request startRequest() {
    Request request = new Request();
    requests.add(request);
    var _ = request.mayContinue();
    return request;
  }

  void checkFailure() {
    SqlException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  void clearFailure() {
    failure.set(null);
  }

  /**
   * Fails later requests with the first {@code cause}, and the current ones unless they end within
   * a short time.
   */
  void abandonRequests(SqlException cause) {
    if (!failure.compareAndSet(null, cause)) {
      return;
    }
    List<Request> current = List.copyOf(requests);
    if (!current.isEmpty()) {
      var _ =
          Futures.delay(ABANDONMENT_DELAY_MILLIS)
              .thenRun(() -> current.forEach(request -> request.fail(cause)));
    }
  }
}
