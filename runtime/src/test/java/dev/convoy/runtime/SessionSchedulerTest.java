package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.Cancellation;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SessionSchedulerTest {
  @Test
  void interleavesMoreComputationsThanThereAreCarrierThreads() throws InterruptedException {
    SessionScheduler scheduler = new SessionScheduler(1);
    int sessionCount = Runtime.getRuntime().availableProcessors() + 4;
    CountDownLatch unstarted = new CountDownLatch(sessionCount);
    try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < sessionCount; i++) {
        sessions.execute(
            () ->
                scheduler.callInSlices(
                    () -> {},
                    () -> {
                      unstarted.countDown();
                      while (!Thread.currentThread().isInterrupted()) {
                        Cancellation.checkCancellation();
                      }
                      return true;
                    }));
      }
      boolean haveAllStarted = unstarted.await(30, TimeUnit.SECONDS);
      sessions.shutdownNow();
      assertThat(haveAllStarted).isTrue();
    }
  }
}
