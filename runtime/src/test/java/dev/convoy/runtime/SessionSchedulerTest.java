package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.Cancellation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("latency")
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

  /** N44: the timeout of a session starts only after the free slices of all earlier ones. */
  @Test
  @Timeout(60)
  void shortensTheFreeSlicesOfABurst() throws Exception {
    SessionScheduler scheduler =
        new SessionScheduler(new NodeResources(1, 1L << 40, Path.of("unused"), 0));
    List<Callable<Long>> computations =
        Collections.nCopies(
            200,
            () -> scheduler.callInSlices(() -> {}, SessionSchedulerTest::measureFirstSliceNanos));
    try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Long> sliceNanos =
          sessions.invokeAll(computations).stream().map(Future::resultNow).sorted().toList();
      assertThat(Duration.ofNanos(sliceNanos.get(sliceNanos.size() / 2)))
          .isLessThan(Duration.ofMillis(5));
    }
  }

  /**
   * Computes for two slices, and returns the time of the last checkpoint that was passed within the
   * first 10 ms. A busy machine only lowers it.
   */
  private static long measureFirstSliceNanos() {
    long startNanos = System.nanoTime();
    long passedNanos = 0;
    for (long nanos = 0; nanos < 10_000_000; nanos = System.nanoTime() - startNanos) {
      passedNanos = nanos;
      Cancellation.checkCancellation();
    }
    for (long resumeNanos = System.nanoTime(); System.nanoTime() - resumeNanos < 11_000_000; ) {
      Cancellation.checkCancellation();
    }
    return passedNanos;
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
