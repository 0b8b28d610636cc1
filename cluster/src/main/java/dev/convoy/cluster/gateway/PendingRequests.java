package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The prepares and rollbacks of one transaction that await a reply. Thread-safe. */
final class PendingRequests {
  /**
   * How long requests may still take after a failure. One that is abandoned may hold its locks
   * until the cleanup of orphans, if it reaches the shard after the abort.
   */
  private static final long ABANDONMENT_DELAY_MILLIS = 500;

  private final Set<Request> requests = ConcurrentHashMap.newKeySet();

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

    void fail(Throwable cause) {
      if (requests.remove(this)) {
        result.completeExceptionally(cause);
      }
    }
  }

  Request startRequest() {
    Request request = new Request();
    requests.add(request);
    return request;
  }

  /** Fails the current requests with {@code cause}, unless they end within a short time. */
  void abandonRequests(Throwable cause) {
    List<Request> current = List.copyOf(requests);
    if (!current.isEmpty()) {
      var _ =
          Futures.delay(ABANDONMENT_DELAY_MILLIS)
              .thenRun(() -> current.forEach(request -> request.fail(cause)));
    }
  }
}
