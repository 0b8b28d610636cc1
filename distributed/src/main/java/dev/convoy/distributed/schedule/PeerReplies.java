package dev.convoy.distributed.schedule;

import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Waits for requests that have no timeout. */
public final class PeerReplies {
  private static final long PROBE_PERIOD_MILLIS = 300;

  private PeerReplies() {}

  /**
   * Waits until all {@code replies}, which are keyed by node, are complete, and returns whether
   * none failed. Slow nodes are probed, so that the request to a paused one fails.
   */
  public static boolean awaitAll(
      Map<Integer, ? extends CompletableFuture<?>> replies,
      Transport transport,
      TaskContext waiter) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new));
    while (!waiter.await(
        all.handle((_, _) -> true)
            .completeOnTimeout(false, PROBE_PERIOD_MILLIS, TimeUnit.MILLISECONDS))) {
      replies.forEach(
          (nodeId, reply) -> {
            if (!reply.isDone() && nodeId != transport.getLocalNodeId()) {
              transport.probe(nodeId);
            }
          });
    }
    return !all.isCompletedExceptionally();
  }
}
