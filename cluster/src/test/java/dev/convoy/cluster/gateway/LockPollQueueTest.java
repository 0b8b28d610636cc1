package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LockPollQueueTest {
  /** closing-1: a deadlock probe advances only at a poll. */
  @Test
  void alternatesThePermitsOfRelations() {
    Deque<CompletableFuture<?>> timers = new ArrayDeque<>();
    LockPollQueue queue =
        new LockPollQueue(
            _ -> {
              timers.add(new CompletableFuture<>());
              return timers.getLast();
            });
    List<Long> grantedIds = new ArrayList<>();
    for (long relationId : List.of(1L, 1L, 1L, 1L, 1L, 2L, 3L, 2L)) {
      var _ = queue.requestPermit(relationId, 1).thenRun(() -> grantedIds.add(relationId));
    }
    while (!timers.isEmpty()) {
      timers.remove().complete(null);
    }
    assertThat(grantedIds).containsExactly(1L, 1L, 2L, 3L, 1L, 2L, 1L, 1L);
  }
}
