package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ByteWindowTest {
  private final ByteWindow window = new ByteWindow(10);

  @Test
  void admitsInOrderAsBytesAreReleased() {
    assertThat(window.request(1, 50)).isDone();
    CompletableFuture<Void> second = window.request(2, 10);
    CompletableFuture<Void> third = window.request(3, 1);
    assertThat(window.request(2, 10)).isSameAs(second).isNotDone();
    window.release(1);
    assertThat(second).isCompleted();
    assertThat(third).isNotDone();
    window.rejectWaiting(() -> Futures.createUnavailable("deposed"));
    assertThat(third).isCompletedExceptionally();
  }

  @Test
  void releasesAdmittedAndWaitingTicketsOfDeadSender() {
    assertThat(window.request(4, 1, 10)).isDone();
    assertThat(window.request(4, 2, 10)).isNotDone();
    CompletableFuture<Void> other = window.request(5, 3, 10);
    assertThat(window.listUnusedOwnerIds()).containsExactly(4);
    window.releaseUnused(4);
    assertThat(other).isCompleted();
    assertThat(window.listUnusedOwnerIds()).containsExactly(5);
  }

  @Test
  void expiresOnlyUnusedTickets() {
    assertThat(window.request(1, 10)).isDone();
    CompletableFuture<Void> second = window.request(2, 10);
    CompletableFuture<Void> third = window.request(3, 10);
    window.expireUnused(Duration.ZERO);
    assertThat(second).isCompleted();
    window.markInUse(2);
    window.expireUnused(Duration.ZERO);
    assertThat(third).isNotDone();
  }
}
