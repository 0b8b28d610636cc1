package dev.convoy.distributed.schedule;

import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Transport;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Waits for requests that have no timeout. */
public final class PeerReplies {
  private static final long PROBE_PERIOD_NANOS =
      SchedulingConfig.STATUS_TIMEOUT_TICKS * SchedulingConfig.TICK_NANOS;

  private PeerReplies() {}

  /**
   * Waits for {@code replies}, which are keyed by node, and returns the nodes that failed. Slow
   * nodes are probed, so that the request to a paused one fails. Up to {@code maxStragglerCount}
   * nodes count as failed once they alone have been awaited for a whole period.
   */
  public static Set<Integer> awaitReplies(
      Map<Integer, ? extends CompletableFuture<?>> replies,
      int maxStragglerCount,
      Transport transport,
      TaskContext waiter) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new));
    int pendingCount = Integer.MAX_VALUE;
    while (!waiter.await(
            all.handle((_, _) -> true)
                .completeOnTimeout(false, PROBE_PERIOD_NANOS, TimeUnit.NANOSECONDS))
        && pendingCount > maxStragglerCount) {
      Set<Integer> pendingIds = selectNodes(replies, reply -> !reply.isDone());
      pendingIds.forEach(transport::probe);
      pendingCount = pendingIds.size();
    }
    return selectNodes(replies, reply -> reply.state() != Future.State.SUCCESS);
  }

  private static Set<Integer> selectNodes(
      Map<Integer, ? extends CompletableFuture<?>> replies,
      Predicate<CompletableFuture<?>> isSelected) {
    return replies.entrySet().stream()
        .filter(entry -> isSelected.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
