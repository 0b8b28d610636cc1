package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.Cancellation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * N44. A session starts its timeout when its thread first runs, which is after the free first slice
 * (1 ms in a burst) of each statement that arrived earlier. A busy machine only lengthens that
 * delay.
 */
@Tag("latency")
final class KnownLateTimeoutIssueTest {
  private static final int STATEMENTS_PER_CARRIER = 100;

  @Test
  @Timeout(60)
  void startsStatementPromptlyBehindBurstOfLongOnes() throws Exception {
    SessionScheduler scheduler =
        new SessionScheduler(new NodeResources(1, 1L << 40, Path.of("unused"), 0));
    int carrierCount =
        Integer.getInteger(
            "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());
    AtomicBoolean isFinished = new AtomicBoolean();
    Duration delay;
    try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      long startNanos = System.nanoTime();
      try {
        for (int index = 0; index < STATEMENTS_PER_CARRIER * carrierCount; index++) {
          sessions.execute(() -> computeUntilFinished(scheduler, isFinished));
        }
        delay = Duration.ofNanos(sessions.submit(System::nanoTime).get() - startNanos);
      } finally {
        isFinished.set(true);
      }
    }
    KnownIssues.expectFailure("N44", () -> assertThat(delay).isLessThan(Duration.ofMillis(25)));
  }

  private static void computeUntilFinished(SessionScheduler scheduler, AtomicBoolean isFinished) {
    var _ =
        scheduler.callInSlices(
            () -> {},
            () -> {
              while (!isFinished.get()) {
                Cancellation.checkCancellation();
              }
              return true;
            });
  }
}
