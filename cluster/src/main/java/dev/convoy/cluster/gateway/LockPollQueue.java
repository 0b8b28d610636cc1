package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the total rate of the polls of one node's lock waiters. Each poll reads a whole lock queue
 * and sends messages. Permits are granted in order of request. Thread-safe; no method blocks.
 */
final class LockPollQueue {
  private static final long MIN_INTERVAL_MILLIS = 4;
  private static final long MAX_INTERVAL_MILLIS = 30;
  private static final int BLOCKERS_PER_MILLISECOND = 150;

  private final Queue<Request> requests = new ArrayDeque<>();
  private boolean isTimerRunning;

  /** The next permit follows {@code intervalMillis} after this one. */
  private record Request(CompletableFuture<Void> permit, long intervalMillis) {}

  /**
   * Returns a future that completes when the caller may poll its {@code blockerCount} blockers.
   * Cancelling it uses no permit.
   */
  synchronized CompletableFuture<Void> requestPermit(int blockerCount) {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    requests.add(
        new Request(
            permit,
            Math.min(
                MAX_INTERVAL_MILLIS,
                MIN_INTERVAL_MILLIS + blockerCount / BLOCKERS_PER_MILLISECOND)));
    if (!isTimerRunning) {
      grantNextPermit();
    }
    return permit;
  }

  private synchronized void grantNextPermit() {
    isTimerRunning = false;
    while (!isTimerRunning && !requests.isEmpty()) {
      Request request = requests.remove();
      if (request.permit().complete(null)) {
        isTimerRunning = true;
        var _ = Futures.delay(request.intervalMillis()).thenRun(this::grantNextPermit);
      }
    }
  }
}
