package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.Cancellation;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class SessionSchedulerTest {
  @Test
  @Timeout(30)
  void failsOnlyLongComputationsWhileOthersHoldTheMemory() {
    NodeResources node = new NodeResources(1, 1 << 20, Path.of("unused"), 0);
    SessionScheduler scheduler = new SessionScheduler(node);
    long poolBytes = node.getMemoryPool().getQueryLimitBytes();
    node.openQuery(0).createReservation().resize(poolBytes);
    assertThat(scheduler.callInSlices(() -> {}, () -> true)).isTrue();
    assertThatThrownBy(() -> computeUntilInterrupted(scheduler, () -> {}))
        .hasMessageContaining("out of memory");
    assertThat(node.getReservedMemoryBytes()).isEqualTo(poolBytes);
  }

  @Test
  void interleavesMoreComputationsThanThereAreCarrierThreads() throws InterruptedException {
    SessionScheduler scheduler =
        new SessionScheduler(new NodeResources(1, 1L << 40, Path.of("unused"), 0));
    int sessionCount = Runtime.getRuntime().availableProcessors() + 4;
    CountDownLatch unstarted = new CountDownLatch(sessionCount);
    try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < sessionCount; i++) {
        sessions.execute(() -> computeUntilInterrupted(scheduler, unstarted::countDown));
      }
      boolean haveAllStarted = unstarted.await(30, TimeUnit.SECONDS);
      sessions.shutdownNow();
      assertThat(haveAllStarted).isTrue();
    }
  }

  private static void computeUntilInterrupted(SessionScheduler scheduler, Runnable startListener) {
    var _ =
        scheduler.callInSlices(
            () -> {},
            () -> {
              startListener.run();
              while (!Thread.currentThread().isInterrupted()) {
                Cancellation.checkCancellation();
              }
              return true;
            });
  }
}
