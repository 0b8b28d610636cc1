package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Limits the total rate of the polls of one node's lock waiters. Each poll reads a whole lock queue
 * and sends messages. The relations take turns, so that a long queue does not delay the waiters of
 * another relation. Within a relation, permits are granted in order of request. Thread-safe; no
 * method blocks.
 */
final class LockPollQueue {
  private static final long MIN_INTERVAL_MILLIS = 4;
  private static final long MAX_INTERVAL_MILLIS = 30;
  private static final int BLOCKERS_PER_MILLISECOND = 150;

  /** In the order of their turns. No queue is empty. */
  private final SequencedMap<Long, Queue<Request>> requestsByRelationId = new LinkedHashMap<>();

  private final LongFunction<CompletableFuture<?>> timer;
  private boolean isTimerRunning;

  /** The next permit follows {@code intervalMillis} after this one. */
  private record Request(CompletableFuture<Void> permit, long intervalMillis) {}

  LockPollQueue() {
    this(Futures::delay);
  }

  /** {@code timer} returns a future that completes after the given milliseconds. */
  LockPollQueue(LongFunction<CompletableFuture<?>> timer) {
    this.timer = timer;
  }

  /**
   * Returns a future that completes when the caller may poll its {@code blockerCount} blockers.
   * Cancelling it uses no permit.
   */
  synchronized CompletableFuture<Void> requestPermit(long relationId, int blockerCount) {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    requestsByRelationId
        .computeIfAbsent(relationId, _ -> new ArrayDeque<>())
        .add(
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
    while (!isTimerRunning && !requestsByRelationId.isEmpty()) {
      Map.Entry<Long, Queue<Request>> turn = requestsByRelationId.pollFirstEntry();
      Request request = turn.getValue().remove();
      if (!turn.getValue().isEmpty()) {
        requestsByRelationId.putLast(turn.getKey(), turn.getValue());
      }
      if (request.permit().complete(null)) {
        isTimerRunning = true;
        var _ = timer.apply(request.intervalMillis()).thenRun(this::grantNextPermit);
      }
    }
  }
}
