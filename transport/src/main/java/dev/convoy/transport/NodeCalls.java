package dev.convoy.transport;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Asks several nodes at once, of which any may be down. */
public final class NodeCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private NodeCalls() {}

  /** Returns the replies that arrive within a second, by node id. */
  public static <Q, R> Map<Integer, R> callNodes(
      Transport transport,
      Collection<Integer> nodeIds,
      Endpoint<Q, R> endpoint,
      IntFunction<Q> requestFactory) {
    Map<Integer, R> replies = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            nodeIds.stream()
                .map(
                    nodeId ->
                        transport
                            .call(nodeId, endpoint, requestFactory.apply(nodeId), TIMEOUT)
                            .thenAccept(reply -> replies.put(nodeId, reply)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true)
        .join();
    return replies;
  }
}
