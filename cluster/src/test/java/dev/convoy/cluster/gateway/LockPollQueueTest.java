package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LockPollQueueTest {
  /** closing-1: a deadlock probe advances only at a poll. */
  @Test
  void alternatesThePermitsOfRelations() {
    LockPollQueue queue = new LockPollQueue();
    List<Long> grantedIds = new ArrayList<>();
    List<CompletableFuture<Void>> permits = new ArrayList<>();
    // The queue grants permits under its monitor, so all requests precede the second permit.
    synchronized (queue) {
      for (long relationId : List.of(1L, 1L, 1L, 1L, 1L, 2L, 3L, 2L)) {
        permits.add(queue.requestPermit(relationId, 1).thenRun(() -> grantedIds.add(relationId)));
      }
    }
    permits.forEach(Futures::await);
    assertThat(grantedIds).containsExactly(1L, 1L, 2L, 3L, 1L, 2L, 1L, 1L);
  }
}
